package diskformat

import (
	"ecstore/internal/base/codec"
	"ecstore/internal/protocol"
)

// The first byte of a state ID says which of its components follow.
const (
	idHasVersion = 1 << iota
	idHasHeaders
	idHasTags
	idHasRank
	idHasChecksumRegister
	idHasDate
	idHasStoredTime
)

// The first byte of a marker.
const (
	markerAbsent = iota
	markerTombstone
	markerLive
	// markerHasAncestors and the ancestors precede one of the two forms above.
	markerHasAncestors
)

// registerFlags is indexed by protocol.Register.
var registerFlags = [protocol.TimestampCount]byte{idHasHeaders, idHasTags, idHasChecksumRegister, idHasDate, idHasStoredTime}

// AppendStateID appends the non-zero components of id.
func AppendStateID(buffer []byte, id *protocol.StateID) []byte {
	start, flags := len(buffer), byte(0)
	buffer = append(buffer, 0)
	if id.Version != (protocol.Version{}) {
		buffer, flags = append(AppendDataTimestamp(buffer, id.Version.Timestamp), id.Version.ID[:]...), idHasVersion
	}
	if id.Version.Rank != 0 {
		buffer, flags = codec.AppendUint64(buffer, id.Version.Rank), flags|idHasRank
	}
	for register := range id.Metadata {
		if nanos, writer := id.Metadata[register].Parts(); nanos|writer != 0 {
			buffer, flags = appendPair(buffer, nanos, writer), flags|registerFlags[register]
		}
	}
	buffer[start] = flags
	return buffer
}

// ReadStateID reverses AppendStateID.
func (r *Reader) ReadStateID() (id protocol.StateID) {
	r.ReadStateIDInto(&id)
	return id
}

// ReadStateIDInto overwrites id. It avoids the copy of a result, which would stall on its recent stores.
func (r *Reader) ReadStateIDInto(id *protocol.StateID) {
	*id = protocol.StateID{}
	flags := r.ReadEnum("state_id_flags", idHasVersion|idHasHeaders|idHasTags|idHasRank|idHasChecksumRegister|idHasDate|idHasStoredTime)
	if flags&idHasVersion != 0 {
		id.Version.Timestamp = r.ReadDataTimestamp()
		copy(id.Version.ID[:], r.ReadRaw(len(id.Version.ID)))
	}
	if flags&idHasRank != 0 {
		id.Version.Rank = r.ReadUint64()
	}
	for register := range id.Metadata {
		if flags&registerFlags[register] != 0 {
			id.Metadata[register] = protocol.NewMetadataTimestamp(r.ReadUint64(), r.ReadUint64())
		}
	}
}

// AppendConfirmed appends confirmed, in one byte if it equals reference.
func AppendConfirmed(buffer []byte, confirmed, reference *protocol.StateID) []byte {
	isDifferent := *confirmed != *reference
	buffer = codec.AppendBool(buffer, isDifferent)
	if isDifferent {
		buffer = AppendStateID(buffer, confirmed)
	}
	return buffer
}

// ReadConfirmed reverses AppendConfirmed.
func (r *Reader) ReadConfirmed(reference *protocol.StateID) protocol.StateID {
	if r.ReadBool() {
		return r.ReadStateID()
	}
	return *reference
}

// AppendState appends state, whose marker and values may be absent.
func AppendState(buffer []byte, state *protocol.State) []byte {
	buffer = AppendStateID(buffer, &state.ID)
	if state.Marker != nil && len(state.Marker.Ancestors) > 0 {
		buffer = AppendAncestors(append(buffer, markerHasAncestors), state.Marker.Ancestors)
	}
	switch {
	case state.Marker == nil:
		buffer = append(buffer, markerAbsent)
	case state.Marker.Deleted:
		buffer = append(buffer, markerTombstone)
	default:
		buffer = appendLiveMarker(append(buffer, markerLive), state.Marker)
	}
	return codec.AppendString(codec.AppendString(buffer, state.Values[protocol.RegisterHeaders]), state.Values[protocol.RegisterTags])
}

// ReadState reverses AppendState. The result shares no memory with the buffer.
func (r *Reader) ReadState() (state protocol.State) {
	state.ID = r.ReadStateID()
	var ancestors []uint64
	if r.SkipByte(markerHasAncestors) {
		ancestors = r.ReadAncestors()
	}
	switch r.ReadEnum("marker_form", markerLive) {
	case markerTombstone:
		state.Marker = &protocol.Marker{Deleted: true, Ancestors: ancestors}
	case markerLive:
		state.Marker = r.readLiveMarker()
		state.Marker.Ancestors = ancestors
	}
	state.Values[protocol.RegisterHeaders], state.Values[protocol.RegisterTags] = r.ReadString(MaxValueLength), r.ReadString(MaxValueLength)
	return state
}

// AppendLayout appends the size, checksum, seed and parts of a live marker.
func AppendLayout(buffer []byte, marker *protocol.Marker) []byte {
	buffer = appendPair(codec.AppendUvarint(buffer, uint64(marker.Size)), marker.Checksum, marker.Seed)
	buffer = codec.AppendUvarint(buffer, uint64(len(marker.Parts)))
	for _, run := range marker.Parts {
		buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, uint64(run.FirstNumber)), uint64(run.Count))
		buffer = codec.AppendUvarint(buffer, uint64(run.Size))
	}
	return buffer
}

// ReadLayout reverses AppendLayout, and appends the parts to marker.Parts.
func (r *Reader) ReadLayout(marker *protocol.Marker) {
	marker.Size, marker.Checksum, marker.Seed = r.ReadSize(), r.ReadUint64(), r.ReadUint64()
	for range r.ReadCount("part_run_count", MaxParts) {
		marker.Parts = append(marker.Parts, protocol.PartRun{FirstNumber: r.ReadUvarint32(), Count: r.ReadUvarint32(), Size: r.ReadSize()})
	}
}

func appendLiveMarker(buffer []byte, marker *protocol.Marker) []byte {
	var present, handedOff protocol.SlotSet
	for index, holder := range marker.Holders {
		if holder == (protocol.Holder{}) {
			continue
		}
		present.Add(protocol.Slot(index))
		if holder.Slot != protocol.Slot(index) {
			handedOff.Add(protocol.Slot(index))
		}
	}
	buffer = AppendSlotSet(AppendSlotSet(codec.AppendString(AppendLayout(buffer, marker), marker.Attributes), present), handedOff)
	for index := range present.All() {
		holder := marker.Holders[index]
		if holder.Slot != index {
			buffer = append(buffer, byte(holder.Slot))
		}
		buffer = codec.AppendUint64(buffer, uint64(holder.Boot))
	}
	return buffer
}

func (r *Reader) readLiveMarker() *protocol.Marker {
	marker := new(protocol.Marker)
	r.ReadLayout(marker)
	marker.Attributes = r.ReadString(MaxValueLength)
	present, handedOff := r.ReadSlotSet(), r.ReadSlotSet()
	for index := range present.All() {
		holder := &marker.Holders[index]
		holder.Slot = index
		if handedOff.Contains(index) {
			holder.Slot = r.ReadSlot()
		}
		holder.Boot = protocol.BootID(r.ReadUint64())
	}
	return marker
}
