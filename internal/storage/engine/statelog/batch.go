package statelog

import (
	"slices"

	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/diskio"
	"ecstore/internal/storage/engine/logrecord"
)

const (
	// The state log is compacted while its garbage exceeds a fraction of its live bytes plus StateSlackBytes,
	// which exceeds the padding of a checkpoint.
	StateGarbageDivisor, IdleStateGarbageDivisor = 2, 5
	StateSlackBytes                              = 4 * diskio.BlockBytes
	// A checkpoint compacts at most MinCompactionBytes plus compactionFactor times the new records of the
	// previous one. That outruns the writes even if every record that it reads is live.
	MinCompactionBytes = 8 << 20
	compactionFactor   = 2 * (StateGarbageDivisor + 1)
)

// Batch is what one checkpoint appends to the state log, and then changes in the tables.
type Batch struct {
	index *Index
	// Next is the range that the checkpoint commits. Its end is set by write.
	Next      Range
	isWritten bool

	Data    []byte
	updates []tableUpdate
	// The first CopiedBytes of data and the first copyCount updates are those of compaction.
	CopiedBytes, copyCount int
	// IsCopyLimited says that compaction has ended for lack of memory.
	IsCopyLimited     bool
	value, readMemory []byte
}

type tableUpdate struct {
	table *KeyTable
	// entry has only a fingerprint in a removal.
	entry     TableEntry
	replaced  Sequence
	partition protocol.PartitionID
}

// Reset begins the next batch, in the memory of the previous one unless that was mostly unused.
func (b *Batch) Reset(index *Index) {
	if 8*len(b.Data) < cap(b.Data) {
		*b = Batch{}
	}
	*b = Batch{index: index, Next: index.Committed, Data: b.Data[:0], updates: b.updates[:0], readMemory: b.readMemory}
}

// PutState adds the state of key, whose hash is hash, in place of previous. It returns the StoredState.LiveBytes of the new record.
func (b *Batch) PutState(key string, hash uint64, state *protocol.KeyState, summary *Summary, previous StoredState) (liveBytes int32) {
	r := Record{Kind: KindRemoval, Key: key}
	if previous.Summary.Exists() {
		r.Replaced = previous.Summary.Sequence
	} else if !summary.Exists() {
		return 0
	}
	update := tableUpdate{b.index.FindTable(key), TableEntry{Fingerprint: GetFingerprint(hash)}, r.Replaced, summary.Partition}
	if summary.Exists() {
		b.value = AppendKeyState(b.value[:0], b.index.Log.Boots, state, summary)
		update.entry = b.index.newTableEntry(hash, key, state, summary)
		r.Kind, r.Fragment, r.Value = KindPut, update.entry.Fragment, b.value
		liveBytes = r.GetLiveBytes()
	}
	b.Next.LiveBytes += int64(liveBytes - previous.LiveBytes)
	b.addRecord(&r, &update)
	return liveBytes
}

// ReserveCapacity makes the next byteCount bytes and updateCount updates fit without an allocation.
func (b *Batch) ReserveCapacity(byteCount, updateCount int) {
	b.Data, b.updates = slices.Grow(b.Data, byteCount), slices.Grow(b.updates, updateCount)
}

func (b *Batch) addRecord(r *Record, update *tableUpdate) {
	offset := len(b.Data)
	b.Data = r.AppendTo(b.Data, b.index.Log.Salt)
	if r.Kind == KindPut {
		update.entry.setRecord(b.Next.End+int64(offset), len(b.Data)-offset)
	}
	b.updates = append(b.updates, *update)
}

func (r Range) GetExcessBytes() int64 {
	return r.End - r.Start - (r.LiveBytes + r.LiveBytes/IdleStateGarbageDivisor + StateSlackBytes)
}

