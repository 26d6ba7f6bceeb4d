package change

import (
	"time"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/protocol/read"
)

// This file has the steps of a ConditionalChange. None of them sees a newer epoch.

// clockedRead is a Read of metadata that also samples the servers' clocks.
type clockedRead struct {
	read.Read
	clock        changeClock
	reservations reservationReport
}

func newClockedRead(route quorum.Route, origin Origin, versionOnly bool) *clockedRead {
	clocked := new(clockedRead)
	clocked.clock.origin = origin
	clocked.Init(route, read.Options{VersionOnly: versionOnly, PrecedesChange: true, NeedsWallClock: true})
	return clocked
}

func (r *clockedRead) HandleReply(slot protocol.Slot, tag quorum.Tag, reply *protocol.Reply) {
	r.clock.recordClock(slot, reply)
	if slot < protocol.SlotCount {
		r.reservations.recordReply(slot, reply)
	}
	r.Read.HandleReply(slot, tag, reply)
}

// broadcast sends one request to every slot.
type broadcast struct {
	quorum.Exchange
	pending protocol.SlotSet
	// isTimedOut says that the reply timeout has fired.
	isTimedOut bool
	boots      quorum.BootTracker
}

func (b *broadcast) IsFinished() bool { return b.Done }

// sendTo sends the prepared request.
func (b *broadcast) sendTo(slots protocol.SlotSet) {
	for slot := range slots.All() {
		if b.SendRequest(slot, quorum.TagFirst) {
			b.pending.Add(slot)
			b.boots.RecordChangeRequest(slot, &b.Request)
		}
	}
}

// receiveReply is ApplyReplyEpoch that repeats a request which the server's clock has refused.
func (b *broadcast) receiveReply(slot protocol.Slot, reply *protocol.Reply) (replicaState protocol.ReplicaState, usable bool) {
	b.pending.Remove(slot)
	replicaState, usable = b.ApplyReplyEpoch(slot, reply)
	if b.ClaimResend(slot, reply) {
		b.sendTo(1 << slot)
	}
	return replicaState, usable
}

func (b *broadcast) receiveError(slot protocol.Slot) {
	b.pending.Remove(slot)
	if b.ClaimReconnect(slot) {
		b.Slow.Add(slot)
		b.sendTo(1 << slot)
	}
}

func (b *broadcast) receiveTimer(timer quorum.Timer) {
	b.Slow, b.isTimedOut = b.Slow|b.pending, b.isTimedOut || timer == quorum.TimerReplyTimeout
}

// ballotRound is a prepare or an accept. It fails with ErrContended if a later attempt may succeed.
type ballotRound struct {
	broadcast
	consensus *protocol.Consensus
	// required, if not nil, must cover the state of a server for its promise to count.
	required *protocol.StateID
	// wallNanos is the servers' time at the start of the round.
	wallNanos uint64
	// landing is the version whose fragments are the proposer's own.
	landing protocol.VersionID
	// awaitsHealthySlots delays the success until only slow slots owe a reply.
	awaitsHealthySlots bool
	// unsettledBase, if not nil, makes it wait for those too, until the reply timeout or provesUnreserved.
	unsettledBase *protocol.Version

	granted, nonEmptyReplicas, voters protocol.SlotSet
	isContended                       bool
	// highest is the highest round or watermark that a ballot has to exceed.
	highest protocol.DataTimestamp
	// states holds the state of each slot that has replied, whether or not it has granted the ballot.
	states [protocol.SlotCount]protocol.StateID

	// The remaining fields summarize the granted replies. accepted has their highest proposal, and newest covers
	// their states, their confirmed states and the bases of their proposals.
	accepted                   protocol.Consensus
	newest                     protocol.StateID
	reclaimed, createWatermark protocol.DataTimestamp
	hasMixedWatermarks         bool
	// reservedUpdates is nil unless required is set.
	reservedUpdates *ReservedUpdates
	reservations    reservationReport
	tagWatermarks   tagWatermarks
	// hasRecentBoot says that a server may have started less than a deadline before the round.
	hasRecentBoot bool
	// These date the proposal. versions is indexed by slot.
	latestTime    protocol.DataTimestamp
	versions      [protocol.SlotCount]protocol.Version
	unfinishedAge time.Duration
}

func (r *ballotRound) Start() {
	request := r.PrepareRequest(protocol.RequestBallot)
	request.Consensus, request.Fragment.Version = r.consensus, r.landing
	if r.required != nil {
		r.reservedUpdates = new(ReservedUpdates)
	}
	r.sendTo(protocol.AllSlots)
	r.advance()
}

