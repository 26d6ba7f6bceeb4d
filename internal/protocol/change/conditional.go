package change

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

// This file has the proposer's side of consensus. docs/design/conditional-writes.md gives the rules.

const (
	// minBackoff bounds the wait after the first lost ballot. The bound doubles with each further one.
	minBackoff, maxBackoff = 8 * time.Millisecond, 512 * time.Millisecond
	// maxBallotDuration caps the measured duration of a lost ballot, which a step of the servers' clocks can falsify.
	maxBallotDuration = time.Second
	// A waiting proposer reads the key at doubling intervals, to find the winner while its own base is among the ancestors.
	minPollInterval, maxPollInterval = time.Millisecond, 32 * time.Millisecond
	// The round of an outbid proposer leads the servers' time by its age over roundLeadDivisor, up to maxRoundLead.
	roundLeadDivisor, maxRoundLead = 16, 250 * time.Millisecond
)

// ConditionalChange chooses the state that directly follows the current one by Paxos, and commits it as any change does.
// Each of its methods from readBase on starts a step, and names the method that continues after it.
type ConditionalChange struct {
	stepRunner
	check Condition
	// computeTags, if not nil, makes the change a tag update. Its error fails the change.
	computeTags func(current *protocol.State) (string, error)
	// resolution is set if the change has no proposal of its own.
	resolution *ResolutionOptions
	random     rand.PCG

	// base is current and committed, and verdict is what the condition says about it.
	base protocol.State
	// baseReclaimed is Read.GetAbsentReclaimed for base.
	baseReclaimed protocol.DataTimestamp
	verdict       error
	// wallNanos is the servers' time, and highest the latest timestamp or round in any reply.
	wallNanos uint64
	highest   protocol.DataTimestamp
	ballot    protocol.Ballot
	promises  *ballotRound
	// firstBallotNanos and ballotNanos are wallNanos at the first and at the latest ballot.
	firstBallotNanos, ballotNanos uint64
	// backoffEndNanos is the servers' time before which no ballot follows a lost one.
	backoffEndNanos uint64
	// ballotFollowsLanding says that the fragments had landed before the latest prepare.
	ballotFollowsLanding bool
	// own has been sent in an accept, and may still be chosen. ownBallot is that of its latest accept.
	own       *protocol.Proposal
	ownBallot protocol.Ballot
	// ownRound is that of its first accept, and decisions the latest list that was chosen since, or nil.
	ownRound  protocol.DataTimestamp
	decisions *decisionList
	// unrebuildable is the latest proposal of another writer whose query has failed.
	unrebuildable protocol.Version
	settlement    settlement
	fenceWait     fenceWait
	guardWait     guardWait
	updateWait    updateWait

	// probedBase is the base whose read has preceded the latest probe of the client, and isProbeAnswered says that its answer has arrived.
	probedBase      protocol.Version
	isProbeAnswered bool

	backoff, remainingWait, pollInterval time.Duration
}

// NewConditionalChange returns a PUT with options.Condition, or a DELETE if options.Marker is nil. options.Version
// must be random.
func NewConditionalChange(route quorum.Route, options WriteOptions) *ConditionalChange {
	c := &ConditionalChange{check: *options.Condition}
	c.random.Seed(options.Version.GetPrefix(), 0)
	c.write.Init(route, options)
	c.write.defersCommit, c.onFailure = true, c.finishFailure
	if claimed := c.check.claimed; claimed != nil {
		c.highest = protocol.NewDataTimestamp(claimed.Nanos)
	}
	return c
}

// ResolutionOptions configures NewResolution.
type ResolutionOptions struct {
	Origin Origin
	// Nonce is random.
	Nonce uint64
	// Promised is a ballot to outbid even if the first promises do not show it.
	Promised protocol.Ballot
	// Expired is a ballot that a server had accepted a deadline before the resolution began, or zero. Its proposal is
	// cancelled if it lacks fragments, and all slots are voters that have run for MinUptime.
	Expired   protocol.Ballot
	MinUptime time.Duration

	// published, if not nil, has the suffix of a version that no earlier failed change may replace after the resolution.
	published *protocol.VersionID
	// updated, unless zero, is the version that an Update is about to change.
	updated protocol.Version
}

