package sim

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"ecstore/internal/protocol"
)

// The numbers of the promises. They repeat those of package protocol on purpose.
const (
	dataFragmentCount = 10
	commitQuorum      = 10
	voteQuorum        = 5
	maxReadRequests   = 28
	maxStaleServers   = 5
	// replyTimeout is two seconds, less the rounding of a drifting clock.
	replyTimeout = 2*time.Second - time.Microsecond
	// recentWriteAge is one second on the slowest clock.
	recentWriteAge = 1010 * time.Millisecond
)

// Check names a property that every run must have.
type Check string

// The checks.
const (
	CheckLinearizability Check = "linearizability"
	CheckVotes           Check = "votes"
	CheckBytes           Check = "bytes"
	CheckBudget          Check = "budget"
	CheckDurability      Check = "durability"
	CheckRefusal         Check = "refusal"
	CheckProgress        Check = "progress"
	CheckConvergence     Check = "convergence"
	CheckFormat          Check = "format"
	CheckPanic           Check = "panic"
)

// Violation is a failed Check.
type Violation struct {
	Check Check
	// At is the virtual time.
	At     time.Duration
	Detail string
}

func (v *Violation) Error() string {
	return fmt.Sprintf("%s check failed at %v: %s", v.Check, v.At, v.Detail)
}

// recordCommitted notes that a coordinator acts on version as committed. Other checks rely on that, so
// it requires that 10 servers have held the version or a newer one.
func (c *cluster) recordCommitted(k *key, version protocol.Version) {
	c.checkFence(k, version)
	if version.Compare(k.committed) <= 0 {
		return
	}
	if count := c.countPastHolders(k, version); count < commitQuorum {
		c.fail(CheckVotes, "%s v%d is taken as committed with holder_count=%d", k.name, getRequestID(version.ID), count)
	}
	if later := c.findInvalidator(k, version, c.now); later != nil && later.version == k.committed {
		c.counters.add("conditional: replaced by a change that had failed long before")
	}
	k.committed = version
	c.upload.checkCommitted(version)
	c.checkRedundancy(k, "the commit")
}

func (c *cluster) countPastHolders(k *key, version protocol.Version) (count int) {
	for _, s := range c.servers {
		if s.records[k.index].findLatest(func(r *record) bool { return r.State.ID.Version.Compare(version) >= 0 }) != nil {
			count++
		}
	}
	return count
}

// checkBudget counts the requests of a read, and the rare branches that they show.
func (r *clientRequest) checkBudget(spare protocol.SlotSet) {
	var requestCounts [protocol.MaxSourceCount]int
	c := r.cluster
	for _, call := range r.driver.calls {
		if !call.isUnsent {
			requestCounts[call.slot]++
		}
	}
	// A download asks each spare slot once more, and twice if the read has not asked it.
	totalCount := r.driver.countRequests()
	for slot := range spare.All() {
		totalCount += max(1, 2-requestCounts[slot])
	}
	if totalCount > maxReadRequests {
		c.fail(CheckBudget, "%v: request_count=%d, by slot %v, and spare slots %s", r, r.driver.countRequests(), requestCounts, formatSlots(spare))
	}
	c.counters.addIf(slices.Max(requestCounts[:]) > 1, "read: sent follow-up requests")
	c.counters.addIf(slices.Max(requestCounts[:]) > 2 && r.err == nil, "read: succeeded with a third request to a slot")
	c.counters.addIf(r.isCommitSent, "read: wrote a state back")
	c.counters.addIf(r.driver.countRequests() == maxReadRequests, "read: used all 28 requests")
}

// checkTransfers requires that no server sends a read the same fragment twice.
func (r *clientRequest) checkTransfers(slot protocol.Slot, reply *protocol.Reply) {
	for _, fragment := range reply.Fragments {
		t := transfer{getRequestID(reply.FragmentVersion), slot, fragment.Index}
		if slices.Contains(r.transfers, t) {
			r.cluster.fail(CheckBudget, "%v: slot %d sent index=%d of v%d twice", r, slot, t.index, t.data)
		}
		r.transfers = append(r.transfers, t)
	}
}

// checkReadResult records what a read of a live state observed, and requires the marker and the
// bytes of exactly that version.
func (r *clientRequest) checkReadResult(state *protocol.State) {
	c, version := r.cluster, state.ID.Version.ID
	r.observedData = getRequestID(version)
	values := state.SplitValues()
	if values[protocol.RegisterChecksum] == "" {
		values[protocol.RegisterChecksum] = strconv.Itoa(r.getObservedContent()) // A PUT writes the empty checksum register.
	}
	for register, value := range values[:valueRegisterCount] {
		var err error
		if r.observedValues[register], err = strconv.Atoi(value); err != nil {
			c.fail(CheckBytes, "%v: register %d has value=%q, which nobody wrote", r, register, value)
		}
	}
	if state.Marker.Size != int64(r.observedData) {
		c.fail(CheckBytes, "%v: v%d has the marker of v%d", r, r.observedData, state.Marker.Size)
	}
	if indexes := r.received[version]; r.needsFragments(version) && indexes.Count() < dataFragmentCount {
		c.fail(CheckBytes, "%v: returned v%d with indexes=%s", r, r.observedData, formatSlots(indexes))
	}
	c.counters.addIf(r.kind == requestGet && !r.needsFragments(version), "read: returned cached bytes")
	c.counters.addIf(len(r.received) > 1, "read: received fragments of several versions")
}

