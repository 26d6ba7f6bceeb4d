package engine

import (
	"slices"

	"ecstore/internal/protocol"
)

const (
	// The state log is compacted while its garbage exceeds a fraction of its live bytes plus stateSlackBytes,
	// which exceeds the padding of a checkpoint.
	stateGarbageDivisor, idleStateGarbageDivisor = 2, 5
	stateSlackBytes                              = 4 * blockBytes
	// A checkpoint compacts at most minCompactionBytes plus compactionFactor times the new records of the
	// previous one. That outruns the writes even if every record that it reads is live.
	minCompactionBytes = 8 << 20
	compactionFactor   = 2 * (stateGarbageDivisor + 1)
)

// stateBatch is what one checkpoint appends to the state log, and then changes in the tables.
type stateBatch struct {
	index *stateIndex
	// next is the range that the checkpoint commits. Its end is set by write.
	next      stateLogRange
	isWritten bool

	data    []byte
	updates []tableUpdate
	// The first copiedBytes of data and the first copyCount updates are those of compaction.
	copiedBytes, copyCount int
	// isCopyLimited says that compaction has ended for lack of memory.
	isCopyLimited     bool
	value, readMemory []byte
}

type tableUpdate struct {
	table *keyTable
	// entry has only a fingerprint in a removal.
	entry     tableEntry
	replaced  Sequence
	partition protocol.PartitionID
}

// reset begins the next batch, in the memory of the previous one unless that was mostly unused.
func (b *stateBatch) reset(index *stateIndex) {
	if 8*len(b.data) < cap(b.data) {
		*b = stateBatch{}
	}
	*b = stateBatch{index: index, next: index.committed, data: b.data[:0], updates: b.updates[:0], readMemory: b.readMemory}
}

// putState adds the state of key, whose hash is hash, in place of previous. It returns the storedState.liveBytes of the new record.
func (b *stateBatch) putState(key string, hash uint64, state *protocol.KeyState, summary *keySummary, previous storedState) (liveBytes int32) {
	r := stateRecord{kind: stateRecordRemoval, key: key}
	if previous.summary.exists() {
		r.replaced = previous.summary.sequence
	} else if !summary.exists() {
		return 0
	}
	update := tableUpdate{b.index.findTable(key), tableEntry{fingerprint: getFingerprint(hash)}, r.replaced, summary.partition}
	if summary.exists() {
		b.value = appendKeyState(b.value[:0], b.index.log.boots, state, summary)
		update.entry = b.index.newTableEntry(hash, key, state, summary)
		r.kind, r.fragment, r.value = stateRecordPut, update.entry.fragment, b.value
		liveBytes = r.getLiveBytes()
	}
	b.next.liveBytes += int64(liveBytes - previous.liveBytes)
	b.addRecord(&r, &update)
	return liveBytes
}

// reserveCapacity makes the next byteCount bytes and updateCount updates fit without an allocation.
func (b *stateBatch) reserveCapacity(byteCount, updateCount int) {
	b.data, b.updates = slices.Grow(b.data, byteCount), slices.Grow(b.updates, updateCount)
}

func (b *stateBatch) addRecord(r *stateRecord, update *tableUpdate) {
	offset := len(b.data)
	if b.data = r.appendTo(b.data, b.index.log.salt); r.kind == stateRecordPut {
		update.entry.setRecord(b.next.end+int64(offset), len(b.data)-offset)
	}
	b.updates = append(b.updates, *update)
}

func (r stateLogRange) getExcessBytes() int64 {
	return r.end - r.start - (r.liveBytes + r.liveBytes/idleStateGarbageDivisor + stateSlackBytes)
}

// getStateAllowance returns the further garbage that the state log may hold while the store is busy, and
// more while checkpoints are due by size. It requires Store.mutex.
func (cp *checkpointer) getStateAllowance() (byteCount int64) {
	liveBytes, disk := cp.store.states.committed.liveBytes, cp.store.capacity.disk.Load()
	if disk.isLow {
		return 0
	}
	if cp.dirty.isDue || cp.dirty.logBytes >= busyBytes {
		byteCount = liveBytes/stateGarbageDivisor - liveBytes/idleStateGarbageDivisor
	}
	if cp.dirty.isDue {
		byteCount += min(liveBytes, disk.availableBytes/freeSpaceDivisor/2)
	}
	return byteCount
}

