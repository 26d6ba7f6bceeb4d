package sim

import (
	"slices"
	"time"

	"ecstore/internal/protocol"
)

// The functions in this file keep the faults that destroy data within what the protocol promises to
// survive, so that every loss is a defect. No other fault, and no decision of the system, is limited.

// tryLoseDisk reports whether s may go back to its disk of time at, or to an empty one if at is negative.
func (c *cluster) tryLoseDisk(s *server, at time.Duration) bool {
	stale := c.findServers(func(other *server) bool { return other.hasLostData || other == s })
	var empty protocol.SlotSet
	for slot := range (protocol.AllSlots &^ c.assignment.Joining).All() {
		if holder := c.getHolder(slot); holder == s && s.isEmptyAt(slot, at) || holder != s && holder.isEmptyAt(slot, c.now) {
			empty.Add(slot)
		}
	}
	var inherited protocol.SlotSet
	for _, other := range c.findServers(func(other *server) bool { return other.hasInheritedLoss }) {
		inherited |= other.findAnsweredSlot()
	}
	for _, other := range stale {
		empty |= other.findAnsweredSlot() & c.assignment.Joining
		inherited &^= other.findAnsweredSlot()
	}
	staleCount := len(stale) + inherited.Count()
	// Catch-up is certain only while commitQuorum slots have their disks.
	mayLackQuorum := empty.Count() > protocol.SlotCount-commitQuorum
	if s.isDestroyed || staleCount > maxStaleServers || !c.config.exceedsTolerance && (mayLackQuorum || !isTolerated(s.listDiskLosses())) {
		return false
	}
	c.mayLackQuorum = c.mayLackQuorum || mayLackQuorum
	c.hasReachedStaleLimit = c.hasReachedStaleLimit || staleCount == maxStaleServers
	return true
}

// findAnsweredSlot returns the slot, if any, that relies on the acknowledgements of s.
func (s *server) findAnsweredSlot() protocol.SlotSet {
	if slot, isHolder := s.cluster.assignment.FindSlot(s.node); isHolder {
		return 1 << slot
	}
	if predecessor, isPredecessor := s.cluster.assignment.FindPredecessor(s.node); isPredecessor {
		return 1 << predecessor.Slot
	}
	return 0
}

// inheritLoss records whether the markers that s has inherited for the slot of p are from a disk that has lost data.
func (s *server) inheritLoss(p *protocol.Partition) {
	s.hasInheritedLoss = s.hasInheritedLoss || slices.ContainsFunc(s.cluster.servers, func(other *server) bool {
		predecessor, isPredecessor := p.Assignment.FindPredecessor(other.node)
		return isPredecessor && predecessor.Slot == p.Slot && (other.hasLostData || other.hasInheritedLoss)
	})
}

// updateLostData clears hasLostData once s has stored the epoch of its loss again, and has caught up or
// is no longer relied on. hasInheritedLoss does not depend on that epoch.
func (s *server) updateLostData() {
	p := s.disk.partition
	hasEpoch := p == nil || p.Assignment.Epoch >= s.lossEpoch
	if (s.hasLostData || s.hasInheritedLoss) && (s.isUp && s.isCaughtUp() || s.findAnsweredSlot() == 0) {
		s.hasLostData, s.hasInheritedLoss = s.hasLostData && !hasEpoch, false
	}
}

// isEmptyAt reports whether the disk of time at counts as empty for some key of slot.
func (s *server) isEmptyAt(slot protocol.Slot, at time.Duration) bool {
	p := s.disk.findAt(at).partition
	heldSlot := p != nil && p.IsHolder && p.Slot == slot && p.Assignment.Epoch >= s.cluster.slotEpochs[slot]
	return !heldSlot || p.ReplicaState > protocol.ReplicaStale ||
		slices.ContainsFunc(s.records, func(r *record) bool { return r.findAt(at).Abstention > protocol.ReplicaStale })
}

// loss is the destruction of some stripes of the fragments that one server has of a PUT.
type loss struct {
	put     *clientRequest
	stripes stripeSet
}

func matchAnyFragment(*protocol.Fragment) bool { return true }

// listLosses returns what destroying stripes of the matching fragments of k on s would cost.
func (s *server) listLosses(k *key, stripes stripeSet, matches func(*protocol.Fragment) bool) (losses []loss) {
	c := s.cluster
	for _, put := range k.history {
		var destroyed stripeSet
		for _, f := range s.records[k.index].Fragments {
			if (f.Version == put.version.ID || slices.Contains(put.rivalVersions, f.Version)) && matches(&f) {
				destroyed |= stripes &^ getDamage(c.payloads[f.Location.Offset])
			}
		}
		if destroyed != 0 && put.mayBecomeCurrent() {
			losses = append(losses, loss{put, destroyed})
		}
	}
	return losses
}

func (s *server) listDiskLosses() (losses []loss) {
	for _, k := range s.cluster.keys {
		losses = append(losses, s.listLosses(k, allStripes, matchAnyFragment)...)
	}
	return losses
}

// mayBecomeCurrent reports whether the version of a PUT is, or may yet be, the newest committed one.
func (r *clientRequest) mayBecomeCurrent() bool {
	// A conditional PUT that has lost one position may propose another.
	if r.isCommitSent && len(r.rivalVersions) == 0 && (r.condition == nil || r.outcome != outcomePending) {
		return r.version.Compare(r.key.committed) >= 0
	}
	return r.outcome == outcomePending || len(r.rivalVersions) > 0 && r.version.Compare(r.key.committed) >= 0
}

func (l loss) exceedsTolerance() bool {
	for stripe, count := range l.put.toleratedLosses {
		if l.stripes.contains(stripe) && count <= 0 {
			return true
		}
	}
	return false
}

func isTolerated(losses []loss) bool { return !slices.ContainsFunc(losses, loss.exceedsTolerance) }

// destroyData calls destroy, and charges losses, its cost, to the tolerated ones.
func (c *cluster) destroyData(losses []loss, destroy func()) {
	destroy()
	for _, l := range losses {
		if l.exceedsTolerance() {
			l.put.key.mayBeUnreadable, l.put.mayBeLost = true, true
		}
		for stripe := range l.put.toleratedLosses {
			if l.stripes.contains(stripe) {
				l.put.toleratedLosses[stripe]--
			}
		}
		c.raiseTolerance(l.put)
	}
}
