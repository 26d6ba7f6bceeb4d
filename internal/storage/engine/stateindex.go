package engine

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/dchest/siphash"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

// stateIndex holds the state of every key at the last checkpoint: the state log, and the tables that
// locate the latest record of each key in it.
type stateIndex struct {
	log stateLog
	// seed is secret, because clients choose the keys. It and digestKey are immutable after Open.
	seed      [2]uint64
	digestKey protocol.DigestKey
	// tables is indexed by the partition that the hash of a key selects.
	tables   []atomic.Pointer[keyTable]
	isClosed atomic.Bool

	// publishMutex is held while the tables advance from one checkpoint to the next. It guards the next
	// two fields, which the checkpointer may read without it.
	publishMutex sync.RWMutex
	committed    stateLogRange
	// partitionTables has one table per partition, unless callers assign keys to partitions otherwise.
	partitionTables map[protocol.PartitionID][]*keyTable

	// snapshotPosition is where a replay would start after the snapshot. Only the snapshot writer uses it.
	snapshotPosition int64
	snapshotBytes    atomic.Int64
}

// newStateIndex returns an empty index whose log is in d. segmentBytes scales the files of the log on a small disk.
func newStateIndex(d directory, partitionCount int, segmentBytes int64) *stateIndex {
	x := &stateIndex{
		seed:            [2]uint64{rand.Uint64(), rand.Uint64()},
		digestKey:       protocol.DigestKey{rand.Uint64(), rand.Uint64()},
		tables:          make([]atomic.Pointer[keyTable], partitionCount),
		partitionTables: make(map[protocol.PartitionID][]*keyTable),
	}
	x.log.initialize(d, min(segmentBytes/4, minStateFileBytes))
	return x
}

func (x *stateIndex) hashKey(key string) uint64 {
	return siphash.Hash(x.seed[0], x.seed[1], unsafe.Slice(unsafe.StringData(key), len(key)))
}

func (x *stateIndex) findTable(key string) *keyTable {
	return x.getTable(object.GetPartitionIndex(key, len(x.tables)))
}

func (x *stateIndex) getTable(index int) *keyTable {
	if x.tables[index].Load() == nil {
		x.tables[index].CompareAndSwap(nil, new(keyTable))
	}
	return x.tables[index].Load()
}

func (x *stateIndex) listTables() iter.Seq2[int, *keyTable] {
	return func(yield func(int, *keyTable) bool) {
		for index := range x.tables {
			if t := x.tables[index].Load(); t != nil && !yield(index, t) {
				return
			}
		}
	}
}

// appendCandidates appends the entries that may belong to key.
func (x *stateIndex) appendCandidates(candidates []tableEntry, hash uint64, key string) []tableEntry {
	return x.findTable(key).appendCandidates(candidates, getFingerprint(hash))
}

func (x *stateIndex) getCommitted() stateLogRange {
	x.publishMutex.RLock()
	defer x.publishMutex.RUnlock()
	return x.committed
}

// addPartition requires x.publishMutex.
func (x *stateIndex) addPartition(t *keyTable, partition protocol.PartitionID) {
	if !slices.Contains(t.partitions, partition) {
		t.partitions = append(t.partitions, partition)
		x.partitionTables[partition] = append(x.partitionTables[partition], t)
	}
}

func (x *stateIndex) measureTables() (keyCount, byteCount int64) {
	for _, t := range x.listTables() {
		t.mutex.RLock()
		keyCount, byteCount = keyCount+int64(t.count), byteCount+int64(len(t.slots)*tableEntryBytes)
		t.mutex.RUnlock()
	}
	return keyCount, byteCount
}

// getDiskBytes is for the checkpointer.
func (x *stateIndex) getDiskBytes() int64 {
	if files := x.log.getFiles(); len(files) != 0 {
		return x.committed.end - files[0].start + x.snapshotBytes.Load()
	}
	return 0
}

// load fills the tables from the snapshot, if it is usable, and from the state log. It changes no file.
func (x *stateIndex) load(committed stateLogRange, expectedKeyCount int64) error {
	x.committed = committed
	if err := x.log.open(committed.end); err != nil {
		return err
	}
	if err := x.log.checkCoverage(committed); err != nil {
		return err
	}
	if x.readSnapshot() != nil {
		x.clearTables()
	}
	var r stateRecord
	var view ViewBuffer
	for reader := (stateReader{log: &x.log, position: max(committed.start, x.snapshotPosition)}); reader.position < committed.end; {
		position := reader.position
		err := reader.readRecord(&r)
		if err == nil && r.kind != stateRecordPadding {
			err = x.replayRecord(&r, position, int(reader.position-position), &view)
		}
		if err != nil {
			return err
		}
	}
	if keyCount, _ := x.measureTables(); keyCount != expectedKeyCount {
		return fmt.Errorf("%w: the state log has key_count=%d, expected %d", ErrCorrupt, keyCount, expectedKeyCount)
	}
	return nil
}

// replayRecord may find no entry to replace, remove or move: compaction drops the oldest records first.
func (x *stateIndex) replayRecord(r *stateRecord, position int64, length int, view *ViewBuffer) error {
	t, hash := x.findTable(r.key), x.hashKey(r.key)
	switch {
	case position < t.replayStart:
	case r.kind == stateRecordRemoval:
		t.removeEntry(getFingerprint(hash), r.replaced)
	case r.kind == stateRecordMove:
		t.moveFragment(getFingerprint(hash), r.source, r.fragment)
	default:
		summary, err := view.decode(r.value, x.log.boots)
		if err != nil {
			return err
		}
		e := x.newTableEntry(hash, r.key, &view.state, &summary)
		e.fragment = r.fragment
		e.setRecord(position, length)
		t.putEntry(&e, r.replaced)
		x.addPartition(t, summary.partition)
	}
	return nil
}

func (x *stateIndex) clearTables() {
	x.publishMutex.Lock()
	defer x.publishMutex.Unlock()
	clear(x.partitionTables)
	for index, t := range x.listTables() {
		x.tables[index].Store(nil)
		t.mutex.Lock()
		t.setSlots(nil, 0)
		t.mutex.Unlock()
	}
}

// close sets isClosed first, so that a reader which finds no entry can tell that from an absent key.
func (x *stateIndex) close() {
	x.isClosed.Store(true)
	x.clearTables()
	x.log.close()
}
