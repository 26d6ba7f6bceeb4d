package wire

import (
	"slices"
	"strings"

	"ecstore/internal/base/buffer"
	"ecstore/internal/base/codec"
	"ecstore/internal/protocol"
)

// The first byte of a marker.
const (
	markerAbsent = iota
	markerTombstone
	markerLive
	// markerHasAncestors and the ancestors precede one of the two forms above.
	markerHasAncestors
)

// maxObjectSize keeps every offset computation far from overflow.
const maxObjectSize = 1 << 56

// appendMarker appends marker, which may be nil.
func appendMarker(buffer []byte, marker *protocol.Marker) []byte {
	if marker == nil {
		return append(buffer, markerAbsent)
	}
	if len(marker.Ancestors) > 0 {
		buffer = append(buffer, markerHasAncestors, byte(len(marker.Ancestors)))
		for _, ancestor := range marker.Ancestors {
			buffer = codec.AppendUint64(buffer, ancestor)
		}
	}
	if marker.Deleted {
		return append(buffer, markerTombstone)
	}
	buffer = codec.AppendUvarint(append(buffer, markerLive), uint64(marker.Size))
	buffer = codec.AppendUint64(codec.AppendUint64(buffer, marker.Checksum), marker.Seed)
	buffer = codec.AppendUvarint(buffer, uint64(len(marker.Parts)))
	for _, run := range marker.Parts {
		buffer = codec.AppendUvarint(buffer, uint64(run.FirstNumber))
		buffer = codec.AppendUvarint(buffer, uint64(run.Count))
		buffer = codec.AppendUvarint(buffer, uint64(run.Size))
	}
	return appendHolders(codec.AppendString(buffer, marker.Attributes), &marker.Holders)
}

// readMarker reverses appendMarker. The sizes of the parts of the result add up to its size. It
// returns previous, which may be nil, instead of allocating an equal marker.
func (r *Reader) readMarker(previous *protocol.Marker) *protocol.Marker {
	var marker protocol.Marker
	if !r.readAliasedMarker(&marker) {
		return nil
	}
	if p := previous; p != nil && p.Deleted == marker.Deleted && p.Size == marker.Size && p.Checksum == marker.Checksum && p.Seed == marker.Seed &&
		slices.Equal(p.Parts, marker.Parts) && p.Attributes == marker.Attributes && p.Holders == marker.Holders && slices.Equal(p.Ancestors, marker.Ancestors) {
		return previous
	}
	marker.Attributes = strings.Clone(marker.Attributes)
	return new(marker)
}

// readAliasedMarker reports whether a marker is present, and then overwrites marker, whose Attributes alias the buffer.
func (r *Reader) readAliasedMarker(marker *protocol.Marker) (isPresent bool) {
	var ancestors []uint64
	if r.SkipByte(markerHasAncestors) {
		for range r.ReadEnum("ancestor_count", protocol.MaxAncestors) {
			ancestors = append(ancestors, r.ReadUint64())
		}
	}
	form := r.ReadEnum("marker_form", markerLive)
	if form == markerAbsent {
		return false
	}
	*marker = protocol.Marker{}
	marker.Deleted, marker.Ancestors = form == markerTombstone, ancestors
	if form == markerLive {
		marker.Size, marker.Checksum, marker.Seed = int64(r.ReadBounded("object_size", maxObjectSize)), r.ReadUint64(), r.ReadUint64()
		marker.Parts = r.readParts(marker.Size)
		marker.Attributes = buffer.AliasString(r.ReadBytes(MaxValueLength))
		r.readHolders(&marker.Holders)
	}
	return true
}

func (r *Reader) readParts(objectSize int64) []protocol.PartRun {
	runCount := r.ReadCount("part_run_count", MaxParts)
	if runCount == 0 {
		return nil
	}
	runs := make([]protocol.PartRun, runCount)
	remainingBytes, remainingParts := uint64(objectSize), uint64(MaxParts)
	for i := range runs {
		firstNumber, count := r.ReadUvarint32(), r.ReadBounded("part_count", remainingParts)
		if count == 0 {
			r.Fail("part_count=0 in run %d", i)
			return nil
		}
		size := r.ReadBounded("part_size", remainingBytes/count)
		runs[i] = protocol.PartRun{FirstNumber: firstNumber, Count: uint32(count), Size: int64(size)}
		remainingBytes, remainingParts = remainingBytes-count*size, remainingParts-count
	}
	if remainingBytes != 0 {
		r.Fail("parts omit %d bytes of object_size=%d", remainingBytes, objectSize)
	}
	return runs
}

// appendHolders omits zero entries, and the slot of a fragment that is in its home slot.
func appendHolders(buffer []byte, holders *[protocol.SlotCount]protocol.Holder) []byte {
	var present, handedOff protocol.SlotSet
	for index := range protocol.Slot(protocol.SlotCount) {
		if holders[index] != (protocol.Holder{}) {
			present.Add(index)
			if holders[index].Slot != index {
				handedOff.Add(index)
			}
		}
	}
	buffer = AppendSlotSet(AppendSlotSet(buffer, present), handedOff)
	for index := range present.All() {
		if handedOff.Contains(index) {
			buffer = append(buffer, byte(holders[index].Slot))
		}
		buffer = codec.AppendUint64(buffer, uint64(holders[index].Boot))
	}
	return buffer
}

func (r *Reader) readHolders(holders *[protocol.SlotCount]protocol.Holder) {
	present, handedOff := r.ReadSlotSet(), r.ReadSlotSet()
	for index := range present.All() {
		slot := index
		if handedOff.Contains(index) {
			slot = r.ReadSlot()
		}
		holders[index] = protocol.Holder{Slot: slot, Boot: protocol.BootID(r.ReadUint64())}
	}
}