// NewResolution returns a change that commits the pending proposal of its key. If there is none, it keeps all earlier
// proposals from being chosen. Its result is the current state.
func NewResolution(route quorum.Route, options ResolutionOptions) *ConditionalChange {
	c := newMetadataChange(route, options.Origin, options.Nonce)
	c.resolution, c.highest = &options, options.Promised.Round
	return c
}

func newMetadataChange(route quorum.Route, origin Origin, nonce uint64) *ConditionalChange {
	c := NewConditionalChange(route, WriteOptions{Origin: origin, Condition: new(Condition)})
	c.random.Seed(nonce, 0)
	return c
}

// Start implements Operation.
func (c *ConditionalChange) Start() {
	if c.write.options.attempt.isExpired() {
		c.write.end(errRestart)
	}
	c.readBase(c.evaluateBase)
	c.advance()
}

// readsMetadata reports whether the base is a state rather than a version.
func (c *ConditionalChange) readsMetadata() bool {
	return c.check.DependsOnMetadata || c.check.InheritsTags != nil || !c.writesVersion()
}

func (c *ConditionalChange) writesVersion() bool { return c.computeTags == nil && c.resolution == nil }

func (c *ConditionalChange) readBase(next func()) {
	var read *clockedRead
	c.startStep(func(route quorum.Route) quorum.Operation {
		read = newClockedRead(route, c.write.origin, !c.readsMetadata())
		read.Replaced = c.write.Replaced
		return read
	}, func(err error) {
		if err != nil {
			c.write.end(err)
			return
		}
		c.base, c.baseReclaimed = *read.Result(), read.GetAbsentReclaimed()
		c.highest = c.highest.Max(read.Highest).Max(c.base.ID.GetLatestTime())
		c.settlement.recordRead(read)
		if c.base.ID.HasLineage() && !mutation.IsDisabled("a base of format 4 shows the cluster version") {
			// The coordinator's map may still have version 3.
			c.write.origin.UsesFormat4 = true
		}
		if read.clock.hasTime() && !read.clock.needsTieBreaker() {
			c.wallNanos = read.clock.getTime()
		} else if c.wallNanos == 0 {
			c.queryTime(next)
			return
		}
		next()
	})
}

// queryTime also finds the unreserved changes, for which one reply from each slot suffices.
func (c *ConditionalChange) queryTime(next func()) {
	query := new(Delete)
	c.startStep(func(route quorum.Route) quorum.Operation {
		query.Init(route, protocol.VersionID{}, c.write.origin)
		query.isQueryOnly, query.Replaced = true, c.write.Replaced
		return query
	}, func(err error) {
		c.wallNanos = query.position.WallNanos
		if c.write.origin.MayMeetUnreserved && !mutation.IsDisabled("a conditional change fences an unreserved one") {
			c.settlement.reserved.Merge(&query.reserved.Write)
		}
		c.write.origin.MayMeetUnreserved = false
		if err != nil {
			c.write.end(err)
		} else {
			next()
		}
	})
}

func (c *ConditionalChange) evaluateBase() {
	if !c.guardWait.version.IsZero() && !mutation.IsDisabled("an update waits for the ballot of another") {
		c.probeGuard()
	} else if c.checkBase() && !c.awaitReservedVersion() {
		c.prepare()
	}
}

// checkBase sets the verdict, and reports whether a ballot is needed. Otherwise it has taken the last step.
func (c *ConditionalChange) checkBase() (needsBallot bool) {
	if c.confirmsPublication() && !c.isPublicationExposed() || c.precedesUpdate() && c.base.ID.Version != c.resolution.updated {
		c.write.state = c.base
		c.write.end(nil)
		return false
	}
	if own := c.own; own != nil && !own.IsPendingOn(&c.base) {
		switch isChosen, isKnown := c.findOwnOutcome(); {
		case c.computeTags != nil, mutation.IsDisabled("a proposer looks its proposal up among the ancestors"):
		case !isKnown && c.decisions == nil:
			return true
		case !isKnown:
			c.write.end(protocol.ErrUndecided)
			return false
		case isChosen:
			c.commitOwn()
			return false
		}
		c.own = nil
	}
	if c.computeTags != nil {
		_, c.verdict = c.computeTags(&c.base)
	} else if c.resolution == nil {
		c.verdict = c.check.Check(&c.base, c.wallNanos)
	}
	if c.verdict != nil && (c.own == nil || mutation.IsDisabled("a proposer withdraws its proposal before it fails")) {
		c.own = nil
		c.write.end(c.verdict)
		return false
	}
	return true
}

