package protocol

// UpdateOptions configures an Update.
type UpdateOptions struct {
	Register Register
	// Value is the new value, unless ComputeValue is set.
	Value string
	// ComputeValue derives the new value from the current version. Its error fails the Update.
	ComputeValue func(current *State) (string, error)
	// Known has the meaning of ReadOptions.Known.
	Known     State
	WallNanos uint64
	// Writer is random and unique per update.
	Writer uint64
	// Amended, if not nil, is the result of an earlier Update of Register. The new value directly
	// follows that one, so it undoes no concurrent update. It fails with ErrSuperseded after any other.
	Amended *StateID
}

// Update replaces one metadata register of the current version. It moves no fragment bytes.
type Update struct {
	committer
	read    Read
	options UpdateOptions
	// isOverlapped is set if a reply to the commit showed a newer or an unfinished version.
	isOverlapped bool
}

// Init prepares u, which may have been used before, for Start.
func (u *Update) Init(route Route, options UpdateOptions) {
	u.committer, u.options, u.isOverlapped = committer{}, options, false
	u.read.Init(route, ReadOptions{Known: options.Known, versionOnly: true})
}

// Start implements Operation.
func (u *Update) Start() {
	u.read.Start()
	u.advanceResolve()
}

// HandleReply implements Operation.
func (u *Update) HandleReply(slot Slot, tag Tag, reply *Reply) {
	if u.committing {
		u.observeCommitReply(tag, reply)
		u.handleCommitReply(slot, tag, reply)
		return
	}
	u.read.HandleReply(slot, tag, reply)
	u.advanceResolve()
}

// HandleError implements Operation.
func (u *Update) HandleError(slot Slot, tag Tag) {
	if u.committing {
		u.handleCommitError(slot, tag)
		return
	}
	u.read.HandleError(slot, tag)
	u.advanceResolve()
}

// HandleTimer implements Operation.
func (u *Update) HandleTimer(timer Timer) {
	if u.committing {
		u.handleCommitTimer(timer)
		return
	}
	u.read.HandleTimer(timer)
	u.advanceResolve()
}

// advanceResolve starts the commit once the read has found a committed version, which the
// write-back rule always allows to be sent again.
func (u *Update) advanceResolve() {
	if !u.read.done {
		return
	}
	state, err := u.buildState()
	if err != nil {
		u.end(err)
		return
	}
	u.Route, u.replaced = u.read.Route, u.read.replaced
	if state.ID.allowsDeltaCommit() {
		// The version is committed, so a healthy slot rarely lacks it and needs a second commit.
		u.deltaSlots = AllSlots &^ u.Slow &^ u.NonVoters
	}
	u.startCommit(state)
}

func (u *Update) buildState() (State, error) {
	state := u.read.result
	if u.read.err != nil {
		return state, u.read.err
	}
	if !state.IsLive() {
		return state, ErrNotFound
	}
	// Every acknowledged update of this version is among the votes, so the merge is above them all.
	for slot := range u.read.findReporters(state.ID.Version).All() {
		state.Merge(&u.read.first[slot])
	}
	value := u.options.Value
	if u.options.ComputeValue != nil {
		var err error
		if value, err = u.options.ComputeValue(new(state)); err != nil {
			return state, err
		}
	}
	register := u.options.Register
	if amended := u.options.Amended; amended == nil {
		state.ID.Metadata[register] = state.ID.Metadata[register].advance(u.options.WallNanos, u.options.Writer)
	} else if state.ID.compareRegister(amended, register) == 0 {
		state.ID.Metadata[register].writer++
	} else {
		return state, ErrSuperseded
	}
	state.Values[register] = value
	return state, nil
}