// checkLanding requires that an acknowledged PUT survives the loss of any landingTolerance servers.
func (r *clientRequest) checkLanding() {
	hasHandoff := false
	for slot, landed := range r.acknowledgedLands {
		hasHandoff = hasHandoff || landed&^(1<<slot) != 0
	}
	if lost, exists := findFatalLosses(r.acknowledgedLands[:], landingTolerance); exists {
		r.cluster.fail(CheckDurability, "%v: the loss of slots=%s leaves too few indexes", r, formatSlots(protocol.SlotSet(lost)))
	}
	r.cluster.counters.addIf(hasHandoff, "write: handed off a fragment")
}

// checkWriteBack requires that sender, which began its work at started, spreads the marker of another's
// uncommitted version only if 10 of its fragments were intact since then. Only while
// the write was still landing just before may it count, as the writer does, a fragment that was lost
// unnoticed.
func (c *cluster) checkWriteBack(sender string, k *key, state *protocol.State, started time.Duration) {
	version := state.ID.Version
	c.checkInvalidatedVersion(sender, k, version, started)
	if !state.IsLive() || version.Compare(k.committed) <= 0 {
		return
	}
	isRecent := c.getRequest(version.ID).landedAt >= started-recentWriteAge
	var chunks chunkSet
	for _, s := range c.servers {
		for r, isOutdated := s.records[k.index], false; r != nil; r, isOutdated = r.previous, isOutdated || r.since < started {
			for _, f := range r.Fragments {
				if f.Version != version.ID {
					continue
				}
				for stripe := range chunks {
					corruptedAt, isCorrupted := c.corruptedAt[chunkID{f.Location.Offset, stripe}]
					isIntact := !isOutdated && (!isCorrupted || corruptedAt >= started)
					if isIntact || isRecent && (!isOutdated || f.Landed.Boot == s.disk.findAt(started).boot) {
						chunks[stripe].Add(f.Index)
					}
				}
			}
		}
	}
	holderCount := c.countPastHolders(k, version)
	if holderCount >= commitQuorum {
		return
	}
	c.counters.addIf(!isRecent, "write-back: spread a verified unfinished version")
	for _, indexes := range chunks {
		if indexes.Count() < dataFragmentCount {
			c.fail(CheckDurability, "%s spreads the marker of %s v%d, which has holder_count=%d and intact indexes=%s",
				sender, k.name, getRequestID(version.ID), holderCount, formatSlots(indexes))
		}
	}
}

// checkMarkerWatermarks requires that no marker watermark of a non-empty replica denies the newest committed version, if that is live.
func (c *cluster) checkMarkerWatermarks(k *key) {
	var denying protocol.SlotSet
	isLive := false
	for slot := range protocol.AllSlots.All() {
		s := c.getHolder(slot)
		state, partition := s.records[k.index], s.disk.partition
		isLive = isLive || state.State.ID.Version == k.committed && state.State.IsLive()
		if partition != nil && max(partition.ReplicaState, state.Abstention) <= protocol.ReplicaStale && state.State.Marker == nil &&
			partition.MarkerWatermark.Compare(k.committed.Timestamp) >= 0 {
			denying.Add(slot)
		}
	}
	if isLive && denying != 0 {
		c.fail(CheckVotes, "non-empty replicas %s have no marker of key %s, whose live version v%d is not above their marker watermarks",
			formatSlots(denying), k.name, getRequestID(k.committed.ID))
	}
}

// checkVoters requires that no quorum of voters could vote for a state older than one that a client
// has been given. That fails long before any read happens to ask exactly those voters.
func (c *cluster) checkVoters(k *key) {
	for register := range protocol.TimestampCount {
		returned := protocol.StateID{Version: k.returned.Version}
		returned.Metadata[register] = k.returned.Metadata[register]
		var outdated protocol.SlotSet
		for slot := range protocol.AllSlots.All() {
			s := c.getHolder(slot)
			state, partition := s.records[k.index], s.disk.partition
			isVoter := s.isUp && partition.IsVoter() && partition.Assignment.Epoch >= c.slotEpochs[slot] && state.Abstention == protocol.ReplicaVoter
			isReclaimed := state.State.Marker == nil && k.reclaimed.Compare(returned.Version) >= 0
			if isVoter && !isReclaimed && !state.State.ID.Covers(&returned) {
				outdated.Add(slot)
			}
		}
		if outdated.Count() >= voteQuorum {
			c.fail(CheckVotes, "voters %s lack %s of key %s, which a client was given", formatSlots(outdated), formatStateID(&returned), k.name)
		}
	}
}
