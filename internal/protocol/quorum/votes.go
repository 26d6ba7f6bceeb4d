package quorum

import (
	"cmp"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// Votes holds the first reply of each slot and decides which states are current: not older than
// any write that was acknowledged before the operation began.
type Votes struct {
	First [protocol.SlotCount]protocol.State
	// Replied is the set of valid entries of First. NonEmptyReplicas is its subset of voters and of
	// servers that restarted with a disk, and Voters a subset of that.
	Replied, NonEmptyReplicas, Voters protocol.SlotSet
	// HasDisagreed says that two first replies have had different states.
	HasDisagreed bool
	// Highest is the highest data timestamp in any reply, reclaimed tombstones included.
	Highest protocol.DataTimestamp
	// reclaimed holds Reply.Reclaimed of the servers without a marker, and absentReclaimed the highest.
	reclaimed       [protocol.SlotCount]protocol.DataTimestamp
	absentReclaimed protocol.DataTimestamp
	// markerWatermarks holds Reply.MarkerWatermark of those servers.
	markerWatermarks [protocol.SlotCount]protocol.DataTimestamp
}

// RecordVote keeps reply if it is the first from slot.
func (v *Votes) RecordVote(slot protocol.Slot, replicaState protocol.ReplicaState, reply *protocol.Reply) {
	v.Highest = v.Highest.Max(reply.State.ID.Version.Timestamp)
	if !mutation.IsDisabled("a timestamp exceeds the reclaimed tombstones") {
		v.Highest = v.Highest.Max(reply.Reclaimed)
	}
	if v.Replied.Contains(slot) || replicaState == protocol.ReplicaJoining {
		return
	}
	v.HasDisagreed = v.HasDisagreed || v.Replied != 0 && v.First[v.Replied.GetLowest()].ID != reply.State.ID
	v.First[slot] = reply.State
	v.Replied.Add(slot)
	CountVote(replicaState, slot, &v.Voters, &v.NonEmptyReplicas)
	if reply.State.ID.Version.IsZero() {
		v.reclaimed[slot], v.absentReclaimed = reply.Reclaimed, v.absentReclaimed.Max(reply.Reclaimed)
		v.markerWatermarks[slot] = reply.MarkerWatermark
	}
}

// GetAbsentReclaimed returns the highest Reply.Reclaimed among the servers without a marker.
func (v *Votes) GetAbsentReclaimed() protocol.DataTimestamp { return v.absentReclaimed }

// CountVote adds slot to the sets in which a server of this replica state counts.
func CountVote(s protocol.ReplicaState, slot protocol.Slot, voters, nonEmptyReplicas *protocol.SlotSet) {
	if s <= protocol.ReplicaStale {
		nonEmptyReplicas.Add(slot)
	}
	if s == protocol.ReplicaVoter {
		voters.Add(slot)
	}
}

func (v *Votes) DiscardVotes(slots protocol.SlotSet) {
	v.Replied &^= slots
	v.NonEmptyReplicas &^= slots
	v.Voters &^= slots
}

// HasCurrentQuorum reports whether the replies of these slots include every committed state.
// Voters intersect each commit quorum. When exhausted says that no more first replies can come,
// CommitQuorum non-empty replicas do too, as long as at most MaxStaleServers have lost data.
func HasCurrentQuorum(voters, nonEmptyReplicas protocol.SlotSet, exhausted bool) bool {
	return voters.Count() >= getVoteQuorum() || exhausted && nonEmptyReplicas.Count() >= protocol.CommitQuorum
}

func getVoteQuorum() int {
	if mutation.IsDisabled("a current state needs 5 votes") {
		return protocol.VoteQuorum - 1
	}
	return protocol.VoteQuorum
}

func (v *Votes) HasQuorum(exhausted bool) bool {
	return HasCurrentQuorum(v.Voters, v.NonEmptyReplicas, exhausted)
}

// findOldestCurrent returns the reply with the oldest current value of register, or nil without a quorum.
// Every state at or above it is current too.
func (v *Votes) findOldestCurrent(register protocol.Register, exhausted bool) *protocol.State {
	watermark := v.selectOldest(v.Voters, getVoteQuorum(), register)
	if !exhausted {
		return watermark
	}
	fallback := v.selectOldest(v.NonEmptyReplicas, protocol.CommitQuorum, register)
	if watermark == nil || fallback != nil && fallback.ID.CompareRegister(&watermark.ID, register) < 0 {
		return fallback
	}
	return watermark
}

// FindOldestCurrentStates returns findOldestCurrent of each register.
func (v *Votes) FindOldestCurrentStates(exhausted bool) [protocol.TimestampCount]*protocol.State {
	watermarks := [protocol.TimestampCount]*protocol.State{protocol.RegisterHeaders: v.findOldestCurrent(protocol.RegisterHeaders, exhausted)}
	for register := protocol.RegisterHeaders + 1; register < protocol.TimestampCount; register++ {
		watermarks[register] = watermarks[protocol.RegisterHeaders]
		if v.HasDisagreed {
			watermarks[register] = v.findOldestCurrent(register, exhausted)
		}
	}
	return watermarks
}

// selectOldest returns the rank-th oldest first reply among slots, or nil if there are fewer.
func (v *Votes) selectOldest(slots protocol.SlotSet, rank int, register protocol.Register) *protocol.State {
	if slots.Count() < rank {
		return nil
	}
	if !v.HasDisagreed {
		return &v.First[slots.GetLowest()]
	}
	var sorted [protocol.SlotCount]*protocol.State
	count := 0
	for slot := range slots.All() {
		state, position := &v.First[slot], count
		for ; position > 0 && sorted[position-1].ID.CompareRegister(&state.ID, register) > 0; position-- {
			sorted[position] = sorted[position-1]
		}
		sorted[position] = state
		count++
	}
	return sorted[rank-1]
}

// FindReporters returns the slots whose first reply has version.
func (v *Votes) FindReporters(version protocol.Version) (reporters protocol.SlotSet) {
	for slot := range v.Replied.All() {
		if v.First[slot].ID.Version == version {
			reporters.Add(slot)
		}
	}
	return reporters
}

// MayBeReclaimed reports whether version may have been deleted by a tombstone that is gone. That is
// so when it could stem from restored old disks alone, and a server without a marker has reclaimed
// a tombstone at least as new. Such a version is newer than every reply, yet not current.
// That goes for a tombstone too: written back, it would hide the absence that exposes a live marker
// between it and the reclaimed one.
func (v *Votes) MayBeReclaimed(version protocol.Version) bool {
	if version.IsZero() || version.Timestamp.Compare(v.absentReclaimed) > 0 || mutation.IsDisabled("old disks do not outvote a reclaimed tombstone") {
		return false
	}
	// Every slot has held a tombstone before any reclaims it. These slots have held none above version.
	var unaware, reclaiming protocol.SlotSet
	isLive := false
	for slot := range v.Replied.All() {
		isLive = isLive || v.First[slot].ID.Version == version && v.First[slot].IsLive()
		switch reported := v.First[slot].ID.Version; {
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
		unaware &= v.NonEmptyReplicas
	}
	// So many servers lack an acknowledged version only after more losses than it tolerates. More old disks than
	// MaxStaleServers give the same reports, so serving the version could undo a DELETE.
	isContradicted := isLive && (reclaiming&v.NonEmptyReplicas).Count() > protocol.MaxUnavailableSlots+protocol.ToleratedLossCount &&
		!mutation.IsDisabled("7 non-empty replicas that have reclaimed a tombstone contradict any number of old disks")
	return unaware&v.Voters == 0 && (unaware.Count() <= protocol.MaxStaleServers || isContradicted || v.countDeletionNonEmptyReplicas(version) > 0)
}

// countDeletionNonEmptyReplicas returns the number of non-empty replicas that would have a marker if version were live and current, but
// have none and have reclaimed a tombstone at least as new.
func (v *Votes) countDeletionNonEmptyReplicas(version protocol.Version) (count int) {
	for slot := range v.NonEmptyReplicas.All() {
		if v.First[slot].ID.Version.IsZero() && v.markerWatermarks[slot].Compare(version.Timestamp) >= 0 &&
			v.reclaimed[slot].Compare(version.Timestamp) >= 0 && !mutation.IsDisabled("a marker watermark contradicts any number of old disks") {
			count++
		}
	}
	return count
}

// ProvesAbsence reports whether a current version that MayBeReclaimed leaves the key absent either
// way: it is a tombstone, and no slot can bring back a marker that it covers. Servers that restart
// while they reclaim a tombstone one by one are in that state. Or VoteQuorum marker watermarks show that it was deleted. Catch-up
// removes the markers of an absent key, so fewer do not suffice: a rolled-back server that has not restarted can be wrong.
func (v *Votes) ProvesAbsence(version protocol.Version) bool {
	if v.countDeletionNonEmptyReplicas(version) >= protocol.VoteQuorum {
		return true
	}
	reporters := v.FindReporters(version)
	return v.Replied == protocol.AllSlots && reporters != 0 && !v.First[reporters.GetLowest()].IsLive()
}

// AssembleState returns the oldest current state of version, which must be at or above watermarks, the result of FindOldestCurrentStates.
// The oldest is the one most likely to be committed. If no first reply has version, the result is probed.
func (v *Votes) AssembleState(version protocol.Version, watermarks *[protocol.TimestampCount]*protocol.State, probed *protocol.State) protocol.State {
	if !v.HasDisagreed && watermarks[0].ID.Version == version {
		return *watermarks[0]
	}
	var values [protocol.TimestampCount]string
	state := protocol.State{ID: protocol.StateID{Version: version}}
	for register := range protocol.TimestampCount {
		source := watermarks[register]
		if source.ID.Version != version {
			source = cmp.Or(v.selectOldest(v.FindReporters(version), 1, register), probed)
		}
		state.Marker = source.Marker
		state.ID.Metadata[register], values[register] = source.ID.Metadata[register], source.SplitValues()[register]
	}
	state.JoinValues(&values)
	return state
}

// RecordHeaderTime keeps the next version from reporting an earlier time than a header update of
// reply's version. It only raises the next data timestamp, as a wall clock that is ahead does.
func (v *Votes) RecordHeaderTime(reply *protocol.Reply) {
	v.Highest = v.Highest.Max(reply.State.ID.GetLatestTime())
	if reply.Consensus != nil {
		// The round bounds the date of a conditional write in progress.
		v.Highest = v.Highest.Max(reply.Consensus.Promise.Round).Max(reply.Consensus.WriteWatermark)
	}
}

// ExcludesLaterTombstone reports whether no tombstone above version has reached all slots. None can then
// be reclaimed before a commit of version arrives, which would revive a deleted object. Nor can a create pass version.
func (v *Votes) ExcludesLaterTombstone(version protocol.Version, unreclaimed protocol.SlotSet) bool {
	var older protocol.SlotSet
	for slot := range v.Replied.All() {
		if reported := v.First[slot].ID.Version; reported == version || reported.Compare(version) < 0 && unreclaimed.Contains(slot) {
			older.Add(slot)
		}
	}
	return v.IncludesIntactDisk(older) || mutation.IsDisabled("completion does not outlive a tombstone")
}

// IncludesIntactDisk reports whether one of slots has replied, and has lost no data.
func (v *Votes) IncludesIntactDisk(slots protocol.SlotSet) bool {
	return slots&v.Voters != 0 || (slots&v.NonEmptyReplicas).Count() > protocol.MaxStaleServers
}

// HasNewerVersion reports whether a first reply has a marker above version.
func (v *Votes) HasNewerVersion(version protocol.Version) bool {
	for slot := range v.Replied.All() {
		if v.First[slot].ID.Version.Compare(version) > 0 {
			return true
		}
	}
	return false
}
