package sim

import (
	"slices"

	"ecstore/internal/protocol"
)

// landingTolerance is the number of losses that a PUT survives from its start on.
const landingTolerance = 4

// raiseTolerance promises that put survives one loss for each holder with its home fragment beyond ten. A
// holder counts once it has stored the epoch of its slot, before which it may drop what it has. A damaged
// copy elsewhere remains a loss, because a move can make it a home fragment before anybody has read it.
func (c *cluster) raiseTolerance(put *clientRequest) {
	if put.rivalVersions != nil && !put.isCommitSent {
		return // The fragments of one attempt to complete an upload promise nothing about those of another.
	}
	var homeCounts [stripeCount]int
	for _, s := range c.servers {
		for _, f := range s.records[put.key.index].Fragments {
			if f.Version != put.version.ID {
				continue
			}
			isHome := c.getHolder(f.Index) == s && s.disk.partition.Assignment.Epoch >= c.slotEpochs[f.Index]
			for stripe := range homeCounts {
				if isDamaged := getDamage(c.payloads[f.Location.Offset]).contains(stripe); isHome && !isDamaged {
					homeCounts[stripe]++
				} else if !isHome && isDamaged {
					homeCounts[stripe]--
				}
			}
		}
	}
	for stripe, count := range homeCounts {
		put.toleratedLosses[stripe] = max(put.toleratedLosses[stripe], count-dataFragmentCount)
	}
}

// checkRetirement checks the redundancy of k if s has just dropped a fragment of its committed version.
func (c *cluster) checkRetirement(s *server, k *key, retired []protocol.Fragment) {
	if slices.ContainsFunc(retired, func(f protocol.Fragment) bool { return f.Version == k.committed.ID }) {
		c.counters.add("server: dropped a spare fragment of the committed version")
		c.counters.addIf(!s.disk.partition.IsHolder, "membership: former holder dropped a key")
		c.checkRedundancy(k, "a drop by "+s.name)
	}
}

// checkRedundancy requires that the servers which the map lists can rebuild the committed version of k
// after every choice of its remaining tolerated losses.
func (c *cluster) checkRedundancy(k *key, cause string) {
	if k.committed.IsZero() {
		return
	}
	put := c.getRequest(k.committed.ID)
	c.recordSuperseded(k)
	if put.kind != requestPut || put.mayBeLost || k.superseded == k.committed {
		return
	}
	var buffer [stripeCount][maxServerCount]protocol.SlotSet
	for _, s := range c.servers {
		for stripe, indexes := range c.findChunks(&s.records[k.index].KeyState, put.version.ID) {
			if indexes != 0 && c.assignment.IsListed(s.node) {
				buffer[stripe][s.index] = indexes
			}
		}
	}
	for stripe, lossCount := range put.toleratedLosses {
		if lost, exists := findFatalLosses(buffer[stripe][:len(c.servers)], lossCount); exists {
			c.fail(CheckDurability, "after %s, stripe %d of %s v%d has tolerated_loss_count=%d and would not survive the loss of %v",
				cause, stripe, k.name, put.id, lossCount, c.findServers(func(s *server) bool { return lost.contains(&s.process) }))
		}
	}
}

// recordSuperseded sets k.superseded if a commit quorum holds newer versions of k than any coordinator knows to be committed.
func (c *cluster) recordSuperseded(k *key) {
	newerCount := 0
	for slot := range protocol.AllSlots.All() {
		if c.getHolder(slot).records[k.index].State.ID.Version.Compare(k.committed) > 0 {
			newerCount++
		}
	}
	if newerCount >= commitQuorum {
		k.superseded = k.committed
	}
}

// findFatalLosses returns at most lossCount servers without which too few indexes remain. held is
// indexed by server. A negative lossCount, which a completion can inherit from its part, counts as 0.
func findFatalLosses(held []protocol.SlotSet, lossCount int) (lost processSet, exists bool) {
	lossCount = max(lossCount, 0)
	// Each loss costs at most one of the indexes that are matched to different servers.
	var matched protocol.SlotSet
	for _, indexes := range held {
		if unmatched := indexes &^ matched; unmatched != 0 {
			matched.Add(unmatched.GetLowest())
		}
	}
	if matched.Count() >= dataFragmentCount+lossCount {
		return 0, false
	}
	return searchFatalLosses(held, lossCount, 0)
}

func searchFatalLosses(held []protocol.SlotSet, lossCount int, surviving protocol.SlotSet) (lost processSet, exists bool) {
	if surviving.Count() >= dataFragmentCount || len(held) == 0 {
		return 0, surviving.Count() < dataFragmentCount
	}
	last := len(held) - 1
	lost, exists = searchFatalLosses(held[:last], lossCount, surviving|held[last])
	if exists || lossCount == 0 || held[last]&^surviving == 0 {
		return lost, exists
	}
	lost, exists = searchFatalLosses(held[:last], lossCount-1, surviving)
	return lost | 1<<last, exists
}
