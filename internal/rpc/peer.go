package rpc

import (
	"context"
	"sync/atomic"
	"time"

	"ecstore/internal/base/buffer"
)

// Peer is a Client's handle for one server. It is safe for concurrent use.
type Peer struct {
	// stripe and stripeDepth apply to LaneInteractive.
	stripe, stripeDepth atomic.Int32
	// channels holds the other lanes, and then the stripes of LaneInteractive.
	channels [laneCount - 1 + 1<<maxStripeDepth]atomic.Pointer[clientChannel]

	client  *Client
	id      uint32
	address string
	// hostName and port are the parts of address.
	hostName string
	port     uint16
}

// ID returns the node id that the server must have.
func (p *Peer) ID() uint32 { return p.id }

// Address returns the address of the server.
func (p *Peer) Address() string { return p.address }

// Call queues a request, connecting if necessary. It never blocks and never
// invokes receiver itself. If it returns nil, receiver gets token exactly once;
// otherwise the request is not sent and receiver is not invoked.
func (p *Peer) Call(lane Lane, encoder Encoder, receiver Receiver, token uint32) error {
	if receiver == nil {
		panic("rpc: receiver is nil")
	}
	return p.sendAfterStaged(lane, encoder, receiver, token)
}

// Notify queues a one-way message, which is lost if the connection fails. It
// is sent with the lane's next request, or after 20 to 40 ms. It never blocks.
func (p *Peer) Notify(lane Lane, encoder Encoder) error {
	return p.sendAfterStaged(lane, encoder, nil, 0)
}

// GetOldestCallAge returns how long lane has had outstanding calls without a reply, or 0 if it has none. While
// the server's Host sends other bytes, the age ends at the latest call that it has answered: on a saturated link the
// reply may still be on its way. now must come from time.Now.
func (p *Peer) GetOldestCallAge(lane Lane, now time.Time) time.Duration {
	channel := p.loadChannel(lane)
	if channel == nil {
		return 0
	}
	connection := channel.connection
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	if channel.callCount == 0 {
		return 0
	}
	return max(0, now.Sub(clockOrigin)-max(channel.waitingSince, connection.silentSince), connection.answeredCallTime-channel.waitingSince)
}

// Exchange is a blocking Call for code outside the hot path. It returns a copy
// of the reply, or ctx's error if ctx ends first.
func (p *Peer) Exchange(ctx context.Context, lane Lane, encoder Encoder) ([]byte, error) {
	type outcome struct {
		payload []byte
		err     error
	}
	outcomes := make(chan outcome, 1)
	receiver := ReceiverFunc(func(_ uint32, payload []byte, err error) {
		outcomes <- outcome{append([]byte(nil), payload...), err}
	})
	if err := p.Call(lane, encoder, receiver, 0); err != nil {
		return nil, err
	}
	select {
	case result := <-outcomes:
		return result.payload, result.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// sendAfterStaged is sendMessage for a message that must not overtake those of a flushed Batch.
func (p *Peer) sendAfterStaged(lane Lane, encoder Encoder, receiver Receiver, token uint32) error {
	if channel := p.loadChannel(lane); channel != nil {
		if f := channel.stagingFlusher.Load(); f != nil {
			f.staging.drainMessages()
		}
	}
	return p.sendMessage(lane, encoder, 0, receiver, token)
}

// sendMessage is Call, or Notify if receiver is nil, for a payload of about expectedSize bytes. 0 means unknown.
func (p *Peer) sendMessage(lane Lane, encoder Encoder, expectedSize int, receiver Receiver, token uint32) error {
	channel, err := p.getChannel(lane)
	if err != nil {
		return err
	}
	draft, err := channel.connection.encodeDraft(encoder, expectedSize)
	if err != nil {
		return err
	}
	err = channel.enqueueMessage(draft, receiver, token)
	for err == errIdle || err == errMerged {
		// The connection was closed after getChannel returned.
		channel, err = p.getChannel(lane)
		if err == nil {
			err = channel.enqueueMessage(draft, receiver, token)
		}
	}
	if err != nil {
		buffer.Put(draft.data)
	}
	return err
}

func (p *Peer) getChannel(lane Lane) (*clientChannel, error) {
	stripe := p.getStripe(lane)
	channel := p.getChannelSlot(lane, stripe).Load()
	if channel != nil {
		err := channel.getError()
		if err == nil {
			return channel, nil
		}
		if ReadClock() < time.Duration(channel.connection.redialTime.Load()) {
			return nil, err
		}
	}
	return p.client.replaceChannel(p, lane, stripe, channel)
}
