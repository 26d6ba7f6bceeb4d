package statelog

import (
	"github.com/dchest/siphash"

	"ecstore/internal/base/buffer"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

// Key is a key together with its hashes, so that all steps of a request compute them once. It is valid for one Index.
type Key struct {
	Name  string
	Hash  uint64
	Table *KeyTable
}

// ResolveKey needs no lock. The result aliases name.
func (x *Index) ResolveKey(name string) Key {
	return Key{name, siphash.Hash(x.seed[0], x.seed[1], buffer.AliasBytes(name)), x.getTable(object.GetPartitionIndex(name, len(x.tables)))}
}

// GetFingerprint returns the TableEntry.Fingerprint of k.
func (k *Key) GetFingerprint() uint32 { return max(uint32(k.Hash>>32), 1) }

// GetCandidates returns the entries that may belong to k. They are valid while the caller holds Index.mutex, and must not be modified.
func (k *Key) GetCandidates() []TableEntry {
	start, end := k.Table.findRange(k.GetFingerprint())
	return k.Table.slots[start:end]
}

// findEntryAt returns the candidate whose record is at position, or nil.
func (k *Key) findEntryAt(position int64) *TableEntry {
	candidates := k.GetCandidates()
	for index := range candidates {
		if candidates[index].getPosition(position) == position {
			return &candidates[index]
		}
	}
	return nil
}

// PrefetchCandidates prepares for GetCandidates. It needs no lock.
func (k *Key) PrefetchCandidates() { k.Table.prefetchEntry(k.GetFingerprint()) }

// ComputeDigest returns the TableEntry.Digest of state, which is 0 unless that IsSettled.
func (x *Index) ComputeDigest(name string, state *protocol.KeyState) uint64 {
	if !state.IsSettled() {
		return 0
	}
	return x.DigestKey.ComputeDigest(name, &state.State.ID)
}
