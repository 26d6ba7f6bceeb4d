package sim

import (
	"slices"
	"time"

	"ecstore/internal/protocol"
)

// The functions in this file keep destructive faults within what the protocol promises to survive,
// so that every loss of data is a defect.

// tryLoseDisk reports whether s may go back to its disk of time at, or to an empty one if at is
// negative, and if so accounts for the loss.
func (c *cluster) tryLoseDisk(s *server, at time.Duration) bool {
	staleCount, emptyCount := 0, 0
	for slot := range protocol.AllSlots.All() {
		holder, diskTime := c.getHolder(slot), c.now
		if holder == s {
			diskTime = at
		}
		isEmpty := c.assignment.Joining.Contains(slot) || holder.isEmptyAt(slot, diskTime)
		if isEmpty {
			emptyCount++
		}
		if isEmpty || holder.hasLostData || holder == s {
			staleCount++
		}
	}
	// Catch-up is certain only while commitQuorum servers count as having a disk.
	mayLackQuorum := emptyCount > protocol.SlotCount-commitQuorum
	if slot, isHolder := c.assignment.FindSlot(s.node); isHolder && !s.heldSlotAt(slot, at) {
		at = -1 // The server drops what it has from before its assignment period, unless it learns the map first.
	}
	if staleCount > maxStaleServers || mayLackQuorum && !c.config.exceedsTolerance ||
		!c.tryLoseFragments(s, func(k *key) *protocol.KeyState { return &s.records[k.index].findAt(at).KeyState }) {
		return false
	}
	c.mayLackQuorum = c.mayLackQuorum || mayLackQuorum
	c.hasReachedStaleLimit = c.hasReachedStaleLimit || staleCount == maxStaleServers
	return true
}

// heldSlotAt reports whether the disk of time at is from the server's present assignment period of slot.
func (s *server) heldSlotAt(slot protocol.Slot, at time.Duration) bool {
	p := s.disk.findAt(at).partition
	return p != nil && p.IsHolder && p.Slot == slot && p.Assignment.Epoch >= s.cluster.slotEpochs[slot]
}

// isEmptyAt reports whether the disk of time at counts as empty for some key of slot.
func (s *server) isEmptyAt(slot protocol.Slot, at time.Duration) bool {
	return !s.heldSlotAt(slot, at) || s.disk.findAt(at).partition.ReplicaState > protocol.ReplicaStale ||
		slices.ContainsFunc(s.records, func(r *record) bool { return r.findAt(at).Abstention > protocol.ReplicaStale })
}

// tryLoseFragments reports whether s may be left with getRemaining of each key, and if so accounts
// for the loss. Each version that is or may yet become the current one must stay rebuildable,
// unless the run exceeds the tolerance on purpose.
func (c *cluster) tryLoseFragments(s *server, getRemaining func(*key) *protocol.KeyState) bool {
	var affected []*clientRequest
	for _, k := range c.keys {
		for _, put := range k.history {
			isLanding := !put.isCommitSent && put.outcome == outcomePending
			if put.kind != requestPut || !isLanding && (!put.isCommitSent || put.version.Compare(k.committed) < 0) {
				continue
			}
			// Fragments may still be on their way, so s need not hold one yet.
			affected = append(affected, put)
			if isLanding && put.lossCount < 2 || c.countDependable(k, put.version.ID, s, getRemaining(k)) >= dataFragmentCount {
				continue
			}
			if !isLanding && c.findStored(k, put.version.ID) == 0 {
				continue // The version was abandoned and collected.
			}
			if !c.config.exceedsTolerance {
				return false
			}
			k.mayBeUnreadable, put.mayBeLost = true, true
		}
	}
	for _, put := range affected {
		put.lossCount++
	}
	return true
}

// countDependable counts the intact indexes of version if changed held remaining instead. A slot
// that has lost its home fragment counts as a loss even if a handoff fragment has the same index,
// because that one is dropped once every slot has reported its own.
func (c *cluster) countDependable(k *key, version protocol.VersionID, changed *server, remaining *protocol.KeyState) int {
	var indexes, lostHomes protocol.SlotSet
	for slot := range protocol.AllSlots.All() {
		s := c.getHolder(slot)
		intact := c.findIntact(&s.records[k.index].KeyState, version)
		if s == changed {
			intact &= c.findIntact(remaining, version)
		}
		hadHome := s.records[k.index].findLatest(func(r *record) bool { return r.GetHeld(version).Contains(slot) }) != nil
		if indexes |= intact; !intact.Contains(slot) && (hadHome || c.assignment.Joining.Contains(slot)) {
			lostHomes.Add(slot)
		}
	}
	return min(indexes.Count(), protocol.SlotCount-lostHomes.Count())
}
