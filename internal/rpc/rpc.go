// Package rpc carries multiplexed, checksummed request/reply and one-way
// messages over authenticated TCP connections. Payloads are opaque bytes.
// docs/formats/wire.md specifies the protocol.
//
// Messages to one peer on one lane are handled in the order in which they were
// accepted, while the peer uses one connection, except as ServerConfig.IsDeferrable permits. Nothing is
// retransmitted: a call that fails after it was accepted may or may not have been executed.
package rpc

import (
	"errors"
	"fmt"
	"time"
)

// MaxMessageSize is the limit on the payload of one message, in bytes.
const MaxMessageSize = 8 << 20

// Lane selects one of the separate connections to a peer, so that bulk and
// repair traffic never queues ahead of small requests.
type Lane uint8

// The lanes. Only LaneInteractive and LaneChange are tuned for small messages.
const (
	LaneInteractive Lane = iota
	LaneBulk
	LaneRepair
	// LaneDownload is a second connection of LaneBulk, which is what a server sees. Its long replies therefore delay
	// neither the acknowledgements of uploads nor listings.
	LaneDownload
	// LaneChange is such a second connection of LaneInteractive, for requests that must not wait behind fetched fragments.
	LaneChange
	// LaneListing is a third connection of LaneBulk, for requests that must not wait behind the pieces of uploads.
	LaneListing
	laneCount
)

// getWireLane returns the lane that the handshake names.
func (l Lane) getWireLane() Lane {
	if l == LaneDownload || l == LaneListing {
		return LaneBulk
	} else if l == LaneChange {
		return LaneInteractive
	}
	return l
}

// isBatched reports whether a flusher writes the frames of the lane in sweeps.
func (l Lane) isBatched() bool { return l == LaneInteractive || l == LaneChange }

// String returns the name of the lane.
func (l Lane) String() string {
	if l >= laneCount {
		return fmt.Sprintf("lane(%d)", uint8(l))
	}
	return [...]string{"interactive", "bulk", "repair", "download", "change", "listing"}[l]
}

// Encoder produces a payload. AppendTo runs at most once, synchronously and
// with no transport lock held. It must append to its argument, which is not
// empty, and retain neither the argument nor the result. Pass a pointer to a
// long-lived value to avoid an allocation for the interface conversion.
type Encoder interface {
	AppendTo([]byte) []byte
}

// Bytes is an Encoder for a payload that is already encoded.
type Bytes []byte

// AppendTo implements Encoder.
func (b Bytes) AppendTo(destination []byte) []byte { return append(destination, b...) }

// Receiver gets the outcome of a call, exactly once, on a transport goroutine
// with no transport lock held, possibly before Peer.Call has returned. payload
// is valid only until Receive returns. Receive may issue calls. While it runs,
// no other reply on the connection is delivered, so it should not block.
type Receiver interface {
	Receive(token uint32, payload []byte, err error)
}

// ReceiverFunc adapts a function to Receiver.
type ReceiverFunc func(token uint32, payload []byte, err error)

// Receive implements Receiver.
func (f ReceiverFunc) Receive(token uint32, payload []byte, err error) { f(token, payload, err) }

// Handler processes requests on the connection's reader goroutine, in
// connection order. payload is valid only until Handle returns. Handle may
// block to apply back-pressure to that connection.
type Handler interface {
	Handle(call Call, payload []byte)
}

// Request is a received message.
type Request struct {
	Call    Call
	Payload []byte
}

// BatchHandler is an optional interface of a Handler, whose Handle the transport then never calls.
type BatchHandler interface {
	// HandleBatch is Handle for up to MaxBatchLength requests. It must not retain its arguments. Replies are cheapest
	// through replies, which the transport flushes later. It may run on an event loop, so it must block only inside replies.RunBlocking.
	HandleBatch(requests []Request, replies *ReplyBatch)
}

// HandlerFunc adapts a function to Handler.
type HandlerFunc func(call Call, payload []byte)

// Handle implements Handler.
func (f HandlerFunc) Handle(call Call, payload []byte) { f(call, payload) }

// Errors, to be matched with errors.Is.
var (
	// ErrClosed means that the Client or Server was closed.
	ErrClosed = errors.New("rpc: closed")
	// ErrQueueFull means that a lane is at its limit of queued bytes or outstanding calls.
	ErrQueueFull = errors.New("rpc: queue is full")
	// ErrUnreachable means that the dial or the handshake failed, so the request was not sent.
	ErrUnreachable = errors.New("rpc: peer is unreachable")
	// ErrConnectionLost means that an established connection failed.
	ErrConnectionLost = errors.New("rpc: connection lost")
	// ErrTimeout means that StallTimeout or CallTimeout expired.
	ErrTimeout = errors.New("rpc: timeout")
	// ErrMessageTooLarge means that a request or its reply exceeds MaxMessageSize.
	ErrMessageTooLarge = errors.New("rpc: message is too large")
	// ErrAuthentication means that the two sides do not hold the same cluster secret.
	ErrAuthentication = errors.New("rpc: authentication failed")
	// ErrWrongNode means that the server at the address has another node id or cluster ID.
	ErrWrongNode = errors.New("rpc: unexpected server")
	// ErrSuperseded means that a newer boot of the server is known.
	ErrSuperseded = errors.New("rpc: a newer boot of the server has run")
	// ErrProtocol means an unsupported wire version, or malformed or corrupt data.
	ErrProtocol = errors.New("rpc: protocol error")
)

// clockOrigin is the zero of ReadClock.
var clockOrigin = time.Now().Add(-time.Second)

// ReadClock returns a positive monotonic time that fits in an atomic integer.
func ReadClock() time.Duration { return time.Since(clockOrigin) }
