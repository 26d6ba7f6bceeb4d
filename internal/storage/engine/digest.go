package engine

import "ecstore/internal/protocol"

// TryGetDigest returns, without I/O, the digest and the fragment index of a key whose state IsSettled.
// The tables hold no keys, so an absent key can get the result of another key, whose digest matches no
// state of this one. A false result says nothing about the key.
func (s *Store) TryGetDigest(key string) (digest protocol.Digest, index protocol.Slot, isFound bool) {
	shard, hash := s.findShard(key)
	digest.Key = s.states.digestKey
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if e := shard.table.find(hash, key); e != nil {
		if isFound = e.state.IsSettled(); isFound {
			digest.Sum, index = digest.Key.ComputeDigest(key, &e.state.State.ID), e.state.Fragments[0].Index
		}
		return digest, index, isFound
	}
	var storage [2]tableEntry
	if candidates := s.states.appendCandidates(storage[:0], hash, key); len(candidates) == 1 {
		digest.Sum = candidates[0].digest
		index, isFound = candidates[0].getHeldIndex()
	}
	return digest, index, isFound
}
