package statelog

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
	"ecstore/internal/storage/engine/diskio"
)

// Index holds the state of every key at the last checkpoint: the state log, and the tables that
// locate the latest record of each key in it.
type Index struct {
	Log Log
	// seed is secret, because clients choose the keys. It and DigestKey are immutable after Open.
	seed      [2]uint64
	DigestKey protocol.DigestKey
	// tables is indexed by the partition that the hash of a key selects.
	tables   []atomic.Pointer[KeyTable]
	IsClosed atomic.Bool

	// PublishMutex is held while the tables advance from one checkpoint to the next. It guards the next
	// two fields, which the checkpointer may read without it.
	PublishMutex sync.RWMutex
	Committed    Range
	// PartitionTables has one table per partition, unless callers assign keys to partitions otherwise.
	PartitionTables map[protocol.PartitionID][]*KeyTable

	// snapshotPosition is where a replay would start after the snapshot. Only the snapshot writer uses it.
	snapshotPosition int64
	SnapshotBytes    atomic.Int64
}

// NewIndex returns an empty index whose log is in d. segmentBytes scales the files of the log on a small disk.
func NewIndex(d diskio.Directory, partitionCount int, segmentBytes int64) *Index {
	x := &Index{
		seed:            [2]uint64{rand.Uint64(), rand.Uint64()},
		DigestKey:       protocol.DigestKey{rand.Uint64(), rand.Uint64()},
		tables:          make([]atomic.Pointer[KeyTable], partitionCount),
		PartitionTables: make(map[protocol.PartitionID][]*KeyTable),
	}
	x.Log.Initialize(d, min(segmentBytes/4, minStateFileBytes))
	return x
}

func (x *Index) HashKey(key string) uint64 {
	return siphash.Hash(x.seed[0], x.seed[1], unsafe.Slice(unsafe.StringData(key), len(key)))
}

func (x *Index) FindTable(key string) *KeyTable {
	return x.GetTable(object.GetPartitionIndex(key, len(x.tables)))
}

func (x *Index) GetTable(index int) *KeyTable {
	if x.tables[index].Load() == nil {
		x.tables[index].CompareAndSwap(nil, new(KeyTable))
	}
	return x.tables[index].Load()
}

func (x *Index) listTables() iter.Seq2[int, *KeyTable] {
	return func(yield func(int, *KeyTable) bool) {
		for index := range x.tables {
			if t := x.tables[index].Load(); t != nil && !yield(index, t) {
				return
			}
		}
	}
}

// AppendCandidates appends the entries that may belong to key.
func (x *Index) AppendCandidates(candidates []TableEntry, hash uint64, key string) []TableEntry {
	return x.FindTable(key).appendCandidates(candidates, GetFingerprint(hash))
}

func (x *Index) GetCommitted() Range {
	x.PublishMutex.RLock()
	defer x.PublishMutex.RUnlock()
	return x.Committed
}

// addPartition requires x.PublishMutex.
func (x *Index) addPartition(t *KeyTable, partition protocol.PartitionID) {
	if !slices.Contains(t.partitions, partition) {
		t.partitions = append(t.partitions, partition)
		x.PartitionTables[partition] = append(x.PartitionTables[partition], t)
	}
}

func (x *Index) MeasureTables() (keyCount, byteCount int64) {
	for _, t := range x.listTables() {
		t.mutex.RLock()
		keyCount, byteCount = keyCount+int64(t.count), byteCount+int64(len(t.slots)*tableEntryBytes)
		t.mutex.RUnlock()
	}
	return keyCount, byteCount
}

// GetDiskBytes is for the checkpointer.
func (x *Index) GetDiskBytes() int64 {
	if files := x.Log.GetFiles(); len(files) != 0 {
		return x.Committed.End - files[0].Start + x.SnapshotBytes.Load()
	}
	return 0
}

// Load fills the tables from the snapshot, if it is usable, and from the state log. It changes no file.
func (x *Index) Load(committed Range, expectedKeyCount int64) error {
	x.Committed = committed
	if err := x.Log.Open(committed.End); err != nil {
		return err
	}
	if err := x.Log.CheckCoverage(committed); err != nil {
		return err
	}
	if x.readSnapshot() != nil {
		x.clearTables()
	}
	var r Record
	var view ViewBuffer
	for reader := (Reader{Log: &x.Log, Position: max(committed.Start, x.snapshotPosition)}); reader.Position < committed.End; {
		position := reader.Position
		err := reader.ReadRecord(&r)
		if err == nil && r.Kind != KindPadding {
			err = x.replayRecord(&r, position, int(reader.Position-position), &view)
		}
		if err != nil {
			return err
		}
	}
	if keyCount, _ := x.MeasureTables(); keyCount != expectedKeyCount {
		return fmt.Errorf("%w: the state log has key_count=%d, expected %d", diskio.ErrCorrupt, keyCount, expectedKeyCount)
	}
	return nil
}

// replayRecord may find no entry to replace, remove or move: compaction drops the oldest records first.
func (x *Index) replayRecord(r *Record, position int64, length int, view *ViewBuffer) error {
	t, hash := x.FindTable(r.Key), x.HashKey(r.Key)
	switch {
	case position < t.replayStart:
	case r.Kind == KindRemoval:
		t.removeEntry(GetFingerprint(hash), r.Replaced)
	case r.Kind == KindMove:
		t.MoveFragment(GetFingerprint(hash), r.Source, r.Fragment)
	default:
		summary, err := view.Decode(r.Value, x.Log.Boots)
		if err != nil {
			return err
		}
		e := x.newTableEntry(hash, r.Key, &view.State, &summary)
		e.Fragment = r.Fragment
		e.setRecord(position, length)
		t.putEntry(&e, r.Replaced)
		x.addPartition(t, summary.Partition)
	}
	return nil
}

func (x *Index) clearTables() {
	x.PublishMutex.Lock()
	defer x.PublishMutex.Unlock()
	clear(x.PartitionTables)
	for index, t := range x.listTables() {
		x.tables[index].Store(nil)
		t.mutex.Lock()
		t.setSlots(nil, 0)
		t.mutex.Unlock()
	}
}

// Close sets IsClosed first, so that a reader which finds no entry can tell that from an absent key.
func (x *Index) Close() {
	x.IsClosed.Store(true)
	x.clearTables()
	x.Log.Close()
}
