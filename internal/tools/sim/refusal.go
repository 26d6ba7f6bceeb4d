package sim

import (
	"errors"
	"slices"
	"time"

	"ecstore/internal/protocol"
)

// maxPromptLatency separates a server that is merely slow, which a request must put up with, from
// one that counts as unreachable.
const maxPromptLatency = 400 * time.Millisecond

// spareRequestCount is what a read has left after a vote from each slot and 10 follow-ups.
const spareRequestCount = maxReadRequests - protocol.SlotCount - dataFragmentCount

// maxRoundCount is the number of rounds of an update: votes, a write-back and its commit.
const maxRoundCount = 3

// The reasons for which a refusal is permitted.
const (
	reasonNoQuorum      = "refusal: neither 5 voters nor 10 servers with a disk are reachable"
	reasonFewServers    = "refusal: fewer than 10 servers are reachable"
	reasonUnreserved    = "refusal: an unreachable server may have a change that failed at cluster version 1 or 2"
	reasonUnrebuildable = "refusal: no current version can be rebuilt from the reachable servers"
	reasonFaultInRead   = "refusal: a server failed or the epoch changed during a read, too late for another round"
	reasonVerifyBudget  = "refusal: the current version cannot be rebuilt, and verifying an unfinished one used all requests"
	reasonSearchBudget  = "refusal: the current version cannot be rebuilt, and its search on former holders used the requests for an unfinished one"
	reasonLateRounds    = "refusal: the rounds after a pause of the proxy lasted until the deadline"
	reasonProxyPaused   = "refusal: the proxy was paused until the deadline"
)

// slotView is the true state of one reachable slot at one instant.
type slotView struct {
	*protocol.KeyState
	replicaState protocol.ReplicaState
	slot         protocol.Slot
}

// checkRefusal requires a reason for refusing r. A fault is no reason by itself: it only removes a
// server from those that count as reachable, and the request must succeed if the others suffice at
// every instant of it.
func (c *cluster) checkRefusal(r *clientRequest) {
	reachable, hasFailedMidway := c.findReachable(r)
	// A slot that refuses a write-back still votes and has fragments.
	readOnly := reachable & r.findRefusedWriteBacks()
	reachable &^= readOnly
	reason := ""
	for _, at := range c.findChangeTimes(r) {
		if r.kind.isRead() && readOnly != 0 && c.canReadConfirmed(r, c.buildViews(r, reachable|readOnly, at), c.listSources(r, reachable|readOnly, at)) {
			continue
		}
		reason = c.findReason(r, c.buildViews(r, reachable, at), c.listSources(r, reachable|readOnly, at))
		if reason != "" {
			break
		}
	}
	switch {
	case reason != "":
	case (hasFailedMidway || c.hasEpochChangedSince(r.started)) && (r.kind.isRead() || r.kind.isUpdate()) && !r.hadAnotherRound():
		reason = reasonFaultInRead
	case errors.Is(r.err, protocol.ErrDeadline) && (r.kind.isRead() || r.kind.isUpdate()) && r.driver.hasLostLatePing():
		reason = reasonFaultInRead
	case r.hasSpentBudgetOn((*call).isFirstToFormerHolder, c.countAffordableSearches(r, reachable)+1) && c.needsUnfinishedVersion(r, reachable):
		reason = reasonSearchBudget
	case r.hasSpentBudgetOn((*call).isProbe, 1) && c.needsUnfinishedVersion(r, reachable):
		reason = reasonVerifyBudget
	case errors.Is(r.err, protocol.ErrDeadline) && r.proxy.pausedUntil > r.proxy.convertUptime(r.driver.deadline)-maxPromptLatency:
		reason = reasonProxyPaused
	case errors.Is(r.err, protocol.ErrDeadline) && r.wasPausedTooLong():
		reason = reasonLateRounds
	default:
		c.fail(CheckRefusal, "%v was refused (%v) although slots %s were reachable and sufficient", r, r.err, formatSlots(reachable))
		return
	}
	c.log("%v %s", r, reason)
	c.counters.add(reason)
}

