package transfer

import (
	"io"
	"sync"

	"ecstore/internal/base/buffer"
	"ecstore/internal/erasure"
)

// digester writes a body to a hash on another goroutine, directly from the runs of an Encoder. MD5 is the slowest step of an
// upload, and can then continue while a block is encoded and sent.
type digester struct {
	// hash is nil if the upload has none.
	hash io.Writer
	// acceptedLength counts the bytes that have been written or queued. A rewound body repeats some of them.
	acceptedLength int64
	// queue is nil unless worker runs.
	queue  chan digestItem
	worker sync.WaitGroup
}

// digestItem is length consecutive bytes of the body, in the chunks that storedRun begins with. It has a reference to owner.
type digestItem struct {
	owner     *buffer.Shared
	storedRun []byte
	length    int
}

// accepts reports whether the hash needs the length bytes at objectOffset, which it then counts.
func (d *digester) accepts(objectOffset int64, length int) bool {
	isNeeded := d.hash != nil && objectOffset == d.acceptedLength && length > 0
	if isNeeded {
		d.acceptedLength += int64(length)
	}
	return isNeeded
}

// writeBytes hashes data, which is at objectOffset, before it returns.
func (d *digester) writeBytes(objectOffset int64, data []byte) {
	if d.accepts(objectOffset, len(data)) {
		d.awaitQueue()
		_, _ = d.hash.Write(data) // A hash never fails.
	}
}

// enqueueItem waits while queueLength items are queued. With the number of items of the blocks that are read at once, the
// runs of earlier blocks are thus freed as quickly as new ones are allocated.
func (d *digester) enqueueItem(objectOffset int64, item digestItem, queueLength int) {
	if !d.accepts(objectOffset, item.length) {
		return
	}
	if d.queue == nil {
		queue := make(chan digestItem, queueLength)
		d.queue = queue
		d.worker.Go(func() { d.hashItems(queue) })
	}
	item.owner.Retain(1)
	d.queue <- item
}

func (d *digester) hashItems(queue <-chan digestItem) {
	for item := range queue {
		for stripeIndex := 0; item.length > 0; stripeIndex++ {
			stored := erasure.GetStoredChunk(item.storedRun, stripeIndex)
			count, _ := d.hash.Write(stored[:min(item.length, len(stored)-erasure.ChecksumLength)])
			item.length -= count
		}
		item.owner.Release()
	}
}

// awaitQueue returns once the hash has all accepted bytes.
func (d *digester) awaitQueue() {
	if d.queue != nil {
		close(d.queue)
		d.worker.Wait()
		d.queue = nil
	}
}
