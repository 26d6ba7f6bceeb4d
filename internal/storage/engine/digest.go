package engine

import (
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/statelog"
)

// TryGetDigest returns, without I/O, the digest and the fragment index of a key whose state IsSettled.
// The tables hold no keys, so an absent key can get the result of another key, whose digest matches no
// state of this one. A false result says nothing about the key.
func (s *Store) TryGetDigest(key *Key) (digest protocol.Digest, index protocol.Slot, isFound bool) {
	digest.Key = s.states.DigestKey
	digest.Sum, index, _, isFound = s.findSettled(key)
	return digest, index, isFound
}

// MatchSettled reports, without I/O, whether the state of key IsSettled with id and has no Consensus. A false
// isMatch says nothing about the key.
func (s *Store) MatchSettled(key string, id *protocol.StateID) (index protocol.Slot, isComplete, isMatch bool) {
	resolved := s.ResolveKey(key)
	sum, index, flags, isFound := s.findSettled(&resolved)
	return index, flags&statelog.NeedsRepairFlag == 0, isFound && flags&statelog.ConsensusFlag == 0 && sum == s.states.DigestKey.ComputeDigest(key, id)
}

// findSettled returns flags in the layout of TableEntry.packed.
func (s *Store) findSettled(key *Key) (sum uint64, index protocol.Slot, flags uint64, isFound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if e := s.cache.findEntry(key); e != nil {
		sum = s.getDigest(e)
		if sum != 0 {
			index = e.state.Fragments[0].Index
		}
		return sum, index, e.summary.GetFilterFlags(), sum != 0
	}
	s.states.LocateKey(key)
	if candidates := key.GetCandidates(); len(candidates) == 1 {
		sum, flags = candidates[0].Digest, candidates[0].Packed
		index, isFound = candidates[0].GetHeldIndex()
	}
	return sum, index, flags, isFound
}
