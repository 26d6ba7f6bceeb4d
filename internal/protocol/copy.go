package protocol

import "github.com/cespare/xxhash/v2"

// A whole copy is the concatenation of the 10 data fragments of a small version. The key's copy slot stores
// it instead of its home fragment, which it contains. Every report lists that one fragment, so the
// other nine count for no rule: they only save a read its fetches. See journal/whole-copies.md.

const (
	// MaxCopySize bounds the objects that get a whole copy. It is one stripe, of which each fragment fits in a reply.
	MaxCopySize = 640 << 10
	// MaxShortCopySize replaces it below cluster version 4 and on slow links. At 10 Gbit/s, one server sends that within a round trip.
	MaxShortCopySize = 128 << 10
)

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
