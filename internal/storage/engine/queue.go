package engine

import (
	"fmt"
	"math/bits"
	"sync"

	"ecstore/internal/protocol"
)

const (
	maxQueuedBytes = 64 << 20
	// operationOverheadBytes charges the queue for the memory of an operation beside its record.
	operationOverheadBytes = 1 << 10
	// eagerQueueBytes starts a group without waiting, because waiting would save no fsync.
	eagerQueueBytes = 1 << 20
)

// operation is one submitted change on its way through the log. With kind 0 it has no record: it is
// a barrier, which may also seal the active segment.
type operation struct {
	record
	encoded    []byte
	completion Completion
	// isLazy operations do not start a group of their own before lazyCommitDelay.
	isLazy     bool
	shouldSeal bool
	// isCorrupt is set in a replayed fragment or piece that fails its checksum.
	isCorrupt bool
	sources   []protocol.Source
	// queuedBytes is what the queue has charged.
	queuedBytes int64

	// entry and blobs are pinned, so applying the operation needs no I/O.
	entry    *entry
	blobs    []*blob
	location protocol.Location
	err      error

	sizeClass int
}

func (o *operation) needsRecord() bool { return o.kind != 0 && o.err == nil }

// operationPools holds operations by the capacity of their buffer, 512 bytes << index.
var operationPools = func() *[14]sync.Pool {
	pools := new([14]sync.Pool)
	for index := range pools {
		pools[index].New = func() any { return new(operation) }
	}
	return pools
}()

// newOperation returns an operation whose buffer fits a record with payloadBytes of variable content.
func newOperation(payloadBytes int) *operation {
	sizeClass := min(bits.Len(uint(payloadBytes+ReadOverheadBytes)>>9), len(operationPools)-1)
	o := operationPools[sizeClass].Get().(*operation)
	if o.encoded == nil {
		o.encoded, o.sizeClass = make([]byte, 0, 512<<sizeClass), sizeClass
	}
	return o
}

func (s *Store) unpinDependencies(o *operation) {
	if o.entry != nil {
		o.entry.unpin()
	}
	for _, b := range o.blobs {
		s.unpinBlob(b)
	}
	o.entry, o.blobs = nil, nil
}

// releaseOperation unpins what o holds, and returns it to its pool.
func (s *Store) releaseOperation(o *operation) {
	s.unpinDependencies(o)
	*o = operation{encoded: o.encoded[:0], sizeClass: o.sizeClass}
	operationPools[o.sizeClass].Put(o)
}

// operationQueue orders operations. Its order is that of the log.
type operationQueue struct {
	// wakeup signals the committer when the queue stops being empty, or stops being all lazy.
	wakeup signal

	mutex      sync.Mutex
	operations []*operation
	isUrgent   bool
	isClosed   bool
	// byteCount includes the operations that the committer has taken and not yet completed.
	byteCount int64
}

// push fails if the queue would hold more than byteLimit.
func (q *operationQueue) push(o *operation, byteLimit int64) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	o.queuedBytes = int64(cap(o.encoded)) + operationOverheadBytes
	if q.isClosed {
		return ErrClosed
	}
	if q.byteCount+o.queuedBytes > byteLimit {
		return fmt.Errorf("%w: queued_bytes=%d, limit=%d", ErrOverloaded, q.byteCount, byteLimit)
	}
	q.byteCount += o.queuedBytes
	q.operations = append(q.operations, o)
	isUrgent := q.isUrgent || !o.isLazy || q.byteCount >= eagerQueueBytes
	if len(q.operations) == 1 || isUrgent != q.isUrgent {
		q.isUrgent = isUrgent
		q.wakeup.notify()
	}
	return nil
}

type queueStatus struct {
	isEmpty, isUrgent, isClosed bool
	byteCount                   int64
}

func (q *operationQueue) getStatus() queueStatus {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return queueStatus{len(q.operations) == 0, q.isUrgent, q.isClosed, q.byteCount}
}

// take returns the queued operations, and reuses the capacity of spare.
func (q *operationQueue) take(spare []*operation) []*operation {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	operations := q.operations
	q.operations, q.isUrgent = spare[:0], false
	return operations
}

func (q *operationQueue) discharge(byteCount int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.byteCount -= byteCount
}

func (q *operationQueue) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isClosed = true
	q.wakeup.notify()
}

// signal wakes one goroutine. Notifications that it has not yet received coalesce.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

func (s signal) clear() {
	select {
	case <-s:
	default:
	}
}
