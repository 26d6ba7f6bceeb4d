package rpc

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"ecstore/internal/base/buffer"
	"ecstore/internal/base/fault"
)

var errBlockEnded = fmt.Errorf("%w: reset after an injected network block", ErrConnectionLost)

// GetFaults returns the ServerConfig.Faults of the server that received the message.
func (c Call) GetFaults() *fault.Injector { return c.channel.server.config.Faults }

// blocker applies injected network blocks to one link. Once it has dropped a
// frame it drops all later ones in that direction, because TCP never delivers
// a stream with a gap. It closes the link when the block ends, which fails the
// calls whose frames were lost.
type blocker struct {
	link               *link
	faults             *fault.Injector
	peerName           string
	hasDroppedInbound  atomic.Bool
	hasDroppedOutbound atomic.Bool
}

func (b *blocker) initializeBlocker(link *link, faults *fault.Injector, peerName string) {
	b.link, b.faults, b.peerName = link, faults, peerName
}

func (b *blocker) shouldDropInbound() bool {
	return b.faults != nil && b.shouldDrop(&b.hasDroppedInbound, (*fault.Injector).IsInboundBlocked)
}

func (b *blocker) shouldDropOutbound() bool {
	return b.faults != nil && b.shouldDrop(&b.hasDroppedOutbound, (*fault.Injector).IsOutboundBlocked)
}

func (b *blocker) shouldDrop(hasDropped *atomic.Bool, isBlocked func(*fault.Injector, string) bool) bool {
	if isBlocked(b.faults, b.peerName) && !hasDropped.Load() && !hasDropped.Swap(true) {
		go b.closeAfterBlock(isBlocked)
	}
	return hasDropped.Load()
}

func (b *blocker) closeAfterBlock(isBlocked func(*fault.Injector, string) bool) {
	for {
		changed := b.faults.GetChangeSignal()
		if !isBlocked(b.faults, b.peerName) {
			b.link.closeLink(errBlockEnded)
			return
		}
		select {
		case <-changed:
		case <-b.link.lifetime.Done():
			return
		}
	}
}

// delayResolution is the interval within which delayed replies share a batch.
const delayResolution = time.Millisecond

// delayQueue holds a link's replies for the injected reply delay.
type delayQueue struct {
	size atomic.Int64

	mutex sync.Mutex
	// open is the batch that still accepts frames, if any.
	open *delayedBatch
}

type delayedBatch struct {
	dueTime time.Duration
	frames  []byte
}

// delayFrame takes ownership of data and queues it on l after delay.
func (q *delayQueue) delayFrame(l *link, data []byte, delay time.Duration) {
	q.size.Add(int64(len(data)))
	dueTime := ReadClock() + delay
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.open == nil || dueTime > q.open.dueTime || dueTime < q.open.dueTime-2*delayResolution {
		batch := &delayedBatch{dueTime: dueTime + delayResolution}
		q.open = batch
		time.AfterFunc(delay+delayResolution, func() { q.releaseBatch(l, batch) })
	}
	q.open.frames = append(buffer.Grow(q.open.frames, len(data)), data...)
	buffer.Put(data)
}

func (q *delayQueue) releaseBatch(l *link, batch *delayedBatch) {
	q.mutex.Lock()
	if q.open == batch {
		q.open = nil
	}
	q.mutex.Unlock()
	q.size.Add(-int64(len(batch.frames)))
	l.mutex.Lock()
	l.attachChunkLocked(batch.frames)
	l.flushAndUnlock()
}