func (r *ballotRound) HandleReply(slot protocol.Slot, _ quorum.Tag, reply *protocol.Reply) {
	if replicaState, usable := r.receiveReply(slot, reply); usable && replicaState != protocol.ReplicaJoining && reply.Consensus != nil {
		r.boots.RecordChangeReply(&r.Assignment, slot, reply)
		ballot, watermark := r.consensus.Promise, reply.CreateWatermark.Max(reply.Reclaimed)
		r.highest = r.highest.Max(watermark).Max(reply.Consensus.Promise.Round)
		if replicaState == protocol.ReplicaVoter || !mutation.IsDisabled("a proposer sees the markers of restarted servers") {
			r.states[slot] = reply.State.ID
		}
		switch {
		case reply.Consensus.Promise != ballot && !mutation.IsDisabled("outbid proposal is not chosen"),
			// The watermark stands in for the promises that the server has reclaimed.
			ballot.Round.Compare(watermark) <= 0,
			r.required != nil && !r.required.Covers(&reply.State.ID) && !mutation.IsDisabled("a guard counts only on a server without newer metadata"):
			r.isContended = true
		default:
			r.recordGrant(slot, replicaState, reply, watermark)
		}
	}
	r.advance()
}

func (r *ballotRound) recordGrant(slot protocol.Slot, replicaState protocol.ReplicaState, reply *protocol.Reply, watermark protocol.DataTimestamp) {
	r.hasMixedWatermarks = r.hasMixedWatermarks || r.granted != 0 && watermark != r.createWatermark
	r.granted.Add(slot)
	quorum.CountVote(replicaState, slot, &r.voters, &r.nonEmptyReplicas)
	r.accepted = *r.accepted.Merge(reply.Consensus)
	if r.reservedUpdates != nil {
		r.reservedUpdates[slot] = reply.Consensus.Reserved.Update
	}
	r.reservations.recordReply(slot, reply)
	r.tagWatermarks.recordReply(reply)
	r.hasRecentBoot = r.hasRecentBoot || reply.Clock.Uptime < 2*protocol.DefaultTiming.GetDeadlineWait()
	r.newest.Merge(&reply.State.ID)
	r.newest.Merge(&reply.Confirmed)
	if proposal := reply.Consensus.Proposal; proposal != nil {
		r.newest.Merge(&proposal.Base)
	}
	r.reclaimed, r.createWatermark = r.reclaimed.Max(reply.Reclaimed), r.createWatermark.Max(watermark)
	r.latestTime = r.latestTime.Max(reply.State.ID.GetLatestTime()).Max(reply.Reclaimed)
	r.versions[slot], r.unfinishedAge = reply.State.ID.Version, max(r.unfinishedAge, reply.UnfinishedAge)
}

func (r *ballotRound) HandleError(slot protocol.Slot, _ quorum.Tag) {
	r.receiveError(slot)
	r.advance()
}

func (r *ballotRound) HandleTimer(timer quorum.Timer) {
	r.receiveTimer(timer)
	r.advance()
}

func (r *ballotRound) isPrepare() bool { return r.consensus.Accepted != r.consensus.Promise }

func (r *ballotRound) hasQuorum(others protocol.SlotSet) bool {
	granted, isPrepare := r.granted|others, r.isPrepare()
	if isPrepare && mutation.IsDisabled("a prepare needs 10 promises") {
		return (r.voters | others).Count() >= protocol.VoteQuorum
	}
	return granted.Count() >= protocol.CommitQuorum && (!isPrepare || quorum.HasCurrentQuorum(r.voters|others, r.nonEmptyReplicas|others, true))
}

// repeatDoubtfulGrants asks the slots again whose servers may have lost the ballot that they have granted.
func (r *ballotRound) repeatDoubtfulGrants() {
	suspects := r.boots.FindSlotsToAskAgain(r.granted)
	r.granted &^= suspects
	r.voters &^= suspects
	r.nonEmptyReplicas &^= suspects
	r.sendTo(suspects)
}

// findAwaited returns the slots for which a round with a quorum still waits.
func (r *ballotRound) findAwaited() protocol.SlotSet {
	switch {
	case r.unsettledBase != nil && !r.isTimedOut && !r.isContended && !r.provesUnreserved(*r.unsettledBase) && !mutation.IsDisabled("a settlement waits for slow slots"):
		return r.pending
	case !r.isTimedOut && !r.isContended && r.needsAllPromises():
		return r.pending
	case r.awaitsHealthySlots && !mutation.IsDisabled("a prepare waits for all healthy slots"):
		return r.pending &^ r.Slow
	}
	return 0
}