// findReachable returns the sources that ran throughout r and promptly executed all that it asked, except the write-backs of a read.
// hasFailedMidway says that a connection was lost, or a slot failed after it had answered.
func (c *cluster) findReachable(r *clientRequest) (reachable protocol.SlotSet, hasFailedMidway bool) {
	var answered, failed, disconnected protocol.SlotSet
	for _, call := range r.driver.calls {
		if call.isRerouted {
			continue
		}
		latency := c.now - call.sentAt
		if call.isResolved {
			latency = call.resolvedAt - call.sentAt
		}
		if call.isDisconnected && latency <= maxPromptLatency && !disconnected.Contains(call.slot) {
			// One lost connection does not make a server unreachable, but it does cost a request.
			disconnected.Add(call.slot)
			hasFailedMidway = true
			continue
		}
		if r.kind.isRead() && call.isRefusedCommit() && latency <= maxPromptLatency {
			hasFailedMidway = true
			continue
		}
		if latency > maxPromptLatency || call.status == protocol.StatusFailed || call.status == protocol.StatusNotHolder {
			failed.Add(call.slot)
			hasFailedMidway = hasFailedMidway || answered.Contains(call.slot) && (!call.isResolved || call.status != protocol.StatusOK)
		}
		hasFailedMidway = hasFailedMidway || answered.Contains(call.slot) && call.isCorrupt
		if call.isResolved && call.status == protocol.StatusOK {
			answered.Add(call.slot)
		}
	}
	for slot, node := range slices.Concat(r.driver.assignment.Nodes[:], r.driver.formerHolders[:]) {
		if node == 0 {
			break
		}
		s := c.getServer(node)
		switch slot := protocol.Slot(slot); {
		case s.faultAt >= r.started || s.damagedAt[r.key.index] >= max(r.started, 1):
			hasFailedMidway = hasFailedMidway || answered.Contains(slot)
		case slot >= protocol.SlotCount && !answered.Contains(slot) && slices.Contains(r.driver.assignment.Nodes[:], node):
			// The calls to its slot show whether this server is reachable.
		case s.isUp && !failed.Contains(slot) && (slot >= protocol.SlotCount || c.slotEpochs[slot] <= r.driver.assignment.Epoch):
			reachable.Add(slot)
		}
	}
	return reachable, hasFailedMidway
}

func (call *call) isRefusedCommit() bool {
	return call.request.Kind == protocol.RequestCommit && call.status == protocol.StatusFailed && !call.isDisconnected && !call.isUnsent && !call.isRerouted
}

func (r *clientRequest) findRefusedWriteBacks() (slots protocol.SlotSet) {
	for _, call := range r.driver.calls {
		if call.isRefusedCommit() {
			slots.Add(call.slot)
		}
	}
	return slots
}

// findChangeTimes returns the start of r, and each later time at which a server's state changed.
func (c *cluster) findChangeTimes(r *clientRequest) []time.Duration {
	times := []time.Duration{r.started}
	for _, s := range c.servers {
		for record := s.records[r.key.index]; record != nil && record.since > r.started; record = record.previous {
			times = append(times, record.since)
		}
		for disk := s.disk; disk.since > r.started; disk = disk.previous {
			times = append(times, disk.since)
		}
	}
	return times
}

// listSources returns the records of the reachable sources, whose fragments count with or without a vote.
func (c *cluster) listSources(r *clientRequest, reachable protocol.SlotSet, at time.Duration) (sources []*protocol.KeyState) {
	for source := range reachable.All() {
		s := c.getServer(r.driver.getSourceNode(source))
		if partition := s.disk.findAt(at).partition; partition != nil {
			// A fragment that was proved abandoned counts as dropped, until the server gets its marker. The committed version has no such proof.
			state := s.records[r.key.index].findAt(at).KeyState
			state.Fragments = slices.DeleteFunc(slices.Clone(state.Fragments), func(f protocol.Fragment) bool {
				return f.Version != state.State.ID.Version.ID && f.Version != r.key.committed.ID && partition.Unlisted.Contains(&f)
			})
			sources = append(sources, &state)
		}
	}
	return sources
}

func (c *cluster) buildViews(r *clientRequest, reachable protocol.SlotSet, at time.Duration) (views []slotView) {
	for slot := range (reachable & protocol.AllSlots).All() {
		s := c.getHolder(slot)
		partition, state := s.disk.findAt(at).partition, &s.records[r.key.index].findAt(at).KeyState
		if partition == nil || !partition.IsHolder || partition.ReplicaState == protocol.ReplicaJoining {
			continue
		}
		// Nobody can tell the assignment period of a joining slot from an earlier one without its present epoch.
		isAssignmentPeriodKnown := partition.Assignment.Epoch == c.assignment.Epoch && r.driver.assignment.Epoch+1 >= c.assignment.Epoch
		if partition.Assignment.Epoch >= c.slotEpochs[slot] && (isAssignmentPeriodKnown || !r.driver.joining.Contains(slot)) {
			views = append(views, slotView{state, max(partition.ReplicaState, state.Abstention), slot})
		}
	}
	return views
}