// findOwnOutcome is findOutcome that also uses the chosen decisions.
func (c *ConditionalChange) findOwnOutcome() (isChosen, isKnown bool) {
	isChosen, isKnown = findOutcome(c.own, &c.base)
	if isKnown || mutation.IsDisabled("a proposer looks its proposal up among the decisions") {
		return isChosen, isKnown
	}
	if version := c.own.State.ID.Version; c.decisions.hasVersion(version.ID) {
		return true, c.base.ID.Version.Compare(version) > 0
	}
	return false, c.decisions.coversRoundsAfter(c.ownRound.Nanos() - 1)
}

// needsDecisions reports, after checkBase, whether only a chosen list can show the outcome of the own proposal.
func (c *ConditionalChange) needsDecisions() bool { return c.own != nil && !c.own.IsPendingOn(&c.base) }

func (c *ConditionalChange) chooseBallot() protocol.Ballot {
	c.firstBallotNanos, c.ballotNanos, c.backoffEndNanos = cmp.Or(c.firstBallotNanos, c.wallNanos), c.wallNanos, 0
	return protocol.Ballot{Round: c.highest.Advance(c.wallNanos + c.getRoundLead()), Nonce: c.random.Uint64()}
}

// getRoundLead returns the nanoseconds by which the next round exceeds the servers' time. Of the proposers that prepare
// at about the same time, the oldest then wins instead of the last.
func (c *ConditionalChange) getRoundLead() uint64 {
	if c.backoff == 0 || mutation.IsDisabled("an outbid proposer gains priority with its age") {
		return 0
	}
	ageNanos := c.wallNanos - min(c.wallNanos, c.firstBallotNanos)
	return min(ageNanos/roundLeadDivisor, uint64(maxRoundLead))
}

func (c *ConditionalChange) prepare() {
	if c.write.options.Marker != nil {
		c.startLanding()
	}
	c.ballot, c.ballotFollowsLanding = c.chooseBallot(), c.write.hasLanded()
	prepare := &protocol.Consensus{Promise: c.ballot, WriteWatermark: c.settlement.writeWatermark}
	var required *protocol.StateID
	if c.guardsBase() {
		prepare.Guarded, required = c.base.ID.Version, new(c.base.ID)
	}
	c.runBallotRound(prepare, required, func(promises *ballotRound) {
		c.promises = promises
		switch unfinished, exists := promises.findUnfinished(&c.base.ID); {
		case mutation.IsDisabled("the base is read after the promises"):
			c.selectProposal()
		case exists && c.yieldsToUnfinished() && !mutation.IsDisabled("a proposer commits an unfinished version that the promises show"):
			c.commitUnfinished(unfinished, c.rereadBase)
		case promises.confirmsBase(&c.base.ID, c.readsMetadata()):
			c.selectProposal()
		default:
			c.rereadBase()
		}
	})
}

func (c *ConditionalChange) rereadBase() {
	checked := c.base.ID.Version
	c.readBase(func() {
		switch {
		case !c.checkBase():
			c.closeBallot()
		case c.base.ID.Version != checked && !c.needsDecisions():
			c.prepare()
		default:
			c.selectProposal()
		}
	})
}

// closeBallot spares repair the promises of a change that has just failed. It waits for no reply.
func (c *ConditionalChange) closeBallot() {
	if w := &c.write; w.Done && c.own == nil && c.findPending() == nil {
		w.PrepareRequest(protocol.RequestBallot).Consensus = &protocol.Consensus{Promise: c.ballot, Accepted: c.ballot, Decisions: c.buildDecisions(nil).encode()}
		for slot := range protocol.AllSlots.All() {
			w.SendRequest(slot, quorum.TagConfirm)
		}
	}
}

