package engine

import (
	"fmt"
	"math/bits"
	"sync"
	"sync/atomic"
	"unsafe"

	"ecstore/internal/base/eventloop"
	"ecstore/internal/base/prefetch"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/logrecord"
	"ecstore/internal/storage/engine/statelog"
)

const (
	maxQueuedBytes = 64 << 20
	// operationOverheadBytes charges the queue for the memory of an operation beside its record.
	operationOverheadBytes = 1 << 10
	// eagerQueueBytes starts a group without waiting, because waiting would save no fsync.
	eagerQueueBytes = 1 << 20
	// A fragment or a piece above maxTileRecordBytes, which exceeds protocol.MaxShortCopySize, belongs to a bulk upload.
	maxTileRecordBytes = 160 << 10
	// maxPrefetchedRecordBytes leaves the rest of a larger record to the hardware prefetcher.
	maxPrefetchedRecordBytes = 768
)

// operation is one submitted change on its way through the log. With kind 0 it has no record: it is
// a barrier, which may also seal the active segment.
type operation struct {
	encoded    []byte
	completion Completion
	// isLazy operations do not start a group of their own before lazyCommitDelay.
	isLazy     bool
	shouldSeal bool
	// isRequired is set by SubmitRequired.
	isRequired bool
	// isNewKey is set in a land whose key has no marker. isSeparated says that the record is in the fragment log.
	isNewKey, isSeparated bool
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
	// stateMemory backs Mutation.State of a submitted commit. It stays with the operation, as does the capacity of encoded.
	stateMemory *statelog.StateMemory
	// Record comes last, so that each pass of the committer reads only the first cache lines.
	logrecord.Record
}

func (o *operation) isBulk() bool { return o.HasFragmentBytes() && len(o.encoded) > maxTileRecordBytes }

func (o *operation) needsRecord() bool { return o.Kind != 0 && o.err == nil }

// operationPools holds operations by the capacity of their buffer, 512 bytes << index.
var operationPools [14]prefetch.Pool[operation]

// newOperation returns an operation whose buffer fits a record with payloadBytes of variable content.
func newOperation(payloadBytes int) *operation {
	sizeClass := min(bits.Len(uint(payloadBytes+ReadOverheadBytes)>>9), len(operationPools)-1)
	o := operationPools[sizeClass].Get()
	if o.encoded == nil {
		o.encoded, o.sizeClass = make([]byte, 0, 512<<sizeClass), sizeClass
	}
	prefetch.OwnRange(uintptr(unsafe.Pointer(unsafe.SliceData(o.encoded))), uintptr(min(payloadBytes+ReadOverheadBytes, maxPrefetchedRecordBytes)))
	return o
}

// adoptState makes o independent of the marker and the values of its caller.
func (o *operation) adoptState() {
	if o.stateMemory == nil {
		o.stateMemory = new(statelog.StateMemory)
	}
	o.stateMemory.Adopt(&o.Mutation.State)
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
	encoded, sizeClass, stateMemory := o.encoded[:0], o.sizeClass, o.stateMemory
	*o = operation{}
	o.encoded, o.sizeClass, o.stateMemory = encoded, sizeClass, stateMemory
	operationPools[o.sizeClass].Put(o)
}

// queuedBatch is what the committer takes from the queue at once.
type queuedBatch struct {
	// number counts the batches from 1.
	number uint64
	// appliedRecords has the encodings of changes that need nothing but their record. They precede
	// operations in the log.
	appliedRecords []byte
	operations     []*operation
}

func (b *queuedBatch) isEmpty() bool { return len(b.operations) == 0 && len(b.appliedRecords) == 0 }

func (b *queuedBatch) getRecordBytes() int {
	byteCount := len(b.appliedRecords)
	for _, o := range b.operations {
		byteCount += len(o.encoded)
	}
	return byteCount
}

// operationQueue orders operations for the log. That is the order of their arrival, except that a small change can
// overtake the bulk uploads of other keys.
type operationQueue struct {
	// appliedBatch is the number of the latest batch that the committer has applied.
	appliedBatch atomic.Uint64

	mutex sync.Mutex
	// consumer is woken when the queue stops being empty, or stops being all lazy. It is nil until the committer runs.
	consumer *eventloop.Task
	queuedBatch
	// unpinnedBatch is entry.queuedBatch for the operations that had no entry when they were queued.
	unpinnedBatch uint64
	isUrgent      bool
	isClosed      bool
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
	q.charge(o.queuedBytes, o.isLazy)
	q.appendOperation(o)
	return nil
}