// CopyOldestRecords resets b, and fills it with the live ones among the oldest records. It must
// precede the start of the checkpoint, because a copy includes the fragment moves made so far.
// After an error the batch is valid, with the copies up to there. advance is called after each record, and may pause.
func (b *Batch) CopyOldestRecords(x *Index, allowanceBytes, maxCopiedBytes int64, advance func(stepCount int)) error {
	limit := min(x.Committed.End, x.Committed.Start+MinCompactionBytes+compactionFactor*int64(len(b.Data)-b.CopiedBytes))
	b.Reset(x)
	// Growing by appends would allocate five times as much within a second.
	if b.Next.GetExcessBytes() > allowanceBytes+readAheadBytes {
		b.Data = slices.Grow(b.Data, int(min(limit-b.Next.Start, maxCopiedBytes))+readAheadBytes)
	}
	reader := Reader{Log: &x.Log, Position: b.Next.Start, memory: b.readMemory}
	var r Record
	var candidates []TableEntry
	ahead := Lookahead{Index: x, Kind: byte(KindPut), Alignment: StateAlignment}
	for b.Next.Start < limit && b.shouldCompact(allowanceBytes, limit) {
		b.IsCopyLimited = int64(len(b.Data)) >= maxCopiedBytes
		if b.IsCopyLimited {
			break
		}
		ahead.Advance(reader.Window)
		if err := reader.ReadRecord(&r); err != nil {
			return err
		}
		if r.Kind == KindPut {
			t := x.FindTable(r.Key)
			candidates = t.appendCandidates(candidates[:0], GetFingerprint(x.HashKey(r.Key)))
			for _, e := range candidates {
				if e.getPosition(b.Next.Start) == b.Next.Start {
					r.Replaced, r.Fragment = e.GetSequence(), e.Fragment
					b.addRecord(&r, &tableUpdate{table: t, entry: e})
				}
			}
		}
		b.Next.Start, b.CopiedBytes, b.copyCount, b.readMemory = reader.Position, len(b.Data), len(b.updates), reader.memory
		advance(1)
	}
	return nil
}

// shouldCompact reports whether the garbage exceeds allowanceBytes, or b has compacted part of a file that ends at or before limit.
// Only the deletion of a file frees space, and one checkpoint can put every live record in one file.
func (b *Batch) shouldCompact(allowanceBytes, limit int64) bool {
	// Half the slack remains for the padding, which would otherwise cause another checkpoint.
	if b.Next.GetExcessBytes()+int64(len(b.Data)) > allowanceBytes-StateSlackBytes/2 {
		return true
	}
	files := b.index.Log.GetFiles()
	index := FindFile(files, b.Next.Start)
	if b.Next.Start == b.index.Committed.Start || b.Next.Start == files[index].Start {
		return false
	}
	if index+1 < len(files) {
		return files[index+1].Start <= limit
	}
	return b.index.Committed.End <= limit
}

// Write makes the records durable. They count once a checkpoint record has b.Next.
func (b *Batch) Write() error {
	if b.isWritten || len(b.Data) == 0 {
		return nil
	}
	// Padding keeps the next write out of the blocks that hold committed records.
	if length := uint32(len(b.Data)); length%diskio.BlockBytes != 0 {
		const emptyPaddingBytes = logrecord.HeaderBytes + 2
		padding := Record{Kind: KindPadding, Value: make([]byte, diskio.AlignToBlock(length+emptyPaddingBytes)-length-emptyPaddingBytes)}
		b.Data = padding.AppendTo(b.Data, b.index.Log.Salt)
	}
	if err := b.index.Log.appendRecords(b.Data, b.index.Committed); err != nil {
		return err
	}
	b.Next.End, b.isWritten = b.Next.End+int64(len(b.Data)), true
	return nil
}

// Publish applies a committed batch to the tables. An error concerns only the removal of old files.
// advance is called after each update, and may pause.
func (b *Batch) Publish(advance func(stepCount int)) error {
	const lookahead = 8
	x := b.index
	x.PublishMutex.Lock()
	for index := range b.updates {
		if index+lookahead < len(b.updates) {
			ahead := &b.updates[index+lookahead]
			ahead.table.PrefetchEntry(ahead.entry.Fingerprint)
		}
		switch u := &b.updates[index]; {
		case index < b.copyCount:
			u.table.relocateEntry(&u.entry)
		case u.entry.GetSequence() == 0:
			u.table.removeEntry(u.entry.Fingerprint, u.replaced)
		default:
			u.table.putEntry(&u.entry, u.replaced)
			x.addPartition(u.table, u.partition)
		}
		advance(1)
	}
	x.Committed = b.Next
	x.PublishMutex.Unlock()
	return x.Log.RemoveCompactedFiles(b.Next.Start)
}
