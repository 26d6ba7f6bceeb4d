package protocol

// tombstone is the marker of every delete.
var tombstone = &Marker{Deleted: true}

// Delete commits a tombstone above every acknowledged version. It needs votes only, so it also
// removes an object that can no longer be rebuilt.
type Delete struct {
	committer
	votes
	version   VersionID
	wallNanos uint64
	pending   SlotSet
	timedOut  bool
}

// Init prepares d, which may have been used before, for Start.
func (d *Delete) Init(route Route, version VersionID, wallNanos uint64) {
	*d = Delete{version: version, wallNanos: wallNanos}
	d.Route = route
}

// Start implements Operation.
func (d *Delete) Start() {
	d.sendQueries(AllSlots)
	d.advanceQuery()
}

func (d *Delete) sendQueries(slots SlotSet) {
	d.prepareRequest(RequestRead)
	for slot := range slots.All() {
		if d.sendRequest(slot, tagFirst) {
			d.pending.Add(slot)
		}
	}
}

// HandleReply implements Operation.
func (d *Delete) HandleReply(slot Slot, tag Tag, reply *Reply) {
	if d.committing {
		d.handleCommitReply(slot, tag, reply)
		return
	}
	d.pending.Remove(slot)
	if replicaState, usable := d.screenReply(slot, reply); usable {
		d.recordVote(slot, replicaState, reply)
		d.recordHeaderTime(reply)
	}
	changed := d.reroute()
	d.discardVotes(changed)
	d.pending &^= changed
	d.sendQueries(changed)
	d.advanceQuery()
}

// HandleError implements Operation.
func (d *Delete) HandleError(slot Slot, tag Tag) {
	if d.committing {
		d.handleCommitError(slot, tag)
		return
	}
	if d.pending.Remove(slot); d.claimReconnect(slot) {
		d.sendQueries(1 << slot)
	}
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
	if d.hasQuorum(d.pending == 0 || d.timedOut) {
		version := Version{d.highest.advance(d.wallNanos), d.version}
		d.startCommit(State{ID: StateID{Version: version}, Marker: tombstone})
	} else if d.pending == 0 {
		d.end(ErrNoQuorum)
	}
}
