package change

import (
	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/protocol/read"
)

// UpdateOptions configures an Update.
type UpdateOptions struct {
	Origin   Origin
	Register protocol.Register
	// Value is the new value, unless ComputeValue is set.
	Value string
	// ComputeValue derives the new value from the current version, without the checksum register. Its error fails the Update.
	ComputeValue func(current *protocol.State) (string, error)
	// Known has the meaning that it has in Options.
	Known protocol.State
	// Writer is random and unique per update.
	Writer uint64
	// TagBound is exceeded by the new timestamp of RegisterTags.
	TagBound protocol.MetadataTimestamp
	// OnReserve, if not nil, gets the state that the Update is about to reserve, before its client is checked. It must not block.
	OnReserve func(protocol.State)

	// isQueryOnly ends the Update once it has chosen its state, which it neither reserves nor commits.
	isQueryOnly bool
	// tags, if not nil, replaces RegisterTags in the commit that replaces RegisterHeaders.
	tags *string
	// checksumRegister, if not empty, replaces RegisterChecksum in that commit.
	checksumRegister string
	// restartsAge advances RegisterStoredTime in that commit.
	restartsAge bool
	// chooseTimestamp, if not nil, derives the new timestamp of Register from the present one instead
	// of from the time. Its error fails the Update.
	chooseTimestamp func(present protocol.MetadataTimestamp) (protocol.MetadataTimestamp, error)
	// acceptsHidden lets the Update change a hidden marker, which otherwise counts as absent.
	acceptsHidden bool
	// resolvedVersion is the version whose guard was resolved after an earlier reservation of the request, or zero.
	resolvedVersion protocol.Version
	// rereadCount counts the earlier Updates of the request that have failed with ErrReplaced. displacingVersion is the highest
	// version of which the last of them has seen an update reserved.
	rereadCount       int
	displacingVersion protocol.Version
	// hasSettled says that an earlier Update of the request has failed with ErrFollowsUnfinished.
	hasSettled bool
}

// Update replaces metadata of the current version. It moves no fragment bytes.
type Update struct {
	querier
	read    read.Read
	options UpdateOptions
	// reservations holds the Reservation.Update of the replies that precede the reservation of this Update.
	reservations updateReservations
	unfinished   unfinishedChanges
	// isOverlapped is set if a reply to the commit showed a newer or an unfinished version.
	isOverlapped bool
	// isGuarded is set if one showed that a conditional change may depend on the metadata of the version.
	isGuarded bool
	// closed holds the slots that have had the version, and closedBallot without a proposal or a later promise, at the commit.
	closed       protocol.SlotSet
	closedBallot protocol.Ballot
	// closedHolders is closed&holders when the Update ended. Later replies change holders while the caller reads Err.
	closedHolders protocol.SlotSet
	// promise is the highest in the replies to the commit.
	promise protocol.Ballot
	// isProbe makes the Update only commit state, which is already committed.
	isProbe bool
	// proposedVersion is the one for which the holders of the proposal have reserved it.
	proposedVersion protocol.Version
	// awaitsProposal says that the Read has ended, and that the Update waits for further holders.
	awaitsProposal bool
}

func (u *Update) recordClosedBallot(slot protocol.Slot, reply *protocol.Reply) {
	u.closed.Remove(slot)
	c := reply.Consensus
	if c != nil && c.Promise.Compare(u.promise) > 0 {
		u.promise = c.Promise
	}
	if c == nil || c.IsOpen() || c.Accepted == (protocol.Ballot{}) || reply.State.ID.Version != u.state.ID.Version {
		return
	}
	if c.Accepted.Compare(u.closedBallot) > 0 {
		u.closed, u.closedBallot = 0, c.Accepted
	}
	if c.Accepted == u.closedBallot {
		u.closed.Add(slot)
	}
}