// copyOldestRecords resets b, and fills it with the live ones among the oldest records. It must
// precede the start of the checkpoint, because a copy includes the fragment moves made so far.
// After an error the batch is valid, with the copies up to there. advance is called after each record, and may pause.
func (b *stateBatch) copyOldestRecords(x *stateIndex, allowanceBytes, maxCopiedBytes int64, advance func(stepCount int)) error {
	limit := min(x.committed.end, x.committed.start+minCompactionBytes+compactionFactor*int64(len(b.data)-b.copiedBytes))
	b.reset(x)
	// Growing by appends would allocate five times as much within a second.
	if b.next.getExcessBytes() > allowanceBytes+readAheadBytes {
		b.data = slices.Grow(b.data, int(min(limit-b.next.start, maxCopiedBytes))+readAheadBytes)
	}
	reader := stateReader{log: &x.log, position: b.next.start, memory: b.readMemory}
	var r stateRecord
	var candidates []tableEntry
	ahead := lookahead{index: x, kind: byte(stateRecordPut), alignment: stateAlignment}
	for b.next.start < limit && b.shouldCompact(allowanceBytes, limit) {
		if b.isCopyLimited = int64(len(b.data)) >= maxCopiedBytes; b.isCopyLimited {
			break
		}
		ahead.advance(reader.window)
		if err := reader.readRecord(&r); err != nil {
			return err
		}
		if r.kind == stateRecordPut {
			t := x.findTable(r.key)
			candidates = t.appendCandidates(candidates[:0], getFingerprint(x.hashKey(r.key)))
			for _, e := range candidates {
				if e.getPosition(b.next.start) == b.next.start {
					r.replaced, r.fragment = e.getSequence(), e.fragment
					b.addRecord(&r, &tableUpdate{table: t, entry: e})
				}
			}
		}
		b.next.start, b.copiedBytes, b.copyCount, b.readMemory = reader.position, len(b.data), len(b.updates), reader.memory
		advance(1)
	}
	return nil
}

// shouldCompact reports whether the garbage exceeds allowanceBytes, or b has compacted part of a file that ends at or before limit.
// Only the deletion of a file frees space, and one checkpoint can put every live record in one file.
func (b *stateBatch) shouldCompact(allowanceBytes, limit int64) bool {
	// Half the slack remains for the padding, which would otherwise cause another checkpoint.
	if b.next.getExcessBytes()+int64(len(b.data)) > allowanceBytes-stateSlackBytes/2 {
		return true
	}
	files := b.index.log.getFiles()
	index := findFile(files, b.next.start)
	if b.next.start == b.index.committed.start || b.next.start == files[index].start {
		return false
	}
	if index+1 < len(files) {
		return files[index+1].start <= limit
	}
	return b.index.committed.end <= limit
}

// write makes the records durable. They count once a checkpoint record has b.next.
func (b *stateBatch) write() error {
	if b.isWritten || len(b.data) == 0 {
		return nil
	}
	// Padding keeps the next write out of the blocks that hold committed records.
	if length := uint32(len(b.data)); length%blockBytes != 0 {
		const emptyPaddingBytes = recordHeaderBytes + 2
		padding := stateRecord{kind: stateRecordPadding, value: make([]byte, alignToBlock(length+emptyPaddingBytes)-length-emptyPaddingBytes)}
		b.data = padding.appendTo(b.data, b.index.log.salt)
	}
	if err := b.index.log.appendRecords(b.data, b.index.committed); err != nil {
		return err
	}
	b.next.end, b.isWritten = b.next.end+int64(len(b.data)), true
	return nil
}

// publish applies a committed batch to the tables. An error concerns only the removal of old files.
// advance is called after each update, and may pause.
func (b *stateBatch) publish(advance func(stepCount int)) error {
	const lookahead = 8
	x := b.index
	x.publishMutex.Lock()
	for index := range b.updates {
		if index+lookahead < len(b.updates) {
			ahead := &b.updates[index+lookahead]
			ahead.table.prefetchEntry(ahead.entry.fingerprint)
		}
		switch u := &b.updates[index]; {
		case index < b.copyCount:
			u.table.relocateEntry(&u.entry)
		case u.entry.getSequence() == 0:
			u.table.removeEntry(u.entry.fingerprint, u.replaced)
		default:
			u.table.putEntry(&u.entry, u.replaced)
			x.addPartition(u.table, u.partition)
		}
		advance(1)
	}
	x.committed = b.next
	x.publishMutex.Unlock()
	return x.log.removeCompactedFiles(b.next.start)
}
