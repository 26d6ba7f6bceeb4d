package protocol

import (
	"github.com/cespare/xxhash/v2"

	"ecstore/internal/base/mutation"
)

// A whole copy is the concatenation of the 10 data fragments of a small version. The key's copy slot stores
// it instead of its home fragment, which it contains. Every report lists that one fragment, so the
// other nine count for no rule: they only save a read its fetches. See journal/whole-copies.md.

// MaxCopySize bounds the objects that get a whole copy. At 10 Gbit/s, one server sends it within a round trip.
const MaxCopySize = 128 << 10

// GetCopySlot is part of format 2. It uses other bits of the hash than the choice of the partition.
func GetCopySlot(key string) Slot {
	return Slot(uint16(xxhash.Sum64String(key)>>24) % DataFragmentCount)
}

// AllowsCopy reports whether the version of a live marker can have a whole copy.
func (m *Marker) AllowsCopy() bool { return m.Size <= MaxCopySize && len(m.Parts) == 0 }

// ExtractFragment returns the data fragment index as a part of wholeCopy.
func ExtractFragment(wholeCopy []byte, index Slot) []byte {
	size := len(wholeCopy) / DataFragmentCount
	return wholeCopy[int(index)*size:][:size]
}

// DiscardCopy reduces u to its fragment.
func (u *Upload) DiscardCopy() {
	if u.HasCopy {
		u.Data, u.HasCopy = ExtractFragment(u.Data, u.Index), false
	}
}

// AddFragment appends what fetch asks for of stored, the bytes of f.
func (r *Reply) AddFragment(fetch *Fetch, f *Fragment, stored []byte) {
	indexes := SlotSet(1) << f.Index
	if f.HasCopy && fetch.AcceptsCopy {
		indexes = 1<<DataFragmentCount - 1
	}
	for i := range r.Fragments {
		indexes.Remove(r.Fragments[i].Index) // The server may also have a handoff fragment.
	}
	for index := range indexes.All() {
		data := stored
		if f.HasCopy {
			data = ExtractFragment(stored, index)
		}
		r.Fragments = append(r.Fragments, FragmentData{index, data})
	}
}

// LacksCopy returns Reply.LacksCopy for the copy slot home, if it has the space.
func (k *KeyState) LacksCopy(home Slot, version VersionID) bool {
	return k.IsSettled() && k.State.Marker.AllowsCopy() && k.GetHeld(version).Contains(home) && !k.Fragments[0].HasCopy
}

// copyRecord is what a Read knows about the whole copy.
type copyRecord struct {
	slot Slot
	// isExpected is ReadOptions.ExpectsCopy until a reply contradicts it.
	isExpected bool
	// wasReceived says that a reply had a copy, and lacking is the version of a reply with LacksCopy.
	wasReceived bool
	lacking     VersionID
}

// HasReceivedCopy reports whether a reply had a whole copy of any version.
func (r *Read) HasReceivedCopy() bool { return r.wholeCopy.wasReceived }

// BuildCopyLand returns a one-way request that restores the copy of the result of a successful Read, or nil.
// The caller adds the bytes and sends it to the slot Fragment.Index. It has the effect of a duplicate of
// the writer's land, and counts as a request of the Read.
func (r *Read) BuildCopyLand() *Request {
	version := r.result.ID.Version.ID
	if !r.result.IsLive() || r.wholeCopy.lacking != version || r.sources.getBudget() == 0 || mutation.IsDisabled("a read restores a whole copy") {
		return nil
	}
	r.sources.requestCount++
	return &Request{
		Kind: RequestLand, Partition: r.Partition, Epoch: r.Assignment.Epoch, Key: r.Key,
		Fragment: Upload{Version: version, Index: r.wholeCopy.slot, HasCopy: true},
	}
}

// recordCopy follows receiveFragments for a reply of the copy slot.
func (r *Read) recordCopy(c *candidate, reply *Reply) {
	w := &r.wholeCopy
	w.wasReceived = w.wasReceived || len(reply.Fragments) >= DataFragmentCount
	w.isExpected = w.isExpected && c.received.Count() >= DataFragmentCount
	if reply.LacksCopy {
		w.lacking = reply.FragmentVersion
	}
}

// reliesOnCopy reports whether only the copy slot is asked for bytes. That ends at the first hedge.
func (r *Read) reliesOnCopy() bool {
	s := &r.sources
	prompt := (s.byState[sourceUnasked] | s.byState[sourcePending] | s.byState[sourceReady]) &^ r.Slow
	if mutation.IsDisabled("a read does not wait for a lagging copy slot") {
		return r.wholeCopy.isExpected
	}
	return r.wholeCopy.isExpected && !r.hasHedged && prompt.Contains(r.wholeCopy.slot) && r.maySpeculate()
}

// planCopyFetch returns the one request that can complete a committed target, or none if that is outstanding.
func (r *Read) planCopyFetch(targets []target) (_ requestBatch, isPlanned bool) {
	s, slot := &r.sources, r.wholeCopy.slot
	switch {
	case len(targets) == 0 || !targets[0].isCommitted || targets[0].delivered.Contains(slot) || !r.reliesOnCopy():
		return requestBatch{}, false
	case s.getOutstanding().Contains(slot):
		return requestBatch{}, true
	}
	return r.buildBatch(&targets[0], 1<<slot), s.getSpareBudget() > 0 && targets[0].requested == 0
}
