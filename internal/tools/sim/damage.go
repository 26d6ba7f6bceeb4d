package sim

import (
	"slices"
	"time"

	"ecstore/internal/protocol"
)

// corruptServers damages fragments of one key on a few servers. In a large object each gets its own stripes.
func (c *cluster) corruptServers() (end func()) {
	k, sparesCommitted := drawOne(c.random, c.keys...), c.drawChance(0.3)
	matches := func(f *protocol.Fragment) bool { return !sparesCommitted || f.Version != k.committed.ID }
	servers := c.drawGroup()
	if c.config.streamsFragments && c.drawChance(0.5) {
		servers = c.drawServers(5 + c.random.IntN(8))
	}
	for _, s := range servers {
		stripes := allStripes
		if c.config.streamsFragments && c.drawChance(0.8) {
			stripes = 1 << c.random.IntN(stripeCount)
		}
		if c.config.exceedsTolerance || isTolerated(s.listLosses(k, stripes, matches)) {
			s.corruptStripes(k, stripes, matches)
		}
	}
	return nil
}

func (s *server) corruptStripes(k *key, stripes stripeSet, matches func(*protocol.Fragment) bool) {
	c := s.cluster
	c.log("%v has corrupt fragments of %s: stripes=%03b", s, k.name, stripes)
	c.destroyData(s.listLosses(k, stripes, matches), func() {
		for _, f := range s.records[k.index].Fragments {
			if offset := f.Location.Offset; matches(&f) {
				for stripe := range stripeCount {
					if (stripes &^ getDamage(c.payloads[offset])).contains(stripe) {
						c.corruptedAt[chunkID{offset, stripe}] = c.now
					}
				}
				c.payloads[offset] = addDamage(c.payloads[offset], stripes)
			}
		}
	})
	s.damagedAt[k.index] = c.now
	if s.isUp && !c.isScrubDisabled {
		s.startScrub()
	}
}

// setReadErrors makes every read of a fragment fail, or succeed again. The bytes stay intact.
func (s *server) setReadErrors(isOn bool) {
	s.hasReadErrors, s.faultAt = isOn, s.cluster.now
	if isOn && s.isUp {
		s.startScrub()
	}
}

func (s *server) failsVerification(f *protocol.Fragment) bool {
	return s.hasReadErrors || isCorrupt(s.cluster.payloads[f.Location.Offset])
}

// startScrub reads all fragments of the server after a while.
func (s *server) startScrub() {
	c := s.cluster
	s.startTimer(c.drawScale(100*time.Millisecond, 16*time.Second), func() {
		for _, k := range c.keys {
			for _, f := range s.records[k.index].Fragments {
				if s.failsVerification(&f) {
					s.markDamaged(k, f)
				}
			}
		}
	})
}

// markDamaged is what a server does about every fragment that it has failed to read.
func (s *server) markDamaged(k *key, f protocol.Fragment) {
	if f.IsDamaged {
		return
	}
	s.appendToLog(logEntry{apply: func() {
		s.cluster.counters.add("server: marked a fragment as damaged")
		s.applyMutation(k, &protocol.Mutation{Kind: protocol.MutationMarkDamaged, Fragment: f})
		s.damagedAt[k.index] = s.cluster.now
		// A link that renews the landing in between cancels the mark, until the next scrub.
		if slices.ContainsFunc(s.records[k.index].Fragments, func(other protocol.Fragment) bool { return other.Location == f.Location && !other.IsDamaged }) {
			s.startScrub()
		}
	}})
}
