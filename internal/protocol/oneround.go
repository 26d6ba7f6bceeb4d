package protocol

// OneRoundUpdate is an Update that commits straight from the cached state, and uses the replies to
// that commit as its votes. It is not linearizable: see journal/tag-update-rounds.md.
type OneRoundUpdate struct {
	// SkipsRetry acknowledges an attempt that lost to a newer state, instead of trying again.
	SkipsRetry bool

	route   Route
	options UpdateOptions
	attempt committer
	// agreeing holds the voters on which the attempt was the newest value of its register.
	agreeing   SlotSet
	retry      Update
	isRetrying bool
}

// tagAttempt marks the requests of the first attempt.
const tagAttempt Tag = 8

type attemptSender struct{ Sender }

func (s attemptSender) Send(slot Slot, tag Tag, request *Request) bool {
	return s.Sender.Send(slot, tag|tagAttempt, request)
}

// Init prepares u for Start.
func (u *OneRoundUpdate) Init(route Route, options UpdateOptions) {
	u.route, u.options, u.attempt.Route = route, options, route
	u.attempt.Sender = attemptSender{route.Sender}
}

// Start implements Operation.
func (u *OneRoundUpdate) Start() {
	state, register := u.options.Known, u.options.Register
	if !state.IsLive() {
		u.startRetry()
		return
	}
	state.ID.Metadata[register] = state.ID.Metadata[register].advance(u.options.WallNanos, u.options.Writer)
	state.Values[register] = u.options.Value
	u.attempt.startCommit(state)
	u.advance()
}

func (u *OneRoundUpdate) startRetry() {
	u.isRetrying = true
	u.retry.Init(u.route, u.options)
	u.retry.Start()
}

func (u *OneRoundUpdate) hasSucceeded() bool {
	return u.attempt.done && u.attempt.err == nil && (u.SkipsRetry || (u.agreeing&^u.attempt.replaced).Count() >= VoteQuorum)
}

func (u *OneRoundUpdate) advance() {
	if u.attempt.done && !u.hasSucceeded() {
		u.startRetry()
	}
}

// IsOneRound reports whether the first attempt was the only one.
func (u *OneRoundUpdate) IsOneRound() bool { return !u.isRetrying }

// HandleReply implements Operation.
func (u *OneRoundUpdate) HandleReply(slot Slot, tag Tag, reply *Reply) {
	switch {
	case tag&tagAttempt == 0:
		u.retry.HandleReply(slot, tag, reply)
	case !u.isRetrying:
		if reply.Status == StatusOK && reply.Standing == StandingVoter && reply.State.ID.compareRegister(&u.attempt.state.ID, u.options.Register) == 0 {
			u.agreeing.Add(slot)
		}
		wasDone := u.attempt.done
		if u.attempt.handleCommitReply(slot, tag&^tagAttempt, reply); !wasDone {
			u.advance()
		}
	}
}

// HandleError implements Operation.
func (u *OneRoundUpdate) HandleError(slot Slot, tag Tag) {
	switch {
	case tag&tagAttempt == 0:
		u.retry.HandleError(slot, tag)
	case !u.isRetrying:
		wasDone := u.attempt.done
		if u.attempt.handleCommitError(slot, tag&^tagAttempt); !wasDone {
			u.advance()
		}
	}
}

// HandleTimer implements Operation.
func (u *OneRoundUpdate) HandleTimer(timer Timer) {
	if u.isRetrying {
		u.retry.HandleTimer(timer)
	} else {
		u.attempt.handleCommitTimer(timer)
	}
}

func (u *OneRoundUpdate) getActive() *committer {
	if u.isRetrying {
		return &u.retry.committer
	}
	return &u.attempt
}

// IsDone implements Operation.
func (u *OneRoundUpdate) IsDone() bool { return u.getActive().IsDone() }

// IsFinished implements Operation.
func (u *OneRoundUpdate) IsFinished() bool { return u.getActive().IsFinished() }

// Err implements Operation.
func (u *OneRoundUpdate) Err() error { return u.getActive().Err() }

// Result returns the state that a successful update committed.
func (u *OneRoundUpdate) Result() *State { return u.getActive().Result() }
