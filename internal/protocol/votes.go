package protocol

import (
	"cmp"

	"ecstore/internal/base/mutation"
)

// votes holds the first reply of each slot and decides which states are current: not older than
// any write that was acknowledged before the operation began.
type votes struct {
	first [SlotCount]State
	// replied is the set of valid entries of first. non-empty replicas is its subset of voters and of
	// servers that restarted with a disk, and voters a subset of that.
	replied, nonEmptyReplicas, voters SlotSet
	// hasDisagreed says that two first replies have had different states.
	hasDisagreed bool
	// highest is the highest data timestamp in any reply, reclaimed tombstones included.
	highest DataTimestamp
	// reclaimed holds Reply.Reclaimed of the servers without a marker, and absentReclaimed the highest.
	reclaimed       [SlotCount]DataTimestamp
	absentReclaimed DataTimestamp
	// markerWatermarks holds Reply.MarkerWatermark of those servers.
	markerWatermarks [SlotCount]DataTimestamp
}

// recordVote keeps reply if it is the first from slot.
func (v *votes) recordVote(slot Slot, replicaState ReplicaState, reply *Reply) {
	v.highest = v.highest.Max(reply.State.ID.Version.Timestamp)
	if !mutation.IsDisabled("a timestamp exceeds the reclaimed tombstones") {
		v.highest = v.highest.Max(reply.Reclaimed)
	}
	if v.replied.Contains(slot) || replicaState == ReplicaJoining {
		return
	}
	v.hasDisagreed = v.hasDisagreed || v.replied != 0 && v.first[v.replied.GetLowest()].ID != reply.State.ID
	v.first[slot] = reply.State
	v.replied.Add(slot)
	replicaState.countVote(slot, &v.voters, &v.nonEmptyReplicas)
	if reply.State.ID.Version.IsZero() {
		v.reclaimed[slot], v.absentReclaimed = reply.Reclaimed, v.absentReclaimed.Max(reply.Reclaimed)
		v.markerWatermarks[slot] = reply.MarkerWatermark
	}
}

// GetAbsentReclaimed returns the highest Reply.Reclaimed among the servers without a marker.
func (v *votes) GetAbsentReclaimed() DataTimestamp { return v.absentReclaimed }

// countVote adds slot to the sets in which a server of this replica state counts.
func (s ReplicaState) countVote(slot Slot, voters, nonEmptyReplicas *SlotSet) {
	if s <= ReplicaStale {
		nonEmptyReplicas.Add(slot)
	}
	if s == ReplicaVoter {
		voters.Add(slot)
	}
}

func (v *votes) discardVotes(slots SlotSet) {
	v.replied &^= slots
	v.nonEmptyReplicas &^= slots
	v.voters &^= slots
}

// HasCurrentQuorum reports whether the replies of these slots include every committed state.
// Voters intersect each commit quorum. When exhausted says that no more first replies can come,
// CommitQuorum non-empty replicas do too, as long as at most MaxStaleServers have lost data.
func HasCurrentQuorum(voters, nonEmptyReplicas SlotSet, exhausted bool) bool {
	return voters.Count() >= getVoteQuorum() || exhausted && nonEmptyReplicas.Count() >= CommitQuorum
}

func getVoteQuorum() int {
	if mutation.IsDisabled("a current state needs 5 votes") {
		return VoteQuorum - 1
	}
	return VoteQuorum
}

func (v *votes) hasQuorum(exhausted bool) bool {
	return HasCurrentQuorum(v.voters, v.nonEmptyReplicas, exhausted)
}

// findWatermark returns the reply with the oldest current value of register, or nil without a quorum.
// Every state at or above it is current too.
func (v *votes) findWatermark(register Register, exhausted bool) *State {
	watermark := v.selectOldest(v.voters, getVoteQuorum(), register)
	if !exhausted {
		return watermark
	}
	fallback := v.selectOldest(v.nonEmptyReplicas, CommitQuorum, register)
	if watermark == nil || fallback != nil && fallback.ID.compareRegister(&watermark.ID, register) < 0 {
		return fallback
	}
	return watermark
}

// findWatermarks returns findWatermark of each register.
func (v *votes) findWatermarks(exhausted bool) [TimestampCount]*State {
	watermarks := [TimestampCount]*State{RegisterHeaders: v.findWatermark(RegisterHeaders, exhausted)}
	for register := RegisterHeaders + 1; register < TimestampCount; register++ {
		watermarks[register] = watermarks[RegisterHeaders]
		if v.hasDisagreed {
			watermarks[register] = v.findWatermark(register, exhausted)
		}
	}
	return watermarks
}

