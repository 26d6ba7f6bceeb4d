package statelog

import (
	"encoding/binary"

	"ecstore/internal/storage/engine/diskio"
	"ecstore/internal/storage/engine/logrecord"
)

// A record that neither a checkpoint nor a snapshot has seen is rewritten in place by the next state of its key, if that fits. A
// checkpoint therefore writes a hot key about once, however often the key has changed. The rest of the space becomes padding, which
// a later and longer state can use again.

// minPaddingBytes is the length of a KindPadding record without a value.
const minPaddingBytes = (logrecord.HeaderBytes + 2 + StateAlignment - 1) &^ (StateAlignment - 1)

// newPadding returns a record that takes byteCount bytes, a multiple of StateAlignment from minPaddingBytes on.
func newPadding(byteCount int) Record {
	return Record{Kind: KindPadding, Value: zeros[:byteCount-minPaddingBytes]}
}

// zeros is never modified.
var zeros [2 * diskio.BlockBytes]byte

// maxRewrittenBytes bounds the space that is rewritten, and so the padding that a short state leaves.
const maxRewrittenBytes = diskio.BlockBytes

// tryRewriteRecord replaces the record of previous by the put r, and returns its position and length, or a length of 0. It requires Index.mutex.
func (x *Index) tryRewriteRecord(previous *TableEntry, r Record) (position int64, length int) {
	position = previous.getPosition(x.rewritableStart)
	if position >= x.tail.end {
		return 0, 0
	}
	spaceBytes, _ := x.peekRecord(position)
	if next := position + int64(spaceBytes); next < x.tail.end {
		if nextBytes, kind := x.peekRecord(next); kind == KindPadding {
			spaceBytes += nextBytes
		}
	}
	if spaceBytes > maxRewrittenBytes || len(r.Key)+len(r.Value) > spaceBytes {
		return 0, 0
	}
	// A replay never sees the previous state, so the record replaces what that had replaced.
	var field [binary.MaxVarintLen64]byte
	keyEnd := logrecord.HeaderBytes + 1 + binary.PutUvarint(field[:], uint64(len(r.Key))) + len(r.Key)
	x.tail.copyBytes(field[:min(len(field), spaceBytes-keyEnd)], position+int64(keyEnd))
	replaced, _ := binary.Uvarint(field[:])
	r.Replaced = Sequence(replaced)

	encoded := r.AppendTo(x.recordBuffer[:0], x.Log.Salt)
	length = len(encoded)
	if restBytes := spaceBytes - length; restBytes >= minPaddingBytes {
		encoded = new(newPadding(restBytes)).AppendTo(encoded, x.Log.Salt)
	} else if restBytes != 0 {
		return 0, 0
	}
	x.tail.overwriteBytes(position, encoded)
	return position, length
}

// peekRecord returns the aligned length and the kind of the record at position, which the tail must hold.
func (x *Index) peekRecord(position int64) (length int, _ Kind) {
	var header [logrecord.HeaderBytes + 1]byte
	x.tail.copyBytes(header[:], position)
	return alignStateRecord(int(logrecord.GetLength(header[:]))), Kind(header[logrecord.HeaderBytes])
}
