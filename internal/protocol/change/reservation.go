package change

import (
	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

// choosePosition returns a position above highest and above every reserved version, and above the write watermark with
// which a concurrent settlement would pass that. It requires hasTime.
func (c *changeClock) choosePosition(highest protocol.DataTimestamp) VersionPosition {
	if reserved := c.reserved.Write.Version; !reserved.IsZero() && !mutation.IsDisabled("a version exceeds the reserved ones") {
		highest = highest.Max(reserved.Timestamp)
		if !mutation.IsDisabled("a version exceeds the write watermark of a concurrent settlement") {
			highest = highest.Max(getWriteWatermark(reserved))
		}
	}
	return VersionPosition{highest.Advance(c.getTime()), c.getTime()}
}

// includeReservedDate returns the timestamp of register in id, or a later one with which a retried completion may commit that version.
// The reservation of a newer version keeps that timestamp.
func (c *changeClock) includeReservedDate(id *protocol.StateID, register protocol.Register) protocol.MetadataTimestamp {
	if reserved := &c.reserved.Write; id.Version.Rank == 0 && reserved.Version.Compare(id.Version) >= 0 &&
		reserved.Metadata[register].Compare(id.Metadata[register]) > 0 && !mutation.IsDisabled("a header update exceeds the reserved date of a retry") {
		return reserved.Metadata[register]
	}
	return id.Metadata[register]
}

func buildWriteReservation(version protocol.Version, headerNanos uint64) (reserved protocol.Reservation) {
	reserved.Write.Version = version
	reserved.Write.Metadata[protocol.RegisterHeaders].SetNanos(headerNanos)
	return reserved
}

// storeReservation returns nil once CommitQuorum slots of key have stored reserved.
func storeReservation(executor Executor, key string, reserved protocol.Reservation) error {
	return executor.Execute(key, func(route quorum.Route) quorum.Operation {
		round := new(adoptedCommit)
		round.Route, round.reservation, round.omitsCommit = route, &protocol.Consensus{Reserved: reserved}, true
		return round
	})
}

// publishVersion reserves the version of state, and then commits state.
func (c *committer) publishVersion(state protocol.State) {
	c.renewal.isAllowed = c.origin.Client != nil
	reserved := buildWriteReservation(state.ID.Version, state.ID.Metadata[protocol.RegisterHeaders].Nanos())
	// The fence of a proxy that has yet to learn of version 4 must exceed the time of a failed retry.
	reserved.Write.Metadata[protocol.RegisterStoredTime] = state.ID.Metadata[protocol.RegisterStoredTime]
	c.startReservation(state, reserved)
}

// startReservation is startCommit with a preceding round that stores reserved. That round uses commitPending and holders as a commit does.
// It begins with the holders of the proposal, which must have stored reserved, and so sends nothing if those suffice.
func (c *committer) startReservation(state protocol.State, reserved protocol.Reservation) {
	c.reservationBuffer.Reserved, c.reservation, c.proposal.pending = reserved, &c.reservationBuffer, 0
	if c.proposal.holders == 0 {
		c.startCommit(state)
		return
	}
	c.state, c.committing, c.holders, c.unasked = state, true, c.proposal.holders, protocol.AllSlots&^c.proposal.holders
	c.Reconnected, c.Expiries = 0, [protocol.SlotCount]uint8{}
	c.advanceCommit()
}

// hasSentMarker reports whether the change may take effect even if it fails.
func (c *committer) hasSentMarker() bool {
	return c.committing && (c.reservation == nil || c.renewal.count > 0)
}

func (c *committer) sendReservations(slots protocol.SlotSet) {
	request := c.PrepareRequest(protocol.RequestReserve)
	request.Consensus, request.IsDeletion = c.reservation, !c.state.IsLive() && !c.omitsCommit || c.state.GetEnvelope().IsDeletionRecord
	for slot := range slots.All() {
		if c.SendRequest(slot, c.getRoundTag()) {
			c.commitPending.Add(slot)
			c.holderBoots.RecordChangeRequest(slot, request)
		}
	}
}

func (c *committer) recordReservationReply(slot protocol.Slot, isStored bool, reply *protocol.Reply) {
	if isStored && c.meetsWriteWatermark(reply) {
		c.hasMetWriteWatermark = true
	} else if isStored {
		c.holders.Add(slot)
	} else if c.ClaimResend(slot, reply) {
		c.sendCommits(1 << slot)
	}
}

func (c *committer) advanceReservation() {
	requiredCount := protocol.CommitQuorum
	if mutation.IsDisabled("a reservation needs 10 slots") {
		requiredCount--
	}
	if c.unasked != 0 && c.holders.Count() < requiredCount {
		c.sendReservations(c.unasked &^ c.holders &^ c.commitPending)
		c.unasked = 0
	}
	switch {
	case (c.holders|c.commitPending).Count() < requiredCount && c.hasMetWriteWatermark:
		c.end(errSettled)
	case (c.holders | c.commitPending).Count() < requiredCount:
		c.end(protocol.ErrUncommitted)
	case c.holders.Count() < requiredCount || c.lacksFragments:
		c.probe = clientProbe{}
	case c.omitsCommit:
		c.end(nil)
	default:
		c.checkClient()
	}
}

// checkClient follows the reservation, and starts the commit once the client is known to have waited for that. A change that
// has followed a disconnection may have missed the reservation.
func (c *committer) checkClient() {
	isTimerPoll := c.probe.isPending() && !c.isWakeScheduled
	isAnswered := c.hasEarlierProof() || c.probe.pollClient(c.origin.Client)
	switch {
	// IsCanceled costs more than a poll, and late replies cause polls too.
	case (isAnswered || isTimerPoll) && c.origin.isAbandoned() && !mutation.IsDisabled("the client is checked after the reservation"):
		if c.hasSentMarker() {
			c.end(protocol.ErrUncommitted)
		} else {
			c.end(protocol.ErrAbandoned)
		}
	case !isAnswered:
		if !c.isWakeScheduled {
			c.isWakeScheduled = true
			c.Sender.WakeAfter(c.probe.pollInterval)
		}
	default:
		c.reservation, c.proposal.uncontended = nil, 0
		c.startRound()
	}
}
