package engine

import (
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/statelog"
)

// TryGetDigest returns, without I/O, the digest and the fragment index of a key whose state IsSettled.
// The tables hold no keys, so an absent key can get the result of another key, whose digest matches no
// state of this one. A false result says nothing about the key.
func (s *Store) TryGetDigest(key string) (digest protocol.Digest, index protocol.Slot, isFound bool) {
	digest.Key = s.states.DigestKey
	digest.Sum, index, _, isFound = s.findSettled(key)
	return digest, index, isFound
}

// MatchSettled reports, without I/O, whether the state of key IsSettled with id and has no Consensus. A false
// isMatch says nothing about the key.
func (s *Store) MatchSettled(key string, id *protocol.StateID) (index protocol.Slot, isComplete, isMatch bool) {
	sum, index, flags, isFound := s.findSettled(key)
	return index, flags&statelog.NeedsRepairFlag == 0, isFound && flags&statelog.ConsensusFlag == 0 && sum == s.states.DigestKey.ComputeDigest(key, id)
}

// findSettled returns flags in the layout of TableEntry.packed.
func (s *Store) findSettled(key string) (sum uint64, index protocol.Slot, flags uint64, isFound bool) {
	shard, hash := s.findShard(key)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if e := shard.table.find(hash, key); e != nil {
		isFound = e.state.IsSettled()
		if isFound {
			sum, index = s.states.DigestKey.ComputeDigest(key, &e.state.State.ID), e.state.Fragments[0].Index
		}
		return sum, index, e.summary.GetFilterFlags(), isFound
	}
	var storage [2]statelog.TableEntry
	if candidates := s.states.AppendCandidates(storage[:0], hash, key); len(candidates) == 1 {
		sum, flags = candidates[0].Digest, candidates[0].Packed
		index, isFound = candidates[0].GetHeldIndex()
	}
	return sum, index, flags, isFound
}