// findReason returns why r cannot succeed on views, or "" if it can.
func (c *cluster) findReason(r *clientRequest, views []slotView, sources []*protocol.KeyState) string {
	switch {
	case c.upgrade.awaitsRepair && !r.kind.isRead() && len(views) < protocol.SlotCount:
		return reasonUnreserved
	case len(views) < commitQuorum && (!r.kind.isRead() || !c.canReadConfirmed(r, views, sources)):
		return reasonFewServers
	case len(views) < commitQuorum:
		return ""
	case !hasVotes(views, func(*slotView) bool { return true }):
		return reasonNoQuorum
	case !r.kind.isRead() && r.isCommitFenced(views):
		return reasonFenced
	case r.kind == requestPut || r.kind == requestDelete:
		return ""
	}
	for i := range views {
		if c.canReadVersion(r, views, sources, &views[i].State) {
			return ""
		}
	}
	return reasonUnrebuildable
}

// hasVotes reports whether the views that satisfy isOlder prove that nothing newer is committed.
func hasVotes(views []slotView, isOlder func(*slotView) bool) bool {
	voterCount, diskCount := 0, 0
	for i := range views {
		if isOlder(&views[i]) && views[i].replicaState <= protocol.ReplicaStale {
			diskCount++
			if views[i].replicaState == protocol.ReplicaVoter {
				voterCount++
			}
		}
	}
	return voterCount >= voteQuorum || diskCount >= commitQuorum
}

// canReadVersion reports whether a commit quorum of views can serve the version of state.
func (c *cluster) canReadVersion(r *clientRequest, views []slotView, sources []*protocol.KeyState, state *protocol.State) bool {
	version := state.ID.Version
	if !hasVotes(views, func(v *slotView) bool { return v.State.ID.Version.Compare(version) <= 0 }) {
		return false
	}
	if isSettled(views, version) || isInvalidated(views, version) || isFenced(views, version) || r.hasSeenInvalidated(views, version) {
		return false
	}
	if !version.IsZero() && version.Compare(r.key.reclaimed) <= 0 && !hasVoterWith(views, version) {
		// The marker has outlived a tombstone. Only a tombstone that everybody has answered is harmless.
		return !state.IsLive() && len(views) == protocol.SlotCount
	}
	if !state.IsLive() || c.canRebuild(sources, version.ID) {
		return true
	}
	isConfirmed := r.known.Version.Compare(version) >= 0
	for _, v := range views {
		isConfirmed = isConfirmed || v.Confirmed.Version.Compare(version) >= 0
	}
	return !r.needsFragments(version.ID) && (isConfirmed || countHolders(views, version) >= commitQuorum)
}

func hasVoterWith(views []slotView, version protocol.Version) bool {
	return slices.ContainsFunc(views, func(v slotView) bool { return v.replicaState == protocol.ReplicaVoter && v.State.ID.Version == version })
}

// canReadConfirmed reports whether a current state can be served without a commit quorum.
func (c *cluster) canReadConfirmed(r *clientRequest, views []slotView, sources []*protocol.KeyState) bool {
	confirmed := r.known
	for _, v := range views {
		confirmed.Merge(&v.Confirmed)
	}
	for _, candidate := range views {
		state := &candidate.State
		if confirmed.Covers(&state.ID) && !isFenced(views, state.ID.Version) && hasVotes(views, func(v *slotView) bool { return state.ID.Covers(&v.State.ID) }) &&
			(!state.IsLive() || !r.needsFragments(state.ID.Version.ID) || c.canRebuild(sources, state.ID.Version.ID)) {
			return true
		}
	}
	return false
}

func (c *cluster) canRebuild(sources []*protocol.KeyState, version protocol.VersionID) bool {
	var indexes protocol.SlotSet
	for _, state := range sources {
		indexes |= c.findIntact(state, version)
	}
	return indexes.Count() >= dataFragmentCount
}

// hadAnotherRound reports whether r was left with the requests for 10 fragments, and with no unanswered
// request that it sent too late to give up on. Only the requests of a read are limited.
func (r *clientRequest) hadAnotherRound() bool {
	hadRequests := !r.kind.isRead() || r.driver.countRequests()+dataFragmentCount <= maxReadRequests
	return hadRequests && !slices.ContainsFunc(r.driver.calls, func(call *call) bool {
		return !call.isResolved && !call.isRerouted && call.sentUptime >= r.driver.deadline-timing.Deadline+replyTimeout
	})
}

// hasEpochChangedSince reports whether a slot holder has moved to a new epoch.
func (c *cluster) hasEpochChangedSince(at time.Duration) bool {
	return slices.ContainsFunc(c.servers, func(s *server) bool {
		before, after := s.disk.findAt(at-1).partition, s.disk.partition
		return before != nil && after != nil && before.Assignment.Epoch < after.Assignment.Epoch
	})
}

