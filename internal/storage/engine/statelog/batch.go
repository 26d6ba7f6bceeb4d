package statelog

import "ecstore/internal/storage/engine/diskio"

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

// Batch is the part of the state log that one checkpoint commits. Its methods are called in the order of this file,
// by one goroutine, and only Seal with Index.mutex.
type Batch struct {
	index *Index
	// Next is the range that the checkpoint commits. Seal completes it.
	Next Range
	// uncommitted has the records from the committed end to Next.End.
	uncommitted tail
	isWritten   bool

	// CopiedBytes of the records are those of compaction, and newBytes the others.
	CopiedBytes, newBytes int64
	// IsCopyLimited says that compaction has ended for lack of memory.
	IsCopyLimited bool
	readMemory    []byte
}

// Reset begins the next batch. The previous one must have been committed.
func (b *Batch) Reset(index *Index) {
	*b = Batch{index: index, Next: index.Committed, readMemory: b.readMemory}
}

func (r Range) GetExcessBytes() int64 {
	return r.End - r.Start - (r.LiveBytes + r.LiveBytes/IdleStateGarbageDivisor + StateSlackBytes)
}

// CopyOldestRecords resets b, and appends the live ones among the oldest records to the state log again.
// After an error the batch is valid, with the copies up to there. advance is called after each record, and may pause.
func (b *Batch) CopyOldestRecords(x *Index, allowanceBytes, maxCopiedBytes int64, advance func(stepCount int)) error {
	limit := min(x.Committed.End, x.Committed.Start+MinCompactionBytes+compactionFactor*b.newBytes)
	b.Reset(x)
	reader := Reader{Log: &x.Log, Position: b.Next.Start, memory: b.readMemory}
	var r Record
	ahead := Lookahead{Index: x, Kind: byte(KindPut), Alignment: StateAlignment}
	for b.Next.Start < limit && b.shouldCompact(allowanceBytes, limit) {
		b.IsCopyLimited = b.CopiedBytes >= maxCopiedBytes
		if b.IsCopyLimited {
			break
		}
		ahead.Advance(reader.Window)
		if err := reader.ReadRecord(&r); err != nil {
			return err
		}
		if r.Kind == KindPut {
			b.CopiedBytes += int64(x.copyIfLive(&r, b.Next.Start))
		}
		b.Next.Start, b.readMemory = reader.Position, reader.memory
		advance(1)
	}
	return nil
}

// copyIfLive returns the length of the copy of the put r at position, or 0. The copy includes the fragment moves made so far.
func (x *Index) copyIfLive(r *Record, position int64) (length int) {
	key := x.ResolveKey(r.Key)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for {
		e := key.findEntryAt(position)
		if e == nil {
			return 0
		}
		if key.Table.mutex.TryLock() {
			defer key.Table.mutex.Unlock()
			r.Replaced, r.Fragment = e.GetSequence(), e.Fragment
			position, length = x.appendRecord(r)
			e.setRecord(position, length)
			return length
		}
		// No request waits for the scan or the snapshot that is reading the table.
		x.mutex.Unlock()
		key.Table.waitForReaders()
		x.mutex.Lock()
	}
}

// shouldCompact reports whether the garbage exceeds allowanceBytes, or b has compacted part of a file that ends at or before limit.
// Only the deletion of a file frees space, and one checkpoint can put every live record in one file.
func (b *Batch) shouldCompact(allowanceBytes, limit int64) bool {
	// Half the slack remains for the padding, which would otherwise cause another checkpoint.
	if b.Next.GetExcessBytes()+b.CopiedBytes > allowanceBytes-StateSlackBytes/2 {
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

// Seal ends the batch with the latest record of the state log.
func (b *Batch) Seal() {
	x := b.index
	// Padding keeps the next write out of the blocks that hold committed records.
	if length := uint32((x.tail.end - x.Committed.End) % diskio.BlockBytes); length != 0 {
		x.appendRecord(new(newPadding(int(diskio.AlignToBlock(length+minPaddingBytes) - length))))
	}
	x.rewritableStart = x.tail.end
	b.Next.End, b.Next.LiveBytes, b.uncommitted = x.tail.end, x.liveBytes, x.tail.cloneChunkList()
	b.newBytes = b.Next.End - x.Committed.End - b.CopiedBytes
}

// Write makes the records durable. They count once a checkpoint record has b.Next.
func (b *Batch) Write() error {
	if b.isWritten || b.Next.End == b.index.Committed.End {
		return nil
	}
	if err := b.index.Log.appendRecords(&b.uncommitted, b.index.Committed); err != nil {
		return err
	}
	b.uncommitted, b.isWritten = tail{}, true
	return nil
}

// Commit follows the write of the checkpoint record. An error concerns only the removal of old files.
func (b *Batch) Commit() error {
	x := b.index
	x.mutex.Lock()
	x.Committed, b.uncommitted = b.Next, tail{}
	x.tail.trimChunks(b.Next)
	x.mutex.Unlock()
	return x.Log.RemoveCompactedFiles(b.Next.Start)
}
