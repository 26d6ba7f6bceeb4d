package sim

import (
	"encoding/binary"
	"slices"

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

// stripeCount is the number of chunks in a fragment. Those of a small object are only damaged together.
const stripeCount = 3

// stripeSet is a set of the stripes of one fragment.
type stripeSet uint8

const allStripes stripeSet = 1<<stripeCount - 1

func (s stripeSet) contains(stripe int) bool { return s>>stripe&1 != 0 }

// chunkID names one stripe of the payload at offset.
type chunkID struct {
	offset uint32
	stripe int
}

// chunkSet holds the fragment indexes with an intact chunk, by stripe.
type chunkSet [stripeCount]protocol.SlotSet

func (s *chunkSet) addFragment(index protocol.Slot, data []byte) {
	for stripe := range s {
		if !getDamage(data).contains(stripe) {
			s[stripe].Add(index)
		}
	}
}

// encodeFragment stands in for the erasure code: the bytes of a fragment are its identity, so that
// a fragment stored or decoded under another identity is noticed. The last byte is for getDamage.
func encodeFragment(version protocol.VersionID, index protocol.Slot) []byte {
	return append(append(make([]byte, 0, len(version)+2), version[:]...), byte(index), 0)
}

// getDamage returns the stripes whose chunks fail their checksums. An opened stream has no data, and shows none.
func getDamage(data []byte) stripeSet {
	if data == nil {
		return 0
	}
	return stripeSet(data[len(data)-1])
}

// addDamage returns a copy of data in which stripes are damaged too.
func addDamage(data []byte, stripes stripeSet) []byte {
	data = slices.Clone(data)
	data[len(data)-1] |= byte(stripes)
	return data
}

func isCorrupt(data []byte) bool { return getDamage(data) != 0 }

func hasIdentity(data []byte, version protocol.VersionID, index protocol.Slot) bool {
	return len(data) == len(version)+2 && protocol.VersionID(data) == version && data[len(version)] == byte(index)
}

// findChunks returns the intact chunks of version in state.
func (c *cluster) findChunks(state *protocol.KeyState, version protocol.VersionID) (chunks chunkSet) {
	for i := range state.Fragments {
		if f := &state.Fragments[i]; f.Version == version {
			chunks.addFragment(f.Index, c.payloads[f.Location.Offset])
		}
	}
	return chunks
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

// AcceptFragment implements read.FragmentSink.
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

// AcceptCopy implements read.CopySink.
func (d *decoder) AcceptCopy(slot protocol.Slot, state *protocol.State, fragments []protocol.FragmentData) bool {
	for index := range fragments {
		if isCorrupt(fragments[index].Data) {
			return false
		}
	}
	for index := range fragments {
		d.AcceptFragment(slot, state, &fragments[index])
	}
	return true
}
