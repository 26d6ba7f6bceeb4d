package wire

import (
	"time"

	"ecstore/internal/base/buffer"
	"ecstore/internal/base/codec"
	"ecstore/internal/protocol"
)

// ReadSlot reads one byte that is a slot or a fragment index.
func (r *Reader) ReadSlot() protocol.Slot {
	return protocol.Slot(r.ReadEnum("slot", protocol.SlotCount-1))
}

// AppendSlotSet appends slots as a varint.
func AppendSlotSet(buffer []byte, slots protocol.SlotSet) []byte {
	return codec.AppendUvarint(buffer, uint64(slots))
}

// ReadSlotSet reverses AppendSlotSet.
func (r *Reader) ReadSlotSet() protocol.SlotSet {
	return protocol.SlotSet(r.ReadBounded("slot_set", uint64(protocol.AllSlots)))
}

// ReadStatus reads one byte that is a status.
func (r *Reader) ReadStatus() protocol.Status {
	return protocol.Status(r.ReadEnum("status", uint8(protocol.StatusCount-1)))
}

// ReadReplicaState reads one byte that is a replica state.
func (r *Reader) ReadReplicaState() protocol.ReplicaState {
	return protocol.ReplicaState(r.ReadEnum("replica state", uint8(protocol.ReplicaJoining)))
}

// AppendVersionID appends the 16 bytes of id.
func AppendVersionID(buffer []byte, id protocol.VersionID) []byte { return append(buffer, id[:]...) }

// ReadVersionID reverses AppendVersionID.
func (r *Reader) ReadVersionID() (id protocol.VersionID) {
	r.readVersionIDInto(&id)
	return id
}

func (r *Reader) readVersionIDInto(id *protocol.VersionID) {
	if raw := r.ReadRaw(len(id)); len(raw) == len(id) {
		*id = protocol.VersionID(raw)
	}
}

// AppendDataTimestamp appends 8 bytes.
func AppendDataTimestamp(buffer []byte, timestamp protocol.DataTimestamp) []byte {
	return codec.AppendUint64(buffer, timestamp.Nanos())
}

// ReadDataTimestamp reverses AppendDataTimestamp.
func (r *Reader) ReadDataTimestamp() protocol.DataTimestamp {
	return protocol.NewDataTimestamp(r.ReadUint64())
}

// AppendInstant appends 16 bytes.
func AppendInstant(buffer []byte, instant protocol.Instant) []byte {
	return codec.AppendUint64(codec.AppendUint64(buffer, uint64(instant.Boot)), uint64(instant.Uptime))
}

// ReadInstant reverses AppendInstant.
func (r *Reader) ReadInstant() protocol.Instant {
	return protocol.Instant{Boot: protocol.BootID(r.ReadUint64()), Uptime: time.Duration(r.ReadUint64())}
}

// A StateID starts with one presence bit for the version, one for each register and one for the rank.
const (
	idHasVersion = 1 << iota
	idHasHeaders
	idHasTags
	idHasRank
	idHasChecksumRegister
	idHasDate
	idHasStoredTime
	idAllFlags = idHasStoredTime<<1 - 1
)

// idRegisterFlags is indexed by protocol.Register.
var idRegisterFlags = [protocol.TimestampCount]byte{idHasHeaders, idHasTags, idHasChecksumRegister, idHasDate, idHasStoredTime}

// AppendStateID appends the non-zero components of id.
func AppendStateID(buffer []byte, id *protocol.StateID) []byte {
	flagsOffset := len(buffer)
	buffer = append(buffer, 0)
	if id.Version != (protocol.Version{}) {
		buffer[flagsOffset] |= idHasVersion
		buffer = AppendVersionID(AppendDataTimestamp(buffer, id.Version.Timestamp), id.Version.ID)
		if id.Version.Rank != 0 {
			buffer[flagsOffset] |= idHasRank
			buffer = codec.AppendUint64(buffer, id.Version.Rank)
		}
	}
	for register, timestamp := range &id.Metadata {
		if nanos, writer := timestamp.Parts(); nanos|writer != 0 {
			buffer[flagsOffset] |= idRegisterFlags[register]
			buffer = codec.AppendUint64(codec.AppendUint64(buffer, nanos), writer)
		}
	}
	return buffer
}

// ReadStateID reverses AppendStateID.
func (r *Reader) ReadStateID() (id protocol.StateID) {
	r.readStateIDInto(&id)
	return id
}

// The functions that end in Into need a zero destination. They avoid the copy of a result, which would stall on its recent stores.

func (r *Reader) readStateIDInto(id *protocol.StateID) {
	flags := r.ReadEnum("state_id_flags", idAllFlags)
	if flags&idHasVersion != 0 {
		id.Version.Timestamp = r.ReadDataTimestamp()
		r.readVersionIDInto(&id.Version.ID)
		if flags&idHasRank != 0 {
			id.Version.Rank = r.ReadUint64()
		}
	}
	for register := range id.Metadata {
		if flags&idRegisterFlags[register] != 0 {
			id.Metadata[register] = protocol.NewMetadataTimestamp(r.ReadUint64(), r.ReadUint64())
		}
	}
}

// AppendState appends state, whose marker and values may be absent.
func AppendState(buffer []byte, state *protocol.State) []byte {
	buffer = appendMarker(AppendStateID(buffer, &state.ID), state.Marker)
	for _, value := range state.Values {
		buffer = codec.AppendString(buffer, value)
	}
	return buffer
}

// ReadState reverses AppendState. The result shares no memory with the buffer.
func (r *Reader) ReadState() (state protocol.State) {
	r.readStateInto(&state, &noState)
	return state
}

// noState is never modified.
var noState protocol.State

// readStateInto reuses the marker and the values of previous where they are equal to those read.
func (r *Reader) readStateInto(state, previous *protocol.State) {
	r.readStateIDInto(&state.ID)
	state.Marker = r.readMarker(previous.Marker)
	for register, known := range &previous.Values {
		if value := r.ReadBytes(MaxValueLength); string(value) == known {
			state.Values[register] = known
		} else {
			state.Values[register] = string(value)
		}
	}
}

// readAliasedStateInto is readStateInto without an allocation: the strings alias the buffer, and a marker overwrites marker.
func (r *Reader) readAliasedStateInto(state *protocol.State, marker *protocol.Marker) {
	r.readStateIDInto(&state.ID)
	if r.readAliasedMarker(marker) {
		state.Marker = marker
	}
	for register := range state.Values {
		state.Values[register] = buffer.AliasString(r.ReadBytes(MaxValueLength))
	}
}

// How a confirmed ID relates to the state ID beside it.
const (
	confirmedEqual = iota
	confirmedExplicit
)

// AppendConfirmed appends confirmed, in one byte if it equals reference.
func AppendConfirmed(buffer []byte, confirmed, reference *protocol.StateID) []byte {
	if *confirmed == *reference {
		return append(buffer, confirmedEqual)
	}
	return AppendStateID(append(buffer, confirmedExplicit), confirmed)
}

// ReadConfirmed reverses AppendConfirmed.
func (r *Reader) ReadConfirmed(reference *protocol.StateID) (confirmed protocol.StateID) {
	r.readConfirmedInto(&confirmed, reference)
	return confirmed
}

func (r *Reader) readConfirmedInto(confirmed, reference *protocol.StateID) {
	if r.ReadEnum("confirmed_form", confirmedExplicit) == confirmedEqual {
		*confirmed = *reference
	} else {
		r.readStateIDInto(confirmed)
	}
}
