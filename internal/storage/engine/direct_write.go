package engine

import (
	"slices"

	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/diskio"
	"ecstore/internal/storage/engine/logrecord"
)

// directAlignment divides the offsets at which the writes of a group change their buffer. A smaller one would give the
// page cache smaller folios.
const directAlignment = 64 << 10

// appendLongRecord is appendRecord that does not copy the aligned middle of encoded, which must stay unchanged until writeToSegment.
func (w *logWriter) appendLongRecord(group, encoded []byte) ([]byte, protocol.Location) {
	start := len(group)
	fileOffset := int(w.offset) + start
	// The header of the record is always in group, where its checksum is bound.
	holeStart := (fileOffset+logrecord.HeaderBytes+directAlignment-1)&^(directAlignment-1) - fileOffset
	holeEnd := (fileOffset+len(encoded))&^(directAlignment-1) - fileOffset
	group = slices.Grow(group, len(encoded))[:start+len(encoded)]
	copy(group[start:], encoded[:holeStart])
	copy(group[start+holeEnd:], encoded[holeEnd:])
	w.overlays = append(w.overlays, diskio.Overlay{Start: start + holeStart, Data: encoded[holeStart:holeEnd]})
	return group, w.bindRecord(group, start)
}