// isGuardResolved reports whether the replies show what resolveGuard would establish: the empty proposal is chosen above
// every earlier ballot, and every later prepare meets the update.
func (u *Update) isGuardResolved() bool {
	if mutation.IsDisabled("10 servers must show the end of a guarding ballot") {
		return u.closed != 0
	}
	return u.closedHolders.Count() >= protocol.CommitQuorum && !mutation.IsDisabled("a finished ballot ends a guard")
}

// Err implements Operation. An error for which NeedsContinuation is true must be passed to ContinueUpdate.
func (u *Update) Err() error {
	if u.Failure == nil && u.isGuarded && !u.isGuardResolved() && !mutation.IsDisabled("an update resolves a guard before it succeeds") {
		return protocol.ErrGuarded
	}
	return u.Failure
}

// Init prepares u, which may have been used before, for Start.
func (u *Update) Init(route quorum.Route, options UpdateOptions) {
	u.querier, u.options, u.isOverlapped, u.isGuarded = querier{}, options, false, false
	u.closed, u.closedHolders, u.closedBallot = 0, 0, protocol.Ballot{}
	u.Route, u.origin, u.proposedVersion, u.awaitsProposal = route, options.Origin, protocol.Version{}, false
	u.reservations, u.unfinished = u.reservations[:0], u.unfinished[:0]
	u.recordOutage(&route)
	readOptions := read.Options{Known: options.Known, VersionOnly: true, PrecedesChange: true, NeedsWallClock: true}
	if options.mayProposeTags() && !u.hasOutage {
		u.proposal.nanos = u.origin.getProposedNanos()
	}
	if u.proposal.nanos != 0 {
		readOptions.ProposalObserver = u
		readOptions.ProposedNanos, readOptions.ProposedWriter = u.getProposedTags().Parts()
	}
	u.read.Init(route, readOptions)
}

// Start implements Operation.
func (u *Update) Start() {
	if u.isProbe {
		u.startCommit(u.state)
		return
	}
	u.read.Start()
	if u.proposal.nanos != 0 && !u.read.Done {
		u.sendProposals()
	}
	u.advanceResolve()
}

// HandleReply implements Operation.
func (u *Update) HandleReply(slot protocol.Slot, tag quorum.Tag, reply *protocol.Reply) {
	if !u.committing {
		u.recordReservations(slot, reply)
		u.unfinished.recordReply(slot, reply)
	}
	if u.proposal.nanos != 0 && !u.committing {
		u.observeProposalReply(slot, tag, reply)
	}
	switch {
	case u.finished:
	case u.reservation != nil && tag == tagReserve && reply.Status == protocol.StatusOK && u.meetsOpenGuard(reply):
		u.end(protocol.ErrGuarded)
	case u.committing:
		wasDone := u.Done
		u.observeCommitReply(slot, tag, reply)
		u.handleCommitReply(slot, tag, reply)
		if !wasDone {
			u.closedHolders = u.closed & u.holders
		}
	case tag == tagQuery:
		u.ApplyReplyEpoch(slot, reply)
		u.finishQuery(slot, reply)
		u.advanceQuery()
	case u.awaitsProposal:
		u.recordClock(slot, reply)
		u.advanceResolve()
	case tag == tagProposal:
		u.recordClock(slot, reply)
	case !u.read.Done:
		u.recordClock(slot, reply)
		u.read.HandleReply(slot, tag, reply)
		u.advanceResolve()
	}
}

// HandleError implements Operation.
func (u *Update) HandleError(slot protocol.Slot, tag quorum.Tag) {
	u.proposal.pending.Remove(slot)
	switch {
	case u.committing:
		u.handleCommitError(slot, tag)
	case tag == tagQuery:
		u.handleQueryError(slot)
		u.advanceQuery()
	case u.awaitsProposal:
		u.advanceResolve()
	case tag == tagProposal:
	case !u.read.Done:
		u.read.HandleError(slot, tag)
		u.advanceResolve()
	}
}

