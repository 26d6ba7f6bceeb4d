package protocol

// tombstone is the marker of every delete.
var tombstone = &Marker{Deleted: true}

// Delete commits a tombstone above every acknowledged version. It needs votes only, so it also
// removes an object that can no longer be rebuilt.
type Delete struct {
	querier
	votes
	version  VersionID
	position VersionPosition
	// isQueryOnly ends the Delete once it has its position.
	isQueryOnly bool
	timedOut    bool
}

// Init prepares d, which may have been used before, for Start.
func (d *Delete) Init(route Route, version VersionID, origin Origin) {
	*d = Delete{version: version}
	d.Route, d.origin = route, origin
	d.recordOutage(&route)
}

// Start implements Operation.
func (d *Delete) Start() {
	d.sendQueries(AllSlots)
	d.advanceQuery()
}

// HandleReply implements Operation.
func (d *Delete) HandleReply(slot Slot, tag Tag, reply *Reply) {
	if d.committing {
		d.handleCommitReply(slot, tag, reply)
		return
	}
	if replicaState, usable := d.applyReplyEpoch(slot, reply); usable {
		d.recordVote(slot, replicaState, reply)
		d.recordHeaderTime(reply)
	}
	d.discardVotes(d.finishQuery(slot, reply))
	d.advanceQuery()
}

// HandleError implements Operation.
func (d *Delete) HandleError(slot Slot, tag Tag) {
	if d.committing {
		d.handleCommitError(slot, tag)
		return
	}
	d.handleQueryError(slot)
	d.advanceQuery()
}

// HandleTimer implements Operation.
func (d *Delete) HandleTimer(timer Timer) {
	if d.committing || timer == TimerDeadline {
		d.handleCommitTimer(timer)
		return
	}
	d.timedOut = d.timedOut || timer == TimerReplyTimeout
	d.advanceQuery()
}

func (d *Delete) advanceQuery() {
	isWaitOver := d.queryPending == 0 || d.timedOut
	if !d.hasQuorum(isWaitOver) || !d.hasTime() || d.needsTieBreaker() && !isWaitOver || !d.isQueryOnly && !d.mayStartCommit() {
		if d.queryPending == 0 {
			d.end(ErrNoQuorum)
		}
		return
	}
	d.position = d.choosePosition(d.highest)
	if d.isQueryOnly {
		d.end(nil)
	} else {
		d.publishVersion(State{ID: StateID{Version: Version{Timestamp: d.position.Timestamp, ID: d.version}}, Marker: tombstone})
	}
}