// wasPausedTooLong reports whether the pause of the proxy left r less time than its remaining rounds
// took: it ended within maxRoundCount such latencies of the deadline, and from then on r always awaited a prompt reply.
func (r *clientRequest) wasPausedTooLong() bool {
	deadline, awaitedUntil := r.proxy.convertUptime(r.driver.deadline), r.proxy.pausedUntil+maxResumeDelay
	for _, call := range r.driver.calls {
		// The reply timeout that the pause has postponed fires an instant after maxPromptLatency.
		if end := call.sentAt + maxPromptLatency; call.sentAt <= awaitedUntil+time.Microsecond {
			if call.isResolved {
				end = min(end, call.resolvedAt)
			}
			awaitedUntil = max(awaitedUntil, end)
		}
	}
	return deadline-r.proxy.pausedUntil < maxRoundCount*maxPromptLatency && awaitedUntil >= deadline
}

// hasSpentBudgetOn reports whether r is a read that used all its requests, and at least minCount of them match.
func (r *clientRequest) hasSpentBudgetOn(matches func(*call) bool, minCount int) bool {
	for _, call := range r.driver.calls {
		if matches(call) && !call.isUnsent {
			minCount--
		}
	}
	return r.kind.isRead() && r.driver.countRequests() >= maxReadRequests && minCount <= 0
}

func (call *call) isFirstToFormerHolder() bool {
	return call.tag == 0 && call.slot >= protocol.SlotCount
}

// countAffordableSearches returns how many former holders r can ask for an older version, and still return the one that it has
// written back. Its follow-ups then exceed 10 if former holders have fragments of that one too, because those take no write-back.
func (c *cluster) countAffordableSearches(r *clientRequest, reachable protocol.SlotSet) int {
	index := slices.IndexFunc(r.driver.calls, func(call *call) bool { return call.request.Kind == protocol.RequestCommit })
	if index < 0 {
		return spareRequestCount
	}
	version := r.driver.calls[index].request.State.ID.Version
	followUpCount := commitQuorum - countHolders(c.buildViews(r, reachable, r.started), version)
	var onSlots protocol.SlotSet
	for _, state := range c.listSources(r, reachable&protocol.AllSlots, r.started) {
		onSlots |= c.findIntact(state, version.ID)
	}
	maxIndexCount := 0
	for _, state := range c.listSources(r, reachable&^protocol.AllSlots, r.started) {
		maxIndexCount = max(maxIndexCount, (c.findIntact(state, version.ID) &^ onSlots).Count())
	}
	if missingCount := dataFragmentCount - onSlots.Count(); missingCount > 0 && maxIndexCount > 0 && r.needsFragments(version.ID) {
		followUpCount += (missingCount + maxIndexCount - 1) / maxIndexCount
	}
	return min(spareRequestCount, maxReadRequests-protocol.SlotCount-followUpCount)
}

// needsUnfinishedVersion reports whether the oldest current version could not be read. Promise 4 covers that: only
// a write-back of a still newer, unfinished version could have served r.
func (c *cluster) needsUnfinishedVersion(r *clientRequest, reachable protocol.SlotSet) bool {
	return slices.ContainsFunc(c.findChangeTimes(r), func(at time.Duration) bool {
		views, sources := c.buildViews(r, reachable, at), c.listSources(r, reachable, at)
		slices.SortFunc(views, func(a, b slotView) int { return a.State.ID.Version.Compare(b.State.ID.Version) })
		isBlocked := false
		for i := range views {
			version := views[i].State.ID.Version
			isCurrent := hasVotes(views, func(v *slotView) bool { return v.State.ID.Version.Compare(version) <= 0 })
			if c.canReadVersion(r, views, sources, &views[i].State) && (!isBlocked || countHolders(views, version) >= commitQuorum) {
				return false
			}
			isBlocked = isBlocked || isCurrent
		}
		return true
	})
}

// isProbe reports whether the call verifies for a target. A request for a vote that verifies excuses no refusal.
func (call *call) isProbe() bool {
	version := call.request.Fetch.Version
	isVote := call.tag == 0 && call.slot < protocol.SlotCount
	return call.request.Verify && !isVote && version != protocol.VersionID{} && version != call.request.Known.Version.ID
}

// countHolders counts the views that hold version or a newer one.
func countHolders(views []slotView, version protocol.Version) (count int) {
	for _, v := range views {
		if v.State.ID.Version.Compare(version) >= 0 {
			count++
		}
	}
	return count
}
