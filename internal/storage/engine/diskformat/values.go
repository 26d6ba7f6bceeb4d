// Package diskformat encodes the values of package protocol in log records and index values, as
// docs/formats/disk.md describes. Its bytes are frozen, whereas those of package wire may change with
// every version: a new element needs a flag or a form that store format 1 never wrote.
package diskformat

import (
	"time"

	"ecstore/internal/base/codec"
	"ecstore/internal/protocol"
)

// Limits on stored values. Lowering one makes existing stores unreadable.
const (
	MaxKeyLength   = 4096
	MaxValueLength = 1 << 20
	MaxParts       = 10000
)

// Reader decodes bytes whose checksum has been verified.
type Reader struct{ codec.Reader }

// NewReader returns a Reader at the start of data.
func NewReader(data []byte) Reader { return Reader{codec.NewReader(data)} }

// ReadSlot reads one byte that is a slot or a fragment index.
func (r *Reader) ReadSlot() protocol.Slot {
	return protocol.Slot(r.ReadEnum("slot", protocol.SlotCount-1))
}

// ReadReplicaState reads one byte that is a replica state.
func (r *Reader) ReadReplicaState() protocol.ReplicaState {
	return protocol.ReplicaState(r.ReadEnum("replica_state", uint8(protocol.ReplicaJoining)))
}

// AppendSlotSet appends slots as a varint.
func AppendSlotSet(buffer []byte, slots protocol.SlotSet) []byte {
	return codec.AppendUvarint(buffer, uint64(slots))
}

// AppendVersionID appends 16 bytes.
func AppendVersionID(buffer []byte, id protocol.VersionID) []byte { return append(buffer, id[:]...) }

// AppendDataTimestamp appends 8 bytes.
func AppendDataTimestamp(buffer []byte, timestamp protocol.DataTimestamp) []byte {
	return codec.AppendUint64(buffer, timestamp.Nanos())
}

// AppendInstant appends 16 bytes.
func AppendInstant(buffer []byte, instant protocol.Instant) []byte {
	return appendPair(buffer, uint64(instant.Boot), uint64(instant.Uptime))
}

func appendPair(buffer []byte, first, second uint64) []byte {
	return codec.AppendUint64(codec.AppendUint64(buffer, first), second)
}

// ReadSlotSet reverses AppendSlotSet.
func (r *Reader) ReadSlotSet() protocol.SlotSet {
	return protocol.SlotSet(r.ReadBounded("slot_set", uint64(protocol.AllSlots)))
}

// ReadVersionID reverses AppendVersionID.
func (r *Reader) ReadVersionID() (id protocol.VersionID) {
	copy(id[:], r.ReadRaw(len(id)))
	return id
}

// ReadDataTimestamp reverses AppendDataTimestamp.
func (r *Reader) ReadDataTimestamp() protocol.DataTimestamp {
	return protocol.NewDataTimestamp(r.ReadUint64())
}

// ReadInstant reverses AppendInstant.
func (r *Reader) ReadInstant() protocol.Instant {
	return protocol.Instant{Boot: protocol.BootID(r.ReadUint64()), Uptime: time.Duration(r.ReadUint64())}
}
