package statelog

import (
	"hash/maphash"

	"github.com/dchest/siphash"

	"ecstore/internal/base/buffer"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

// Key is a key together with its hashes, so that all steps of a request compute them once. It is valid for one Index.
type Key struct {
	Name string
	// Hash differs in each boot. It is for tables in memory.
	Hash uint64
	// Table is nil, and fingerprint 0, until LocateKey. Their hashes are stored, and cost ten times as much as Hash.
	Table       *KeyTable
	fingerprint uint32
}

// HashKey needs no lock, as do the next two functions. The result aliases name. Every use of it in this package requires LocateKey.
func (x *Index) HashKey(name string) Key {
	return Key{Name: name, Hash: maphash.String(x.bootSeed, name)}
}

// LocateKey completes a result of HashKey, unless that has been done.
func (x *Index) LocateKey(key *Key) {
	if key.Table == nil {
		key.fingerprint = max(uint32(siphash.Hash(x.seed[0], x.seed[1], buffer.AliasBytes(key.Name))>>32), 1)
		key.Table = x.getTable(object.GetPartitionIndex(key.Name, len(x.tables)))
	}
}

// ResolveKey is HashKey and LocateKey.
func (x *Index) ResolveKey(name string) Key {
	key := x.HashKey(name)
	x.LocateKey(&key)
	return key
}

// GetFingerprint returns the TableEntry.Fingerprint of k.
func (k *Key) GetFingerprint() uint32 { return k.fingerprint }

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