// HandleTimer implements Operation.
func (u *Update) HandleTimer(timer quorum.Timer) {
	switch {
	case u.committing || timer == quorum.TimerDeadline:
		u.handleCommitTimer(timer)
	case u.awaitsProposal:
		u.proposal.pending = 0
		u.advanceResolve()
	case !u.read.Done:
		u.read.HandleTimer(timer)
		u.advanceResolve()
	}
}

// advanceResolve continues once the read has found a committed version, which the write-back rule
// always allows to be sent again. If the clocks in its replies disagree, or in an outage, it asks the other slots.
func (u *Update) advanceResolve() {
	switch {
	case !u.read.Done:
	case u.read.Err() != nil:
		u.end(u.read.Err())
	case !u.read.Result().IsLive(), u.read.Result().IsHidden() && !u.options.acceptsHidden:
		u.end(protocol.ErrNotFound)
	case u.proposal.awaitsReplies(u.read.Slow):
		u.awaitsProposal = true
	default:
		u.awaitsProposal, u.proposal.pending = false, 0
		u.Route, u.Replaced, u.answered = u.read.Route, u.read.Replaced, u.read.Replied
		if !u.hasTime() {
			u.sendQueries(protocol.AllSlots &^ (u.sampled & u.answered))
		} else if !u.mayStartCommit() {
			u.sendQueries(protocol.AllSlots &^ u.answered)
		}
		u.advanceQuery()
	}
}

func (u *Update) advanceQuery() {
	if !u.hasTime() || !u.mayStartCommit() {
		if u.queryPending == 0 {
			u.end(protocol.ErrNoQuorum)
		}
		return
	}
	u.origin.recordServerTime(u.getTime())
	if u.needsReread() {
		u.end(protocol.ErrReplaced)
		return
	}
	if u.followsUnfinished() {
		u.end(ErrFollowsUnfinished)
		return
	}
	state, err := u.buildState()
	if err != nil || u.options.isQueryOnly {
		u.state = state
		u.end(err)
		return
	}
	if state.ID.AllowsDeltaCommit() {
		// The version is committed, so a healthy slot rarely lacks it and needs a second commit.
		u.deltaSlots = protocol.AllSlots &^ u.Slow &^ u.NonVoters
	}
	if u.options.OnReserve != nil {
		u.options.OnReserve(state)
	}
	u.startReservation(state, protocol.Reservation{Update: state.ID})
}

func (u *Update) chooseTimestamp(id *protocol.StateID, register protocol.Register) protocol.MetadataTimestamp {
	if register == protocol.RegisterTags {
		return u.chooseTagTimestamp(id)
	}
	return u.chooseMetadataTimestamp(id, register, u.options.Writer)
}

func (u *Update) buildState() (state protocol.State, err error) {
	state = *u.read.Result()
	// Every acknowledged update of this version is among the votes, so the merge is above them all.
	for slot := range u.read.FindReporters(state.ID.Version).All() {
		state.Merge(&u.read.First[slot])
	}
	options, timestamps := &u.options, &state.ID.Metadata
	value, timestamp := options.Value, u.chooseTimestamp(&state.ID, options.Register)
	if options.ComputeValue != nil {
		value, err = options.ComputeValue(new(state))
	}
	if options.chooseTimestamp != nil && err == nil {
		timestamp, err = options.chooseTimestamp(timestamps[options.Register])
	}
	if options.Register == protocol.RegisterHeaders {
		state.ID.SaveWriteTime()
	}
	values := state.SplitValues()
	values[options.Register], timestamps[options.Register] = value, timestamp
	if options.tags != nil {
		values[protocol.RegisterTags], timestamps[protocol.RegisterTags] = *options.tags, u.chooseTagTimestamp(&state.ID)
	}
	if options.checksumRegister != "" {
		values[protocol.RegisterChecksum], timestamps[protocol.RegisterChecksum] = options.checksumRegister, u.chooseMetadataTimestamp(&state.ID, protocol.RegisterChecksum, options.Writer)
	}
	if options.restartsAge {
		u.advanceStoredTime(&state.ID)
	}
	state.JoinValues(&values)
	return state, err
}
