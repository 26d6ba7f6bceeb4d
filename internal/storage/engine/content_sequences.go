package engine

import "hash/maphash"

// contentSequenceSlots makes collisions rare among the keys that a server confirms between two checkpoints of the change feed.
const contentSequenceSlots = 1 << 16

// contentSequences has, for each key, an upper bound on the sequence at which its confirmed state last changed in more than
// its tags. Keys with the same hash share a bound, and the seed keeps other servers from having the same collisions.
type contentSequences struct {
	seed maphash.Seed
	// start is the sequence at which the tracking began.
	start Sequence
	slots [contentSequenceSlots]Sequence
}

func (c *contentSequences) getSlot(key string) *Sequence {
	return &c.slots[maphash.String(c.seed, key)%contentSequenceSlots]
}

// TrackContentSequences enables GetContentSequence for the rest of the boot. Only the change feed needs it.
func (s *Store) TrackContentSequences() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.contentSequences == nil {
		s.contentSequences = &contentSequences{seed: maphash.MakeSeed(), start: s.sequence}
	}
}

// GetContentSequence returns a sequence since which the confirmed state of key has changed at most in its tags.
// It requires TrackContentSequences.
func (s *Store) GetContentSequence(key string) Sequence {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return max(s.contentSequences.start, *s.contentSequences.getSlot(key))
}
