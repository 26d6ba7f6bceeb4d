package protocol

import "ecstore/internal/base/mutation"

// UpdateOptions configures an Update.
type UpdateOptions struct {
	Origin   Origin
	Register Register
	// Value is the new value, unless ComputeValue is set.
	Value string
	// ComputeValue derives the new value from the current version, without the checksum register. Its error fails the Update.
	ComputeValue func(current *State) (string, error)
	// Known has the meaning that it has in ReadOptions.
	Known State
	// Writer is random and unique per update.
	Writer uint64

	// tags, if not nil, replaces RegisterTags in the commit that replaces RegisterHeaders.
	tags *string
	// checksum register, if not empty, replaces RegisterChecksum in that commit.
	checksumRegister string
	// restartsAge advances RegisterStoredTime in that commit.
	restartsAge bool
	// chooseTimestamp, if not nil, derives the new timestamp of Register from the present one instead
	// of from the time. Its error fails the Update.
	chooseTimestamp func(present MetadataTimestamp) (MetadataTimestamp, error)
	// resolvedVersion is the version whose guard was resolved after an earlier reservation of the request, or zero.
	resolvedVersion Version
}

// Update replaces metadata of the current version. It moves no fragment bytes.
type Update struct {
	querier
	read    Read
	options UpdateOptions
	// isOverlapped is set if a reply to the commit showed a newer or an unfinished version.
	isOverlapped bool
	// isGuarded is set if one showed that a conditional change may depend on the metadata of the version.
	isGuarded bool
	// closed holds the slots that have had the version, and closedBallot without a proposal or a later promise, at the commit.
	closed       SlotSet
	closedBallot Ballot
	// closedHolders is closed&holders when the Update ended. Later replies change holders while the caller reads Err.
	closedHolders SlotSet
	// promise is the highest in the replies to the commit.
	promise Ballot
	// isProbe makes the Update only commit state, which is already committed.
	isProbe bool
}

func (u *Update) recordClosedBallot(slot Slot, reply *Reply) {
	u.closed.Remove(slot)
	c := reply.Consensus
	if c != nil && c.Promise.Compare(u.promise) > 0 {
		u.promise = c.Promise
	}
	if c == nil || c.IsOpen() || c.Accepted == (Ballot{}) || reply.State.ID.Version != u.state.ID.Version {
		return
	}
	if c.Accepted.Compare(u.closedBallot) > 0 {
		u.closed, u.closedBallot = 0, c.Accepted
	}
	if c.Accepted == u.closedBallot {
		u.closed.Add(slot)
	}
}

// isGuardResolved reports whether the replies show what ResolveGuard would establish: the empty proposal is chosen above
// every earlier ballot, and every later prepare meets the update.
func (u *Update) isGuardResolved() bool {
	if mutation.IsDisabled("10 servers must show the end of a guarding ballot") {
		return u.closed != 0
	}
	return u.closedHolders.Count() >= CommitQuorum && !mutation.IsDisabled("a finished ballot ends a guard")
}

// Err implements Operation. ErrGuarded must be passed to ResolveGuard.
func (u *Update) Err() error {
	if u.err == nil && u.isGuarded && !u.isGuardResolved() && !mutation.IsDisabled("an update resolves a guard before it succeeds") {
		return ErrGuarded
	}
	return u.err
}

// Init prepares u, which may have been used before, for Start.
func (u *Update) Init(route Route, options UpdateOptions) {
	u.querier, u.options, u.isOverlapped, u.isGuarded = querier{}, options, false, false
	u.closed, u.closedHolders, u.closedBallot = 0, 0, Ballot{}
	u.origin = options.Origin
	u.recordOutage(&route)
	u.read.Init(route, ReadOptions{Known: options.Known, versionOnly: true, precedesChange: true, needsWallClock: true})
}

// Start implements Operation.
func (u *Update) Start() {
	if u.isProbe {
		u.startCommit(u.state)
		return
	}
	u.read.Start()
	u.advanceResolve()
}

