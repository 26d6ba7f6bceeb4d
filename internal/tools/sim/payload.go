package sim

import (
	"encoding/binary"

	"ecstore/internal/protocol"
)

// drawVersionID returns a random ID that also names the request that writes it.
func (c *cluster) drawVersionID(requestID int) (id protocol.VersionID) {
	binary.BigEndian.PutUint64(id[:], c.random.Uint64())
	binary.BigEndian.PutUint64(id[8:], uint64(requestID))
	return id
}

// getRequestID returns the ID of the request that wrote version, or 0 for the zero version.
func getRequestID(version protocol.VersionID) int { return int(binary.BigEndian.Uint64(version[8:])) }

// encodeFragment stands in for the erasure code: the bytes of a fragment are its identity, so that
// a fragment stored or decoded under another identity is noticed.
func encodeFragment(version protocol.VersionID, index protocol.Slot) []byte {
	return append(append(make([]byte, 0, len(version)+1), version[:]...), byte(index))
}

// corruptPayload fails every checksum.
var corruptPayload = []byte("corrupt")

func isCorrupt(data []byte) bool { return string(data) == string(corruptPayload) }

func hasIdentity(data []byte, version protocol.VersionID, index protocol.Slot) bool {
	return len(data) == len(version)+1 && protocol.VersionID(data) == version && data[len(version)] == byte(index)
}

// findIntact returns the indexes of version in state that pass their checksums.
func (c *cluster) findIntact(state *protocol.KeyState, version protocol.VersionID) (indexes protocol.SlotSet) {
	for i := range state.Fragments {
		if f := &state.Fragments[i]; f.Version == version && !isCorrupt(c.payloads[f.Location.Offset]) {
			indexes.Add(f.Index)
		}
	}
	return indexes
}

// decoder collects verified fragments. It trusts the checksums alone, which do not tell versions
// apart, so only the protocol keeps a fragment of another version out of a decode.
type decoder struct {
	cluster  *cluster
	received map[protocol.VersionID]protocol.SlotSet
}

// AcceptFragment implements protocol.FragmentSink.
func (d *decoder) AcceptFragment(slot protocol.Slot, state *protocol.State, fragment *protocol.FragmentData) bool {
	version := state.ID.Version.ID
	if isCorrupt(fragment.Data) {
		d.cluster.counters.add("read: rejected a corrupt fragment")
		return false
	}
	if fragment.Data != nil && !hasIdentity(fragment.Data, version, fragment.Index) || d.received[version].Contains(fragment.Index) {
		d.cluster.fail(CheckBytes, "slot %d gave the decoder of v%d index=%d data=%x after indexes=%s",
			slot, getRequestID(version), fragment.Index, fragment.Data, formatSlots(d.received[version]))
	}
	if d.received == nil {
		d.received = map[protocol.VersionID]protocol.SlotSet{}
	}
	d.received[version] |= 1 << fragment.Index
	return true
}
