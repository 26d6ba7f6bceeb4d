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
	partitions []*partitionState
	usage      []*usageCounter
	segments   []*segment
	blobs      []*blob
	releases   map[logrecord.BlobID]struct{}
	named      map[string]struct{}
	unindexed  *unindexedKeys
	keys       keyBatch

	memoryBytes, logBytes int64
	// The thresholds are random, so that the servers of a partition do not all checkpoint at once.
	dueMemoryBytes, dueLogBytes int64
	// isScheduled and isDue say that the checkpointer has been told so.
	isScheduled, isDue bool
}

// checkpoint is the state of the store at one log position, on its way to the disk.
type checkpoint struct {
	dirtySet
	// Batch is that of dirtySet.keys, to which the checkpoint adds everything but key states.
	*indexdb.Batch
	states *statelog.Batch
	header checkpointRecord
	// allNamed holds every named record, for the checkpointCopy.
	allNamed map[string][]byte
	value    []byte
}

// keyBatch collects the changes of the order of the keys, for the index.
type keyBatch struct {
	indexdb.Batch
	key []byte
}

// moveKey follows a new state record of key. An overwrite or a tag update leaves the index unchanged.
func (b *keyBatch) moveKey(key string, previous, current *statelog.Summary) {
	before, after := getStateTable(previous), getStateTable(current)
	if before != after && before != 0 {
		b.key = indexdb.AppendKey(b.key[:0], before, key)
		b.Put(b.key, nil)
	}
	if before != after && after != 0 {
		b.key = indexdb.AppendKey(b.key[:0], after, key)
		b.Set(b.key, nil)
	}
}

func (c *checkpoint) putCount(table byte, id, count uint64) {
	c.value = c.value[:0]
	if count != 0 {
		c.value = codec.AppendUvarint(c.value, count)
	}
	c.Put(indexdb.FormatNumericKey(table, id), c.value)
}
