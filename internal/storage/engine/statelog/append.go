package statelog

import (
	"slices"

	"ecstore/internal/protocol"
)

// Each function of this file requires Index.mutex. Those that append a record change the table in the same step, so a replay of any
// prefix of the state log gives the tables that existed at its end.

// maxRetainedBytes bounds a scratch buffer that is kept between its uses.
const maxRetainedBytes = 16 << 10

// PutOutcome says what PutState has done.
type PutOutcome uint8

const (
	// PutPostponed has changed nothing.
	PutPostponed PutOutcome = iota
	// PutAppended has appended a record, unless the key was absent and still is.
	PutAppended
	// PutRewritten has reused the space of the previous record.
	PutRewritten
)

// PutState makes state that of key, in place of previous, and returns the description of the new record. digest is the result of ComputeDigest.
// Without mayWait it does nothing, and returns PutPostponed, while a scan or a snapshot is reading the table.
func (x *Index) PutState(key *Key, state *protocol.KeyState, summary *Summary, digest uint64, previous *StoredState, mayWait bool) (StoredState, PutOutcome) {
	if !summary.Exists() && !previous.Summary.Exists() {
		return StoredState{Summary: *summary}, PutAppended
	}
	t := key.Table
	if mayWait {
		t.mutex.Lock()
	} else if !t.mutex.TryLock() {
		return StoredState{}, PutPostponed
	}
	defer t.mutex.Unlock()
	r := Record{Kind: KindRemoval, Key: key.Name}
	if previous.Summary.Exists() {
		r.Replaced = previous.Summary.Sequence
	}
	x.liveBytes -= int64(previous.LiveBytes)
	if !summary.Exists() {
		x.appendRecord(&r)
		t.removeEntry(key.GetFingerprint(), r.Replaced)
		return StoredState{Summary: *summary}, PutAppended
	}
	e := newTableEntry(key.GetFingerprint(), state, summary, digest)
	r.Kind, r.Fragment, r.Value = KindPut, e.Fragment, AppendKeyState(x.valueBuffer[:0], x.Log.Boots, state, summary)
	var position int64
	var length int
	index := t.findSequence(e.Fingerprint, r.Replaced)
	if index >= 0 {
		position, length = x.tryRewriteRecord(&t.slots[index], r)
	}
	outcome := PutRewritten
	if length == 0 {
		position, length = x.appendRecord(&r)
		outcome = PutAppended
	}
	e.setRecord(position, length)
	t.putEntryAt(index, &e)
	if !previous.Summary.Exists() || previous.Summary.Partition != summary.Partition {
		x.addPartition(t, summary.Partition)
	}
	x.liveBytes += int64(r.GetLiveBytes())
	if cap(r.Value) <= maxRetainedBytes {
		x.valueBuffer = r.Value
	}
	return StoredState{*summary, r.GetLiveBytes()}, outcome
}

// TryMoveFragment changes the address of the only fragment of key without its state, and returns the length of the record. It returns 0
// if the table does not have the fragment at source, and while a scan or a snapshot is reading the table.
func (x *Index) TryMoveFragment(key *Key, source, destination FragmentAddress) (recordBytes int) {
	t := key.Table
	if !t.mutex.TryLock() {
		return 0
	}
	defer t.mutex.Unlock()
	if t.moveFragment(key.GetFingerprint(), source, destination) {
		_, recordBytes = x.appendRecord(&Record{Kind: KindMove, Key: key.Name, Source: source, Fragment: destination})
	}
	return recordBytes
}

func (x *Index) appendRecord(r *Record) (position int64, length int) {
	position, encoded := x.tail.end, r.AppendTo(x.recordBuffer[:0], x.Log.Salt)
	x.tail.appendBytes(encoded, x.Committed.End)
	if cap(encoded) <= maxRetainedBytes {
		x.recordBuffer = encoded
	}
	return position, len(encoded)
}

// ReadMode is a set of the flags below.
type ReadMode uint8

const (
	// ReadMayBlock lets a read wait for the disk. Without it, the read may return ErrWouldBlock.
	ReadMayBlock ReadMode = 1 << iota
	// ReadOldEntry says that the table may have changed since it had the entry. The record can then be a later state of its key.
	ReadOldEntry
)

// ReadRecord decodes the record of e into r, which aliases *memory. It releases Index.mutex while it reads a file, and then returns isFromFile.
func (x *Index) ReadRecord(r *Record, e *TableEntry, memory *[]byte, mode ReadMode) (isFromFile bool, err error) {
	if cap(*memory) > maxRetainedBytes {
		*memory = nil
	}
	position := e.getPosition(x.tail.start)
	if position >= x.tail.end {
		x.mutex.Unlock()
		defer x.mutex.Lock()
		return true, x.Log.readRecord(r, e, memory, mode)
	}
	length, _ := x.peekRecord(position)
	length = int(min(int64(length), x.tail.end-position))
	*memory = slices.Grow((*memory)[:0], length)[:length]
	x.tail.copyBytes(*memory, position)
	if isValid, err := r.decodePut(*memory, x.Log.Salt, e, mode); isValid || err != nil {
		return false, err
	}
	return false, newStateCorruption(position)
}

// PrefetchRecord prepares for ReadRecord of the entry of key, after KeyTable.PrefetchEntry.
func (x *Index) PrefetchRecord(key *Key) {
	if candidates := key.GetCandidates(); len(candidates) != 0 {
		x.tail.prefetchBytes(candidates[0].getPosition(x.tail.start), MinReadBytes)
	}
}

// GetTailMemoryBytes returns the size of the part of the state log that is in memory.
func (x *Index) GetTailMemoryBytes() int64 { return x.tail.getMemoryBytes() }
