package engine

import (
	"ecstore/internal/base/codec"
	"ecstore/internal/storage/engine/indexdb"
	"ecstore/internal/storage/engine/logrecord"
	"ecstore/internal/storage/engine/statelog"
)

// generation numbers the checkpoints of one boot, from 1.
type generation uint64

// dirtySet is what has changed since the last checkpoint began. It is guarded by Store.mutex.
type dirtySet struct {
	generation generation
	entries    []*entry
	partitions []*partitionState
	usage      []*usageCounter
	segments   []*segment
	blobs      []*blob
	releases   map[logrecord.BlobID]struct{}
	named      map[string]struct{}
	unindexed  *unindexedKeys
	// moveRecords holds the state records of the fragments that compaction has moved in the tables.
	moveRecords []byte

	memoryBytes, logBytes int64
	// The thresholds are random, so that the servers of a partition do not all checkpoint at once.
	dueMemoryBytes, dueLogBytes int64
	// isScheduled and isDue say that the checkpointer has been told so.
	isScheduled, isDue bool
}

// checkpoint is the state of the store at one log position, on its way to the disk. Key states
// are copied on write: each is encoded by the checkpointer or by its next change, whichever is first.
type checkpoint struct {
	dirtySet
	keyBatch
	header checkpointRecord
	// allNamed holds every named record, for the checkpointCopy.
	allNamed map[string][]byte
	value    []byte
}

// keyBatch collects changed keys: their states for the state log, and their order for the index.
type keyBatch struct {
	indexdb.Batch
	states *statelog.Batch
	key    []byte
}

// putEntry replaces e.indexed by the current state. An overwrite or a tag update leaves the index unchanged.
func (b *keyBatch) putEntry(e *entry) {
	before, after := getStateTable(&e.indexed), getStateTable(&e.summary)
	if before != after && before != 0 {
		b.key = indexdb.AppendKey(b.key[:0], before, e.key)
		b.Put(b.key, nil)
	}
	if before != after && after != 0 {
		b.key = indexdb.AppendKey(b.key[:0], after, e.key)
		b.Set(b.key, nil)
	}
	e.indexedBytes = b.states.PutState(e.key, e.hash, &e.state, &e.summary, statelog.StoredState{Summary: e.indexed, LiveBytes: e.indexedBytes})
	e.indexed = e.summary
}

func (c *checkpoint) putCount(table byte, id, count uint64) {
	c.value = c.value[:0]
	if count != 0 {
		c.value = codec.AppendUvarint(c.value, count)
	}
	c.Put(indexdb.FormatNumericKey(table, id), c.value)
}