func (c *ConditionalChange) runBallotRound(request *protocol.Consensus, required *protocol.StateID, next func(*ballotRound)) {
	var round *ballotRound
	c.startStep(func(route quorum.Route) quorum.Operation {
		round = &ballotRound{consensus: request, required: required, wallNanos: c.wallNanos, landing: c.write.options.Version}
		round.Route, round.Replaced, round.awaitsHealthySlots = route, c.write.Replaced, round.isPrepare() && c.followsFailedChanges()
		if round.isPrepare() && c.needsSettlement() {
			round.unsettledBase = new(c.base.ID.Version)
		}
		return round
	}, func(err error) {
		c.highest = c.highest.Max(round.highest).Max(c.ballot.Round)
		switch err {
		case nil:
			next(round)
		case protocol.ErrContended:
			c.backOff()
		default:
			c.write.end(err)
		}
	})
}

// backOff lets the proposer of a higher ballot finish. It ends early once the base has changed.
func (c *ConditionalChange) backOff() {
	c.backoff = min(max(2*c.backoff, minBackoff), maxBackoff)
	c.remainingWait, c.pollInterval = time.Duration(c.random.Uint64()%uint64(c.backoff)), minPollInterval
	c.pollBase()
}

func (c *ConditionalChange) pollBase() {
	previous := c.base.ID
	c.sleep(c.pollInterval, func() {
		c.remainingWait, c.pollInterval = c.remainingWait-c.pollInterval, min(2*c.pollInterval, maxPollInterval)
		c.readBase(func() {
			ignoresMetadata := c.computeTags == nil && !c.guardsBase()
			if c.continueBackoff() && c.base.ID.Version == previous.Version && (ignoresMetadata || c.base.ID == previous) {
				c.pollBase()
			} else {
				c.evaluateBase()
			}
		})
	})
}

// continueBackoff follows each read of a backoff, and reports whether another is due. Its first call sets backoffEndNanos
// to 1 to 2 times the duration of the lost ballot from now, because the winner needs the same round trips and fsyncs.
func (c *ConditionalChange) continueBackoff() bool {
	if c.backoffEndNanos == 0 && c.ballotNanos != 0 && !mutation.IsDisabled("a backoff outlasts the lost ballot") {
		durationNanos := min(c.wallNanos-min(c.wallNanos, c.ballotNanos), uint64(maxBallotDuration))
		c.backoffEndNanos = c.wallNanos + durationNanos + c.random.Uint64()%(durationNanos+1)
	}
	// remainingWait counts the sleeps, so it bounds the wait if the servers' clocks step back.
	return c.remainingWait > 0 || c.wallNanos < c.backoffEndNanos && c.remainingWait > -2*maxBallotDuration
}

// findPending returns the highest proposal in the promises if it may have been chosen to follow the base, or else nil.
func (c *ConditionalChange) findPending() *protocol.Proposal {
	highest := c.promises.accepted.Proposal
	if highest == nil || !highest.IsPendingOn(&c.base) || highest.IsCreate && highest.State.ID.Version.Timestamp.Compare(c.promises.reclaimed) <= 0 {
		return nil
	}
	return highest
}

func (c *ConditionalChange) selectProposal() {
	switch pending := c.findPending(); {
	case pending != nil && c.own != nil && pending.State.ID == c.own.State.ID:
		c.proposeOwn()
	case pending != nil && !mutation.IsDisabled("a pending proposal is proposed again"):
		c.adoptProposal(pending)
	case c.needsDecisions() && mutation.IsDisabled("only a chosen list of decisions counts"):
		c.decisions = c.buildDecisions(nil)
		c.evaluateBase()
	case c.needsDecisions():
		c.accept(nil, c.evaluateBase)
	case c.confirmsPublication():
		c.finishConfirmation()
	case c.precedesUpdate():
		c.storeUpdateWatermark()
	case c.resolution != nil || c.verdict != nil:
		c.acceptEmpty()
	case c.hasOutdatedTags():
		c.accept(nil, func() {
			c.own = nil
			c.evaluateBase()
		})
	case c.awaitsUpdate():
		c.pollUpdate()
	default:
		if err := cmp.Or(c.checkReservedUpdate(), c.checkClaim(c.buildDecisions(nil))); err != nil {
			c.refuse(err)
		} else {
			c.settleReservations(c.proposeOwn)
		}
	}
}

