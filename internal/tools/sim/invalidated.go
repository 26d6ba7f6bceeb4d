package sim

import (
	"slices"
	"time"

	"ecstore/internal/protocol"
)

// checkInvalidatedVersion requires that sender, which began its work at started, does not write back a failed change over
// a later conditional one that was acknowledged by then. It may only if it can have lacked voteQuorum votes for
// the conditional one, although a write-back needs the replies of commitQuorum slots.
func (c *cluster) checkInvalidatedVersion(sender string, k *key, version protocol.Version, started time.Duration) {
	later := c.findInvalidator(k, version, started)
	if later == nil {
		return
	}
	if voters := c.findSteadyVoters(k, later.version, started); voters.Count() >= voteQuorum+protocol.SlotCount-commitQuorum {
		c.fail(CheckLinearizability, "%s writes back %v over the later, acknowledged %v, although voters %s lack it",
			sender, c.getRequest(version.ID), later, formatSlots(voters))
	}
}

// findInvalidator returns the last conditional change that was acknowledged by the time at, and sorts below the uncommitted
// version although it began after that had failed. It returns nil if there is none.
func (c *cluster) findInvalidator(k *key, version protocol.Version, at time.Duration) *clientRequest {
	if version.Compare(k.committed) <= 0 {
		return nil
	}
	for _, later := range slices.Backward(k.history) {
		if later.condition != nil && later.outcome == outcomeSuccess && later.ended < at &&
			later.version.Compare(version) < 0 && c.getRequest(version.ID).hasEndedBefore(later) {
			return later
		}
	}
	return nil
}

// findSteadyVoters returns the slots that have been voters without a marker above version ever since started.
func (c *cluster) findSteadyVoters(k *key, version protocol.Version, started time.Duration) (voters protocol.SlotSet) {
	for slot := range protocol.AllSlots.All() {
		s := c.getHolder(slot)
		before := s.disk.findAt(started)
		isSteady := before.partition.IsVoter() && s.disk.partition.IsVoter() && before.boot == s.disk.boot
		for r := s.records[k.index]; isSteady && r != nil; r = r.previous {
			isSteady = r.Abstention == protocol.ReplicaVoter && r.State.ID.Version.Compare(version) <= 0
			if r.since < started {
				break
			}
		}
		if isSteady {
			voters.Add(slot)
		}
	}
	return voters
}

// isInvalidated reports whether views prove the unconditional version uncommitted, and show an older, conditional one that
// was written later and may be acknowledged. A read must then not return version.
func isInvalidated(views []slotView, version protocol.Version) bool {
	isUncommitted := func(version protocol.Version) bool {
		return hasVotes(views, func(v *slotView) bool { return v.State.ID.Version.Compare(version) < 0 })
	}
	return version.Rank == 0 && isUncommitted(version) && slices.ContainsFunc(views, func(v slotView) bool {
		id := &v.State.ID
		isLater := isFence(id) && getWriteNanos(id) >= version.Timestamp.Nanos() ||
			hasLineage(id) && id.GetLatestTime().Nanos() > version.Timestamp.Nanos()+uint64(timing.Deadline)
		return isLater && !isUncommitted(id.Version)
	})
}

// hasSeenInvalidated is isInvalidated or isFenced for the slots that have answered r, including those that were late or have failed since.
// The reachable slots that have not answered still count against a fence, because r could have waited for them.
func (r *clientRequest) hasSeenInvalidated(reachable []slotView, version protocol.Version) bool {
	var answered protocol.SlotSet
	for _, call := range r.driver.calls {
		if call.isResolved && !call.isRerouted && call.status == protocol.StatusOK {
			answered.Add(call.slot)
		}
	}
	unanswered := slices.DeleteFunc(slices.Clone(reachable), func(v slotView) bool { return answered.Contains(v.slot) })
	return slices.ContainsFunc(r.cluster.findChangeTimes(r), func(at time.Duration) bool {
		views := r.cluster.buildViews(r, answered, at)
		return isSettled(views, version) || isInvalidated(views, version) || isFenced(append(views, unanswered...), version)
	})
}