func (r *ballotRound) advance() {
	r.repeatDoubtfulGrants()
	switch {
	case r.hasQuorum(0):
		if r.findAwaited() == 0 {
			r.Finish(nil)
		}
	case r.isContended && !r.hasQuorum(r.pending&^r.Slow):
		r.Finish(protocol.ErrContended)
	case !r.hasQuorum(r.pending):
		r.Finish(protocol.ErrNoQuorum)
	}
}

// confirmsBase reports whether the promises show what a read after them would: that base is still current. Without
// withMetadata, only its version has to be.
func (r *ballotRound) confirmsBase(base *protocol.StateID, withMetadata bool) bool {
	isCurrent := base.Covers(&r.newest) || !withMetadata && base.Version == r.newest.Version
	return isCurrent && r.voters == r.granted && !r.hasMixedWatermarks
}

// fragmentQuery applies the write-back rule to another writer's version.
type fragmentQuery struct {
	broadcast
	version, base protocol.Version
	// state has version. If it is nil, the query takes it from a reply.
	state *protocol.State
	// skipsSlowSlots fails the query once CommitQuorum slots have replied, and only slow ones have not.
	skipsSlowSlots bool

	replied, intact protocol.SlotSet
	// isOutdated says that a state above base is confirmed.
	isOutdated bool
	// unaware holds the voters without a version above base, and minUptime is the least of their uptimes.
	unaware   protocol.SlotSet
	minUptime time.Duration
}

func (s *fragmentQuery) Start() {
	request := s.PrepareRequest(protocol.RequestRead)
	request.Describe, request.Verify = true, true
	s.sendTo(protocol.AllSlots)
	s.advance()
}

func (s *fragmentQuery) HandleReply(slot protocol.Slot, _ quorum.Tag, reply *protocol.Reply) {
	if replicaState, usable := s.receiveReply(slot, reply); usable {
		s.replied.Add(slot)
		if s.state == nil && reply.State.ID.Version == s.version && reply.State.Marker != nil {
			s.state = new(reply.State)
		}
		if reply.IsVerified {
			entry := protocol.ScanEntry{State: reply.State, Held: reply.Held, Inventory: reply.Inventory}
			s.intact |= entry.FindStored(s.version.ID)
		}
		s.isOutdated = s.isOutdated || reply.Confirmed.Version.Compare(s.base) > 0
		if replicaState == protocol.ReplicaVoter && reply.State.ID.Version.Compare(s.base) <= 0 {
			if s.unaware == 0 || reply.Clock.Uptime < s.minUptime {
				s.minUptime = reply.Clock.Uptime
			}
			s.unaware.Add(slot)
		}
	}
	s.advance()
}

func (s *fragmentQuery) HandleError(slot protocol.Slot, _ quorum.Tag) {
	s.receiveError(slot)
	s.advance()
}

func (s *fragmentQuery) HandleTimer(timer quorum.Timer) {
	s.receiveTimer(timer)
	s.advance()
}

func (s *fragmentQuery) advance() {
	// The server of a confirmed version lists its fragments without verifying them.
	if !s.isOutdated && s.state != nil && (!s.state.IsLive() || s.intact.Count() >= protocol.DataFragmentCount) {
		s.Finish(nil)
	} else if s.isOutdated || s.pending == 0 || s.isTimedOut || s.skipsSlowSlots && s.replied.Count() >= protocol.CommitQuorum && s.pending&^s.Slow == 0 {
		s.Finish(protocol.ErrFewFragments)
	}
}

// provesUnpublished reports whether no server has, or has lately lost, the marker of the proposal.
func (s *fragmentQuery) provesUnpublished(minUptime time.Duration) bool {
	return s.unaware == protocol.AllSlots && s.minUptime >= minUptime && s.Assignment.Joining == 0
}

// adoptedCommit commits another writer's state. It is done only once it has confirmed that.
type adoptedCommit struct{ committer }

func (c *adoptedCommit) Start()       { c.startCommit(c.state) }
func (c *adoptedCommit) IsDone() bool { return c.confirmSent || c.finished }

func (c *adoptedCommit) HandleReply(slot protocol.Slot, tag quorum.Tag, reply *protocol.Reply) {
	c.handleCommitReply(slot, tag, reply)
}

func (c *adoptedCommit) HandleError(slot protocol.Slot, tag quorum.Tag) {
	c.handleCommitError(slot, tag)
}
func (c *adoptedCommit) HandleTimer(timer quorum.Timer) { c.handleCommitTimer(timer) }