// HandleReply implements Operation.
func (u *Update) HandleReply(slot Slot, tag Tag, reply *Reply) {
	switch {
	case u.finished:
	case u.reservation != nil && tag == tagReserve && reply.Status == StatusOK && u.meetsOpenGuard(reply):
		u.end(ErrGuarded)
	case u.committing:
		wasDone := u.done
		u.observeCommitReply(slot, tag, reply)
		u.handleCommitReply(slot, tag, reply)
		if !wasDone {
			u.closedHolders = u.closed & u.holders
		}
	case tag == tagQuery:
		u.applyReplyEpoch(slot, reply)
		u.finishQuery(slot, reply)
		u.advanceQuery()
	case !u.read.done:
		u.recordClock(slot, reply)
		u.read.HandleReply(slot, tag, reply)
		u.advanceResolve()
	}
}

// HandleError implements Operation.
func (u *Update) HandleError(slot Slot, tag Tag) {
	switch {
	case u.committing:
		u.handleCommitError(slot, tag)
	case tag == tagQuery:
		u.handleQueryError(slot)
		u.advanceQuery()
	case !u.read.done:
		u.read.HandleError(slot, tag)
		u.advanceResolve()
	}
}

// HandleTimer implements Operation.
func (u *Update) HandleTimer(timer Timer) {
	switch {
	case u.committing || timer == TimerDeadline:
		u.handleCommitTimer(timer)
	case !u.read.done:
		u.read.HandleTimer(timer)
		u.advanceResolve()
	}
}

// advanceResolve continues once the read has found a committed version, which the write-back rule
// always allows to be sent again. If the clocks in its replies disagree, or in an outage, it asks the other slots.
func (u *Update) advanceResolve() {
	switch {
	case !u.read.done:
	case u.read.Err() != nil:
		u.end(u.read.Err())
	case !u.read.Result().IsLive():
		u.end(ErrNotFound)
	default:
		u.Route, u.replaced, u.answered = u.read.Route, u.read.replaced, u.read.replied
		if !u.hasTime() {
			u.sendQueries(AllSlots &^ (u.sampled & u.answered))
		} else if !u.mayStartCommit() {
			u.sendQueries(AllSlots &^ u.answered)
		}
		u.advanceQuery()
	}
}

func (u *Update) advanceQuery() {
	if !u.hasTime() || !u.mayStartCommit() {
		if u.queryPending == 0 {
			u.end(ErrNoQuorum)
		}
		return
	}
	state, err := u.buildState()
	if err != nil {
		u.end(err)
		return
	}
	if state.ID.allowsDeltaCommit() {
		// The version is committed, so a healthy slot rarely lacks it and needs a second commit.
		u.deltaSlots = AllSlots &^ u.Slow &^ u.NonVoters
	}
	u.startReservation(state, Reservation{Update: state.ID})
}

func (u *Update) buildState() (state State, err error) {
	state = *u.read.Result()
	// Every acknowledged update of this version is among the votes, so the merge is above them all.
	for slot := range u.read.findReporters(state.ID.Version).All() {
		state.Merge(&u.read.first[slot])
	}
	options, timestamps := &u.options, &state.ID.Metadata
	value, timestamp := options.Value, u.chooseMetadataTimestamp(&state.ID, options.Register, options.Writer)
	if options.ComputeValue != nil {
		value, err = options.ComputeValue(new(state))
	}
	if options.chooseTimestamp != nil && err == nil {
		timestamp, err = options.chooseTimestamp(timestamps[options.Register])
	}
	if options.Register == RegisterHeaders {
		state.ID.saveWriteTime()
	}
	values := state.SplitValues()
	values[options.Register], timestamps[options.Register] = value, timestamp
	if options.tags != nil {
		values[RegisterTags], timestamps[RegisterTags] = *options.tags, u.chooseMetadataTimestamp(&state.ID, RegisterTags, options.Writer)
	}
	if options.checksumRegister != "" {
		values[RegisterChecksum], timestamps[RegisterChecksum] = options.checksumRegister, u.chooseMetadataTimestamp(&state.ID, RegisterChecksum, options.Writer)
	}
	if options.restartsAge {
		u.advanceStoredTime(&state.ID)
	}
	state.joinValues(&values)
	return state, err
}
