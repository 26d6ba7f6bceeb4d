package statelog

import (
	"slices"

	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/logrecord"
)

// Each function of this file requires Index.mutex. Those that append a record change the table in the same step, so a replay of any
// prefix of the state log gives the tables that existed at its end.

// maxRetainedBytes bounds a scratch buffer that is kept between its uses.
const maxRetainedBytes = 16 << 10

// PutState makes state that of key, in place of previous, and returns the description of the new record. digest is the result of ComputeDigest.
// Without mayWait it does nothing, and returns false, while a scan or a snapshot is reading the table.
func (x *Index) PutState(key *Key, state *protocol.KeyState, summary *Summary, digest uint64, previous *StoredState, mayWait bool) (_ StoredState, isStored bool) {
	if !summary.Exists() && !previous.Summary.Exists() {
		return StoredState{Summary: *summary}, true
	}
	t := key.Table
	if mayWait {
		t.mutex.Lock()
	} else if !t.mutex.TryLock() {
		return StoredState{}, false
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
		return StoredState{Summary: *summary}, true
	}
	e := newTableEntry(key.GetFingerprint(), state, summary, digest)
	r.Kind, r.Fragment, r.Value = KindPut, e.Fragment, AppendKeyState(x.valueBuffer[:0], x.Log.Boots, state, summary)
	e.setRecord(x.appendRecord(&r))
	t.putEntry(&e, r.Replaced)
	if !previous.Summary.Exists() || previous.Summary.Partition != summary.Partition {
		x.addPartition(t, summary.Partition)
	}
	x.liveBytes += int64(r.GetLiveBytes())
	if cap(r.Value) <= maxRetainedBytes {
		x.valueBuffer = r.Value
	}
	return StoredState{*summary, r.GetLiveBytes()}, true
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

// ReadRecord decodes the record of e into r, which aliases *memory. It releases Index.mutex while it reads a file, and then
// returns isFromFile. Without mayBlock it may return ErrWouldBlock.
func (x *Index) ReadRecord(r *Record, e *TableEntry, memory *[]byte, mayBlock bool) (isFromFile bool, err error) {
	if cap(*memory) > maxRetainedBytes {
		*memory = nil
	}
	position := e.getPosition(x.tail.start)
	if position >= x.tail.end {
		x.mutex.Unlock()
		defer x.mutex.Lock()
		return true, x.Log.readRecord(r, e, memory, mayBlock)
	}
	var header [logrecord.HeaderBytes]byte
	x.tail.copyBytes(header[:], position)
	length := int(min(int64(logrecord.GetLength(header[:])), x.tail.end-position))
	*memory = slices.Grow((*memory)[:0], length)[:length]
	x.tail.copyBytes(*memory, position)
	if isValid, err := r.decodePut(*memory, x.Log.Salt, e); isValid || err != nil {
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