// selectOldest returns the rank-th oldest first reply among slots, or nil if there are fewer.
func (v *votes) selectOldest(slots SlotSet, rank int, register Register) *State {
	if slots.Count() < rank {
		return nil
	}
	if !v.hasDisagreed {
		return &v.first[slots.GetLowest()]
	}
	var sorted [SlotCount]*State
	count := 0
	for slot := range slots.All() {
		state, position := &v.first[slot], count
		for ; position > 0 && sorted[position-1].ID.compareRegister(&state.ID, register) > 0; position-- {
			sorted[position] = sorted[position-1]
		}
		sorted[position] = state
		count++
	}
	return sorted[rank-1]
}

// findReporters returns the slots whose first reply has version.
func (v *votes) findReporters(version Version) (reporters SlotSet) {
	for slot := range v.replied.All() {
		if v.first[slot].ID.Version == version {
			reporters.Add(slot)
		}
	}
	return reporters
}

// mayBeReclaimed reports whether version may have been deleted by a tombstone that is gone. That is
// so when it could stem from restored old disks alone, and a server without a marker has reclaimed
// a tombstone at least as new. Such a version is newer than every reply, yet not current.
// That goes for a tombstone too: written back, it would hide the absence that exposes a live marker
// between it and the reclaimed one.
func (v *votes) mayBeReclaimed(version Version) bool {
	if version.IsZero() || version.Timestamp.Compare(v.absentReclaimed) > 0 || mutation.IsDisabled("old disks do not outvote a reclaimed tombstone") {
		return false
	}
	// Every slot has held a tombstone before any reclaims it. These slots have held none above version.
	var unaware, reclaiming SlotSet
	isLive := false
	for slot := range v.replied.All() {
		isLive = isLive || v.first[slot].ID.Version == version && v.first[slot].IsLive()
		switch reported := v.first[slot].ID.Version; {
		case reported.IsZero():
			if v.reclaimed[slot].Compare(version.Timestamp) < 0 && !mutation.IsDisabled("a lower reclaimed timestamp shows that no tombstone was reclaimed") {
				unaware.Add(slot)
			} else {
				reclaiming.Add(slot)
			}
		case reported == version, reported.Compare(version) < 0 && !mutation.IsDisabled("an older marker shows that no tombstone was reclaimed"):
			unaware.Add(slot)
		}
	}
	if !mutation.IsDisabled("only non-empty replicas outvote a reclaimed tombstone") {
		unaware &= v.nonEmptyReplicas
	}
	// So many servers lack an acknowledged version only after more losses than it tolerates. More old disks than
	// MaxStaleServers give the same reports, so serving the version could undo a DELETE.
	isContradicted := isLive && (reclaiming&v.nonEmptyReplicas).Count() > MaxUnavailableSlots+ToleratedLossCount &&
		!mutation.IsDisabled("7 non-empty replicas that have reclaimed a tombstone contradict any number of old disks")
	return unaware&v.voters == 0 && (unaware.Count() <= MaxStaleServers || isContradicted || v.countDeletionNonEmptyReplicas(version) > 0)
}

// countDeletionNonEmptyReplicas returns the number of non-empty replicas that would have a marker if version were live and current, but
// have none and have reclaimed a tombstone at least as new.
func (v *votes) countDeletionNonEmptyReplicas(version Version) (count int) {
	for slot := range v.nonEmptyReplicas.All() {
		if v.first[slot].ID.Version.IsZero() && v.markerWatermarks[slot].Compare(version.Timestamp) >= 0 &&
			v.reclaimed[slot].Compare(version.Timestamp) >= 0 && !mutation.IsDisabled("a marker watermark contradicts any number of old disks") {
			count++
		}
	}
	return count
}

// provesAbsence reports whether a current version that mayBeReclaimed leaves the key absent either
// way: it is a tombstone, and no slot can bring back a marker that it covers. Servers that restart
// while they reclaim a tombstone one by one are in that state. Or VoteQuorum marker watermarks show that it was deleted. Catch-up
// removes the markers of an absent key, so fewer do not suffice: a rolled-back server that has not restarted can be wrong.
func (v *votes) provesAbsence(version Version) bool {
	if v.countDeletionNonEmptyReplicas(version) >= VoteQuorum {
		return true
	}
	reporters := v.findReporters(version)
	return v.replied == AllSlots && reporters != 0 && !v.first[reporters.GetLowest()].IsLive()
}

// assembleState returns the oldest current state of version, which must be at or above the watermarks. The
// oldest is the one most likely to be committed. If no first reply has version, the result is probed.
func (v *votes) assembleState(version Version, watermarks *[TimestampCount]*State, probed *State) State {
	if !v.hasDisagreed && watermarks[0].ID.Version == version {
		return *watermarks[0]
	}
	var values [TimestampCount]string
	state := State{ID: StateID{Version: version}}
	for register := range TimestampCount {
		source := watermarks[register]
		if source.ID.Version != version {
			source = cmp.Or(v.selectOldest(v.findReporters(version), 1, register), probed)
		}
		state.Marker = source.Marker
		state.ID.Metadata[register], values[register] = source.ID.Metadata[register], source.SplitValues()[register]
	}
	state.joinValues(&values)
	return state
}