// refuse ends the ballot, and fails the change with err.
func (c *ConditionalChange) refuse(err error) {
	c.verdict = err
	c.acceptEmpty()
}

// acceptEmpty outbids every proposal that may have been accepted by too few servers for a promise to show it.
func (c *ConditionalChange) acceptEmpty() {
	c.accept(nil, func() {
		c.own, c.write.state = nil, c.base
		c.write.end(c.verdict)
	})
}

func (c *ConditionalChange) accept(proposal *protocol.Proposal, next func()) {
	if proposal != nil && mutation.IsDisabled("a marker is committed only after its accept") {
		next()
		return
	}
	decisions := c.buildDecisions(proposal)
	c.runBallotRound(&protocol.Consensus{Promise: c.ballot, Accepted: c.ballot, Proposal: proposal, Decisions: decisions.encode()}, nil, func(*ballotRound) {
		c.decisions = decisions
		next()
	})
}

func (c *ConditionalChange) proposeOwn() {
	if c.own == nil {
		c.write.resetProposal()
	}
	c.awaitLanding(func() {
		if c.own == nil && c.hasMissedHeaderUpdate() {
			c.readBase(c.evaluateBase)
			return
		}
		if c.own == nil && c.write.origin.isAbandoned() {
			c.write.end(protocol.ErrAbandoned)
			return
		} else if c.own == nil && !c.pollBaseProof() {
			c.sleep(c.write.probe.pollInterval, c.proposeOwn)
			return
		}
		if c.own == nil {
			c.own, c.ownRound, c.decisions = c.buildProposal(), c.ballot.Round, nil
		}
		c.ownBallot, c.write.isProposed = c.ballot, true
		c.accept(c.own, c.commitOwn)
	})
}

func (c *ConditionalChange) commitOwn() {
	c.awaitLanding(func() {
		// Others commit a chosen proposal whether or not its client still waits.
		c.write.origin.Client, c.write.needsFence = nil, c.mustCountFences()
		c.write.startCommit(c.own.State)
	})
}

// adoptProposal finishes another proposer's change, if the write-back rule allows that.
func (c *ConditionalChange) adoptProposal(proposal *protocol.Proposal) {
	finish := func() { c.accept(proposal, func() { c.commitAdopted(proposal) }) }
	if !proposal.State.IsLive() || proposal.IsTagUpdate() || mutation.IsDisabled("an adopted proposal needs 10 intact fragments") {
		finish()
		return
	}
	c.queryFragments(fragmentQuery{version: proposal.State.ID.Version, state: &proposal.State}, func(query *fragmentQuery, err error) {
		r := c.resolution
		switch mayCancel := r != nil && r.MinUptime != 0; {
		case err == nil:
			finish()
		case query.isOutdated, !mayCancel && c.unrebuildable != query.version:
			// The writer discards its fragments once it has lost, which only another ballot shows.
			c.unrebuildable = query.version
			c.backOff()
		case !mayCancel:
			c.write.end(err)
		case c.promises.accepted.Accepted == r.Expired && query.provesUnpublished(r.MinUptime) || mutation.IsDisabled("only an expired, unpublished proposal is cancelled"):
			c.acceptEmpty()
		default:
			// Every server then has the ballot that the next resolution needs as its Expired.
			c.accept(proposal, func() { c.write.end(err) })
		}
	})
}

// queryFragments runs a copy of template.
func (c *ConditionalChange) queryFragments(template fragmentQuery, next func(*fragmentQuery, error)) {
	var query *fragmentQuery
	c.startStep(func(route quorum.Route) quorum.Operation {
		query = new(template)
		query.Route, query.Replaced, query.base = route, c.write.Replaced, c.base.ID.Version
		return query
	}, func(err error) { next(query, err) })
}