// appendOperation requires q.mutex.
func (q *operationQueue) appendOperation(o *operation) {
	if o.entry != nil {
		o.entry.queuedBatch = q.number
	} else if o.HasKeyState() {
		q.unpinnedBatch = q.number
	}
	q.operations = append(q.operations, o)
}

// tryPushApplied queues the record of a change of e that was applied after the batch appliedBatch. It
// returns false if the log order could differ from that, because another change of e is in a later batch.
func (q *operationQueue) tryPushApplied(e *entry, partition protocol.PartitionID, mutation *protocol.Mutation, appliedBatch uint64) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed || max(e.queuedBatch, q.unpinnedBatch) > appliedBatch || len(q.appliedRecords) >= eagerQueueBytes {
		return false
	}
	extended := logrecord.AppendMutation(q.appliedRecords, e.key.Name, partition, mutation)
	q.charge(int64(len(extended)-len(q.appliedRecords)), true)
	q.appliedRecords = extended
	return true
}

// charge precedes an addition to the batch. It requires q.mutex.
func (q *operationQueue) charge(byteCount int64, isLazy bool) {
	q.byteCount += byteCount
	if isUrgent := q.isUrgent || !isLazy || q.byteCount >= eagerQueueBytes; q.isEmpty() || isUrgent != q.isUrgent {
		q.isUrgent = isUrgent
		q.wakeConsumer()
	}
}

// wakeConsumer requires q.mutex.
func (q *operationQueue) wakeConsumer() {
	if q.consumer != nil {
		q.consumer.Wake()
	}
}

func (q *operationQueue) setConsumer(consumer *eventloop.Task) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.consumer = consumer
}

type queueStatus struct {
	isEmpty, isUrgent, isClosed bool
	byteCount                   int64
}

func (q *operationQueue) getStatus() queueStatus {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return queueStatus{q.isEmpty(), q.isUrgent, q.isClosed, q.byteCount}
}

// take returns the queued batch, and reuses the capacity of spare.
func (q *operationQueue) take(spare queuedBatch) queuedBatch {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batch := q.queuedBatch
	q.queuedBatch, q.isUrgent = queuedBatch{batch.number + 1, spare.appliedRecords[:0], spare.operations[:0]}, false
	q.byteCount -= int64(len(batch.appliedRecords))
	if q.byteCount > logrecord.TargetGroupBytes {
		batch.operations = q.deferBulkUploads(batch.operations)
		q.isUrgent = !q.isEmpty()
	}
	return batch
}

// deferBulkUploads moves to the next batch the bulk records that do not fit in one group, and every later operation on one
// of their keys. An operation that may depend on other keys, such as a barrier, overtakes none. It requires q.mutex.
func (q *operationQueue) deferBulkUploads(operations []*operation) (kept []*operation) {
	freeBytes := logrecord.TargetGroupBytes
	for _, o := range operations {
		if !o.isBulk() {
			freeBytes -= len(o.encoded)
		}
	}
	deferredKeys, hasKeptBulk, defersAll := map[string]bool{}, false, false
	kept = operations[:0]
	for _, o := range operations {
		defersAll = defersAll || len(deferredKeys) > 0 && o.Kind != logrecord.KindMutation && !o.HasFragmentBytes()
		if o.isBulk() {
			freeBytes -= len(o.encoded)
		}
		if defersAll || deferredKeys[o.Key] || o.isBulk() && hasKeptBulk && freeBytes < 0 {
			deferredKeys[o.Key] = true
			q.appendOperation(o)
		} else {
			kept, hasKeptBulk = append(kept, o), hasKeptBulk || o.isBulk()
		}
	}
	clear(operations[len(kept):])
	return kept
}

func (q *operationQueue) releaseBytes(byteCount int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.byteCount -= byteCount
}

func (q *operationQueue) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isClosed = true
	q.wakeConsumer()
}
