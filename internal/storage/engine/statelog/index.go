package statelog

import (
	"fmt"
	"hash/maphash"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/diskio"
)

// Index holds the stored state of every key: the state log, and the tables that locate the latest record of each key in it.
// The newest records are only in memory until a checkpoint commits them.
type Index struct {
	Log Log
	// seed is secret, because clients choose the keys. It and DigestKey are immutable after Open.
	seed      [2]uint64
	DigestKey protocol.DigestKey
	bootSeed  maphash.Seed
	// tables is indexed by the partition that the hash of a key selects.
	tables   []atomic.Pointer[KeyTable]
	IsClosed atomic.Bool

	// mutex belongs to the owner of the index, so that one lock covers a key wherever its state is. It guards the fields of this block.
	mutex *sync.Mutex
	// Committed is changed only by the checkpointer, which may therefore read it without mutex.
	Committed Range
	tail      tail
	// rewritableStart follows the records that a checkpoint or a snapshot has seen.
	rewritableStart int64
	// liveBytes is Range.LiveBytes at the end of tail.
	liveBytes int64
	// partitionTables has one table per partition, unless callers assign keys to partitions otherwise.
	partitionTables           map[protocol.PartitionID][]*KeyTable
	recordBuffer, valueBuffer []byte

	// snapshotPosition is where a replay would start after the snapshot. Only the snapshot writer uses it.
	snapshotPosition int64
	SnapshotBytes    atomic.Int64
}

// IndexOptions configures an Index.
type IndexOptions struct {
	// Directory is that of the state log.
	Directory      diskio.Directory
	PartitionCount int
	// SegmentBytes scales the files of the log on a small disk.
	SegmentBytes int64
	// TailBytes is the memory for the newest records. Only uncommitted ones exceed it.
	TailBytes int64
	// Mutex is the lock that methods refer to as Index.mutex.
	Mutex *sync.Mutex
}

// NewIndex returns an empty index.
func NewIndex(options IndexOptions) *Index {
	x := &Index{
		seed:            [2]uint64{rand.Uint64(), rand.Uint64()},
		DigestKey:       protocol.DigestKey{rand.Uint64(), rand.Uint64()},
		bootSeed:        maphash.MakeSeed(),
		tables:          make([]atomic.Pointer[KeyTable], options.PartitionCount),
		mutex:           options.Mutex,
		tail:            newTail(options.TailBytes),
		partitionTables: make(map[protocol.PartitionID][]*KeyTable),
	}
	x.Log.Initialize(options.Directory, min(options.SegmentBytes/4, minStateFileBytes))
	return x
}

func (x *Index) getTable(index int) *KeyTable {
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

// GetCommitted takes Index.mutex.
func (x *Index) GetCommitted() Range {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.Committed
}

// addPartition requires x.mutex and t.mutex.
func (x *Index) addPartition(t *KeyTable, partition protocol.PartitionID) {
	if !slices.Contains(t.partitions, partition) {
		t.partitions = append(t.partitions, partition)
		x.partitionTables[partition] = append(x.partitionTables[partition], t)
	}
}

// FindOldestAndUnlock returns, for each table of partition, the result of KeyTable.findOldest. It requires Index.mutex, and releases that before
// it reads the tables, which it still sees as they were at the call.
func (x *Index) FindOldestAndUnlock(partition protocol.PartitionID, filter Filter, omitted protocol.SlotSet, start Sequence, limit int) (oldest []TableEntry) {
	tables := x.partitionTables[partition]
	for _, t := range tables {
		t.mutex.RLock()
	}
	x.mutex.Unlock()
	for _, t := range tables {
		oldest = append(oldest, t.findOldest(filter, omitted, start, limit)...)
		t.mutex.RUnlock()
	}
	return oldest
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

// Load fills the tables from the snapshot, if it is usable, and from the state log. It changes no file,
// and no other goroutine may use the index yet.
func (x *Index) Load(committed Range, expectedKeyCount int64) error {
	x.Committed, x.liveBytes = committed, committed.LiveBytes
	x.tail.start, x.tail.end, x.rewritableStart = committed.End, committed.End, committed.End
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
	key := x.ResolveKey(r.Key)
	t := key.Table
	switch {
	case position < t.replayStart:
	case r.Kind == KindRemoval:
		t.removeEntry(key.GetFingerprint(), r.Replaced)
	case r.Kind == KindMove:
		t.moveFragment(key.GetFingerprint(), r.Source, r.Fragment)
	default:
		summary, err := view.Decode(r.Value, x.Log.Boots)
		if err != nil {
			return err
		}
		e := newTableEntry(key.GetFingerprint(), &view.State, &summary, x.ComputeDigest(r.Key, &view.State))
		e.Fragment = r.Fragment
		e.setRecord(position, length)
		t.putEntry(&e, r.Replaced)
		x.addPartition(t, summary.Partition)
	}
	return nil
}

func (x *Index) clearTables() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	clear(x.partitionTables)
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
