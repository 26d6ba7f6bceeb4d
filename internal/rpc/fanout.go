package rpc

import (
	"sync/atomic"
	"unsafe"

	"ecstore/internal/base/prefetch"
)

// FanOut queues messages to several peers together. Each queue was last changed by another
// processor, and this way their cache misses overlap. The zero value is ready for use, by one
// goroutine at a time.
type FanOut struct {
	messages []outgoingMessage
	failures []Failure
}

// Failure is a call that FanOut.Send could not queue. Its receiver is not invoked.
type Failure struct {
	Token uint32
	Err   error
}

// Add is Peer.Call, or Peer.Notify if receiver is nil, except that the message waits for Send.
// Meanwhile it holds a buffer of expectedSize bytes. A larger payload costs an allocation.
func (f *FanOut) Add(peer *Peer, lane Lane, encoder Encoder, expectedSize int, receiver Receiver, token uint32) error {
	message, err := peer.prepareMessage(lane, encoder, expectedSize, receiver, token)
	if err == nil {
		f.messages = append(f.messages, message)
	}
	return err
}

// Send queues the added messages in order. The result is valid until the next Send.
func (f *FanOut) Send() []Failure {
	f.failures = f.failures[:0]
	for index := range f.messages {
		f.messages[index].connection.prefetchNextMessage()
	}
	for index := range f.messages {
		message := &f.messages[index]
		if err := message.enqueue(); err != nil && message.receiver != nil {
			f.failures = append(f.failures, Failure{message.token, err})
		}
	}
	clear(f.messages)
	f.messages = f.messages[:0]
	return f.failures
}

// nextAddresses holds where the next message will be written. They may be stale.
type nextAddresses struct{ frame, call atomic.Uintptr }

// typicalFrameBytes is what prefetchNextMessage loads of the queue. A longer copy triggers the
// processor's own prefetching.
const typicalFrameBytes = 128

func (c *clientConnection) publishAddressesLocked() {
	c.next.frame.Store(uintptr(unsafe.Pointer(unsafe.SliceData(c.tail))) + uintptr(len(c.tail)))
	c.next.call.Store(uintptr(unsafe.Pointer(c.calls.getSlot(c.calls.freeIndex))))
}

func (c *clientConnection) prefetchQueueState() {
	start, end := uintptr(unsafe.Pointer(&c.mutex)), uintptr(unsafe.Pointer(c))+unsafe.Sizeof(*c)
	prefetch.OwnRange(start, end-start)
}

func (c *clientConnection) prefetchNextMessage() {
	prefetch.OwnRange(c.next.frame.Load(), typicalFrameBytes)
	prefetch.OwnRange(c.next.call.Load(), unsafe.Sizeof(pendingCall{}))
}
