package change

import (
	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

// committer is the second and third step of every change: it sends a state to all slots, succeeds
// when CommitQuorum of them hold it or a newer one, and then confirms.
type committer struct {
	quorum.Exchange
	changeClock
	state      protocol.State
	committing bool
	proposal   proposal
	// reservation is not nil while the round before the commit stores it. It points to reservationBuffer, except in a renewal.
	reservation       *protocol.Consensus
	reservationBuffer protocol.Consensus
	// unasked holds the slots that get a request of that round only if the holders of the proposal do not suffice.
	unasked protocol.SlotSet
	renewal renewal
	// hasMetWriteWatermark says that a reply to that round has not counted because of meetsWriteWatermark.
	hasMetWriteWatermark bool
	// omitsCommit makes the operation succeed after that round.
	omitsCommit bool
	// probe follows that round. isWakeScheduled says that the TimerWake for its next poll has yet to fire.
	probe           clientProbe
	isWakeScheduled bool
	// onMarker, if not nil, is called before the first marker is sent.
	onMarker func()
	// complete is the subset of holders that have the version itself and their home fragment.
	commitPending, holders, complete protocol.SlotSet
	confirmSent, finished            bool
	// holderBoots shows which of holders have to acknowledge again.
	holderBoots quorum.BootTracker
	// deltaSlots holds the slots whose commit has only the ID and the tags of state.
	deltaSlots protocol.SlotSet
	// lacksFragments withholds the success of a Write that has lost fragments since startCommit.
	lacksFragments bool
	// needsFence is set for the own version of a conditional change. fencedHolders have a version that state fences.
	needsFence    bool
	fencedHolders protocol.SlotSet
	// spreadsFence is set for the second round of such a commit; see spreadFence.
	spreadsFence bool
}

// Result returns the state that a successful change committed.
func (c *committer) Result() *protocol.State { return &c.state }

// IsFinished implements Operation.
func (c *committer) IsFinished() bool { return c.finished }

// end finishes the operation with err, unless it has already reported a result.
func (c *committer) end(err error) {
	c.Finish(err)
	c.finished = true
}

// startCommit checks the client after the timestamps of state were chosen, so they precede its disconnection.
func (c *committer) startCommit(state protocol.State) {
	if c.origin.isAbandoned() {
		c.end(protocol.ErrAbandoned)
		return
	}
	c.state, c.committing = state, true
	c.startRound()
}

// getRoundTag returns the tag of the requests that commitPending counts.
func (c *committer) getRoundTag() quorum.Tag {
	reserveTag, commitTag := tagReserve, quorum.TagCommit
	if c.renewal.count > 0 {
		reserveTag -= 2 * quorum.Tag(c.renewal.count)
		commitTag = reserveTag + 1
	}
	if c.reservation != nil || c.spreadsFence {
		return reserveTag
	}
	return commitTag
}

// startRound sends the reservation, or else the commit, to all slots.
func (c *committer) startRound() {
	c.commitPending, c.holders, c.complete, c.unasked, c.Reconnected, c.Expiries = 0, 0, 0, 0, 0, [protocol.SlotCount]uint8{}
	if c.reservation == nil && c.onMarker != nil {
		c.onMarker()
	}
	c.sendCommits(protocol.AllSlots)
	c.advanceCommit()
}

func (c *committer) sendCommits(slots protocol.SlotSet) {
	if c.reservation != nil {
		c.sendReservations(slots)
		return
	}
	request := c.PrepareRequest(protocol.RequestCommit)
	if c.spreadsFence {
		request.Confirmed = c.state.ID
	}
	for slot := range slots.All() {
		request.State = c.state
		if c.deltaSlots.Contains(slot) {
			request.State.Marker, request.State.Values[protocol.RegisterHeaders] = nil, ""
		}
		if c.SendRequest(slot, c.getRoundTag()) {
			c.commitPending.Add(slot)
			c.holderBoots.RecordChangeRequest(slot, request)
		}
	}
}

// handleCommitReply takes every reply after startCommit, including late ones of the first step.
func (c *committer) handleCommitReply(slot protocol.Slot, tag quorum.Tag, reply *protocol.Reply) {
	replicaState, usable := c.ApplyReplyEpoch(slot, reply)
	if tag == c.getRoundTag() {
		c.recordCommitReply(slot, replicaState, usable, reply)
	}
	c.redirectCommits(c.Reroute())
	c.advanceCommit()
}

func (c *committer) recordCommitReply(slot protocol.Slot, replicaState protocol.ReplicaState, usable bool, reply *protocol.Reply) {
	c.commitPending.Remove(slot)
	if usable {
		c.holderBoots.RecordChangeReply(&c.Assignment, slot, reply)
	}
	if isStored := usable && replicaState != protocol.ReplicaJoining; c.reservation != nil {
		c.recordReservationReply(slot, isStored, reply)
	} else if isStored && reply.State.ID.Covers(&c.state.ID) {
		c.holders.Add(slot)
		if c.state.ID.GetFence().RefusesVersion(&reply.State.ID) {
			c.fencedHolders.Add(slot)
		}
		if reply.State.ID.Version == c.state.ID.Version && (!c.state.IsLive() || reply.Held.Contains(slot)) {
			c.complete.Add(slot)
		}
	} else if isStored && c.renewal.isAllowed && reply.State.ID.GetFence().RefusesState(&c.state) {
		c.renewal.fenceTime = c.renewal.fenceTime.Max(reply.State.ID.GetWriteTime())
	} else if usable && c.deltaSlots.Contains(slot) || c.ClaimResend(slot, reply) {
		c.deltaSlots.Remove(slot)
		c.sendCommits(1 << slot)
	}
}

// redirectCommits discards the earlier replies of changed, and commits on their present servers.
func (c *committer) redirectCommits(changed protocol.SlotSet) {
	if changed != 0 {
		c.holders &^= changed
		c.proposal.uncontended &^= changed
		c.fencedHolders &^= changed
		c.complete &^= changed
		c.commitPending &^= changed
		c.sendCommits(changed)
	}
}

func (c *committer) handleCommitError(slot protocol.Slot, tag quorum.Tag) {
	if tag == c.getRoundTag() {
		c.commitPending.Remove(slot)
		if !c.Done && c.ClaimReconnect(slot) {
			c.sendCommits(1 << slot)
		}
		c.advanceCommit()
	}
}

func (c *committer) handleCommitTimer(timer quorum.Timer) {
	switch {
	case timer == quorum.TimerDeadline && c.probe.isPending() && !c.hasSentMarker():
		c.end(protocol.ErrAbandoned)
	case timer == quorum.TimerDeadline:
		c.end(protocol.ErrDeadline)
	case timer == quorum.TimerWake:
		c.isWakeScheduled = false
		c.advanceCommit()
	default:
		c.Slow |= c.commitPending
		c.advanceCommit()
	}
}

func (c *committer) advanceCommit() {
	c.redirectCommits(c.holderBoots.FindSlotsToAskAgain(c.holders))
	if c.reservation != nil {
		c.advanceReservation()
		return
	}
	if !c.lacksFragments && c.isFenceComplete(c.holders) && (c.holders.Count() >= protocol.CommitQuorum || mutation.IsDisabled("commit needs 10 slots") && c.holders.Count() == protocol.CommitQuorum-1) {
		if c.spreadFence() {
			return
		}
		c.Finish(nil)
	}
	if !c.Done {
		if c.needsRenewal() {
			c.renewVersion()
		} else if possible := c.holders | c.commitPending; possible.Count() < protocol.CommitQuorum || !c.isFenceComplete(possible) {
			c.end(protocol.ErrUncommitted)
		}
		return
	}
	// Waiting for the healthy slots lets one confirm say both "committed" and "complete".
	isComplete := c.complete == protocol.AllSlots
	if isComplete || !c.confirmSent && c.commitPending&^c.Slow == 0 {
		request := c.PrepareRequest(protocol.RequestConfirm)
		request.Confirmed, request.Complete = c.state.ID, isComplete
		for slot := range protocol.AllSlots.All() {
			c.SendRequest(slot, quorum.TagConfirm)
		}
		c.confirmSent = true
	}
	c.finished = c.commitPending == 0
}
