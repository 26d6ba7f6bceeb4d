package change

import (
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

// tombstone is the marker of every delete.
var tombstone = &protocol.Marker{Deleted: true}

// Delete commits a tombstone above every acknowledged version. It needs votes only, so it also
// removes an object that can no longer be rebuilt.
type Delete struct {
	querier
	quorum.Votes
	version  protocol.VersionID
	position VersionPosition
	// isQueryOnly ends the Delete once it has its position.
	isQueryOnly bool
	timedOut    bool
}

// Init prepares d, which may have been used before, for Start.
func (d *Delete) Init(route quorum.Route, version protocol.VersionID, origin Origin) {
	*d = Delete{version: version}
	d.Route, d.origin = route, origin
	d.recordOutage(&route)
}

// Start implements Operation.
func (d *Delete) Start() {
	if !d.isQueryOnly && !d.hasOutage {
		d.proposal.nanos = d.origin.getProposedNanos()
	}
	switch {
	case d.proposal.nanos == 0:
		d.sendQueries(protocol.AllSlots)
	case d.origin.isAbandoned():
		d.end(protocol.ErrAbandoned)
		return
	default:
		d.sendProposals()
	}
	d.advanceQuery()
}

// HandleReply implements Operation.
func (d *Delete) HandleReply(slot protocol.Slot, tag quorum.Tag, reply *protocol.Reply) {
	if d.committing {
		d.handleCommitReply(slot, tag, reply)
		return
	}
	d.proposal.pending.Remove(slot)
	replicaState, usable := d.ApplyReplyEpoch(slot, reply)
	if usable {
		d.RecordVote(slot, replicaState, reply)
		d.RecordHeaderTime(reply)
	}
	if usable && tag == tagProposal {
		d.recordProposalReply(slot, replicaState, reply, d.proposal.opposesVersion(reply, d.version))
	}
	changed := d.finishQuery(slot, reply)
	d.DiscardVotes(changed)
	d.proposal.discardSlots(changed)
	if tag == tagProposal && !usable && !changed.Contains(slot) {
		// A server that refuses a change still votes.
		d.sendQueries(1 << slot)
	}
	d.advanceQuery()
}

// HandleError implements Operation.
func (d *Delete) HandleError(slot protocol.Slot, tag quorum.Tag) {
	if d.committing {
		d.handleCommitError(slot, tag)
		return
	}
	d.proposal.pending.Remove(slot)
	d.handleQueryError(slot)
	d.advanceQuery()
}

// HandleTimer implements Operation.
func (d *Delete) HandleTimer(timer quorum.Timer) {
	if d.committing || timer == quorum.TimerDeadline {
		d.handleCommitTimer(timer)
		return
	}
	d.timedOut = d.timedOut || timer == quorum.TimerReplyTimeout
	d.Slow |= d.proposal.pending
	d.advanceQuery()
}

func (d *Delete) advanceQuery() {
	isWaitOver := d.queryPending == 0 || d.timedOut
	if !d.HasQuorum(isWaitOver) || !d.hasTime() || d.needsTieBreaker() && !isWaitOver || !d.isQueryOnly && !d.mayStartCommit() {
		if d.queryPending == 0 {
			d.end(protocol.ErrNoQuorum)
		}
		return
	}
	if !isWaitOver && d.awaitsProposal() {
		return
	}
	d.position = d.chooseVersionPosition(d.Highest)
	if d.isQueryOnly {
		d.end(nil)
	} else {
		d.publishVersion(protocol.State{ID: protocol.StateID{Version: protocol.Version{Timestamp: d.position.Timestamp, ID: d.version}}, Marker: tombstone})
	}
}