func (c *ConditionalChange) commitOther(state *protocol.State, next func(error)) {
	c.startStep(func(route quorum.Route) quorum.Operation {
		commit := new(adoptedCommit)
		commit.Route, commit.Replaced, commit.state = route, c.write.Replaced, *state
		return commit
	}, next)
}

func (c *ConditionalChange) commitAdopted(proposal *protocol.Proposal) {
	c.commitOther(&proposal.State, func(err error) {
		if err == nil && c.resolution == nil {
			c.readBase(c.evaluateBase)
			return
		}
		c.write.state = proposal.State
		c.write.end(err)
	})
}

func (c *ConditionalChange) buildProposal() *protocol.Proposal {
	base, w := &c.base, &c.write
	proposal := &protocol.Proposal{Base: base.ID, IsCreate: !base.IsLive()}
	if c.computeTags != nil {
		proposal.State = *base
		proposal.State.Values[protocol.RegisterTags], _ = c.computeTags(base) // Its error was the verdict.
		proposal.State.ID.Metadata[protocol.RegisterTags] = base.ID.Metadata[protocol.RegisterTags].Advance(0, c.random.Uint64())
		return proposal
	}
	marker := protocol.Marker{Deleted: true}
	if w.options.Marker != nil {
		marker = *w.options.Marker
		w.fillHolders(&marker)
	}
	marker.Ancestors = []uint64{base.ID.Version.ID.GetPrefix()}
	if base.Marker != nil {
		marker.Ancestors = append(marker.Ancestors, base.Marker.Ancestors[:min(len(base.Marker.Ancestors), protocol.MaxAncestors-1)]...)
	}
	// The data timestamp is that of the base, so the headers carry the time of the change.
	latest := c.promises.latestTime.Max(base.ID.GetLatestTime())
	proposal.State = protocol.State{ID: c.buildSuccessorID(), Marker: &marker, Values: w.options.Values}
	proposal.State.ID.Metadata[protocol.RegisterTags] = w.options.TagTimestamp
	proposal.State.ID.Metadata[protocol.RegisterHeaders].SetNanos(latest.Max(c.ballot.Round).Max(c.getMinWriteTime()).Nanos())
	if headers := &proposal.State.Values[protocol.RegisterHeaders]; w.options.DateHeaders != nil {
		*headers = w.options.DateHeaders(*headers, c.getModification(proposal.State.ID.Version, latest))
	}
	if c.inheritsTags() {
		inheritTags(&proposal.State, base)
	} else {
		proposal.State.ID.Metadata[protocol.RegisterHeaders].SetWriter(c.chooseSuccessorWriter())
	}
	recordStoredTime(&proposal.State, &w.origin, c.wallNanos)
	if c.check.CompleteProposal != nil {
		c.check.CompleteProposal(&proposal.State, base, c.wallNanos)
	}
	return proposal
}

// finishFailure removes the fragments of a change that has failed for good.
func (c *ConditionalChange) finishFailure(err error) error {
	if c.own != nil && !mutation.IsDisabled("the fragments of an undecided proposal stay") {
		if attempt := c.write.options.attempt; attempt != nil {
			attempt.mayTakeEffect = true
		}
		return protocol.ErrUndecided
	}
	c.write.discardFragments()
	return err
}

// findOutcome looks p, a version that is no longer pending, up in the lineage of current.
func findOutcome(p *protocol.Proposal, current *protocol.State) (isChosen, isKnown bool) {
	if current.Marker == nil {
		return false, false
	}
	id, ancestors := p.State.ID.Version.ID, current.Marker.Ancestors
	if current.ID.Version.ID == id || slices.Contains(ancestors, id.GetPrefix()) {
		return true, true
	}
	return false, slices.Contains(ancestors, p.Base.Version.ID.GetPrefix()) || p.IsCreate && slices.Contains(ancestors, 0)
}

// GetInsufficientLanding is Write.GetInsufficientLanding for a change that has no undecided proposal.
func (c *ConditionalChange) GetInsufficientLanding() quorum.Placements {
	if c.own != nil {
		return quorum.Placements{}
	}
	return c.write.GetInsufficientLanding()
}
