package protocol

import (
	"ecstore/internal/base/mutation"
)

// The markers of a failed change can stay hidden on MaxUnavailableSlots servers. An unconditional change therefore stores
// its timestamps on CommitQuorum servers before it sends a marker, so that the quorum of every later change shows them.
// A reservation is never committed by anyone else, and blocks no read. See docs/design/writes.md.

// Reservation bounds the states that unconditional changes of one key may have sent in a commit.
type Reservation struct {
	// Write has the newest version of a PUT or DELETE, and the latest header timestamp, renewal time and stored time of any.
	Write StateID
	// Update covers the states of the metadata updates.
	Update StateID
}

// IsZero reports whether r reserves nothing.
func (r *Reservation) IsZero() bool { return r.Write.Version.IsZero() && r.Update.Version.IsZero() }

func (r *Reservation) merge(other *Reservation) {
	if other.Write.Version.Compare(r.Write.Version) > 0 {
		r.Write.Version = other.Write.Version
	}
	for register, timestamp := range other.Write.Metadata {
		if timestamp.Compare(r.Write.Metadata[register]) > 0 {
			r.Write.Metadata[register] = timestamp
		}
	}
	r.Update.Merge(&other.Update)
}

// releaseReservation removes the parts of the reservation of k that its confirmed marker covers, and a Consensus that is then empty.
func (k *KeyState) releaseReservation() {
	if k.Consensus == nil || k.Consensus.Reserved.IsZero() {
		return
	}
	remaining := *k.Consensus
	write := remaining.Reserved.Write
	// A stored time undoes no update. But a retry at cluster version 3 may have sent a header timestamp after the data timestamp.
	write.Metadata[RegisterStoredTime] = MetadataTimestamp{}
	if !k.State.IsLive() || write.GetLatestTime() == write.Version.Timestamp || mutation.IsDisabled("a reserved header timestamp stays under its confirmed version") {
		write = StateID{Version: write.Version}
	}
	if k.coversReserved(&write) {
		remaining.Reserved.Write = StateID{}
	}
	if k.coversReserved(&remaining.Reserved.Update) {
		remaining.Reserved.Update = StateID{}
	}
	if remaining == (Consensus{}) {
		k.Consensus = nil
	} else if remaining != *k.Consensus {
		k.Consensus = new(remaining)
	}
}

// coversReserved requires a confirm, because a conditional change takes an unconfirmed marker neither as its base nor as a reservation.
func (k *KeyState) coversReserved(id *StateID) bool {
	return k.State.ID.Covers(id) && (k.Confirmed.Covers(id) || mutation.IsDisabled("a reservation stays under an unconfirmed marker"))
}

// reportReservation adds the reservation of k, whose Consensus is not nil, to the reply to the first step of a change.
func (k *KeyState) reportReservation(reply *Reply) {
	if reserved := &k.Consensus.Reserved; !reserved.IsZero() {
		if reply.Consensus == nil {
			reply.Consensus = new(Consensus)
		}
		reply.Consensus.Reserved = *reserved
	}
}

// choosePosition returns a position above highest and above every reserved version, and above the write watermark with
// which a concurrent settlement would pass that. It requires hasTime.
func (c *changeClock) choosePosition(highest DataTimestamp) VersionPosition {
	if reserved := c.reserved.Write.Version; !reserved.IsZero() && !mutation.IsDisabled("a version exceeds the reserved ones") {
		highest = highest.Max(reserved.Timestamp)
		if !mutation.IsDisabled("a version exceeds the write watermark of a concurrent settlement") {
			highest = highest.Max(getWriteWatermark(reserved))
		}
	}
	return VersionPosition{highest.advance(c.getTime()), c.getTime()}
}

// chooseMetadataTimestamp returns a timestamp above that of register in id, and above every reserved one. It requires hasTime.
func (c *changeClock) chooseMetadataTimestamp(id *StateID, register Register, writer uint64) MetadataTimestamp {
	if reserved := &c.reserved.Update; reserved.Version == id.Version && reserved.compareRegister(id, register) > 0 && !mutation.IsDisabled("an update exceeds the reserved ones") {
		id = reserved
	}
	return c.includeReservedDate(id, register).advance(c.getTime(), writer)
}

// includeReservedDate returns the timestamp of register in id, or a later one with which a retried completion may commit that version.
// The reservation of a newer version keeps that timestamp.
func (c *changeClock) includeReservedDate(id *StateID, register Register) MetadataTimestamp {
	if reserved := &c.reserved.Write; id.Version.Rank == 0 && reserved.Version.Compare(id.Version) >= 0 &&
		reserved.Metadata[register].Compare(id.Metadata[register]) > 0 && !mutation.IsDisabled("a header update exceeds the reserved date of a retry") {
		return reserved.Metadata[register]
	}
	return id.Metadata[register]
}

func buildWriteReservation(version Version, headerNanos uint64) (reserved Reservation) {
	reserved.Write.Version = version
	reserved.Write.Metadata[RegisterHeaders].SetNanos(headerNanos)
	return reserved
}

// storeReservation returns nil once CommitQuorum slots of key have stored reserved.
func storeReservation(executor Executor, key string, reserved Reservation) error {
	return executor.Execute(key, func(route Route) Operation {
		round := new(adoptedCommit)
		round.Route, round.reservation, round.omitsCommit = route, &Consensus{Reserved: reserved}, true
		return round
	})
}

// publishVersion reserves the version of state, and then commits state.
func (c *committer) publishVersion(state State) {
	c.renewal.isAllowed = c.origin.Client != nil
	reserved := buildWriteReservation(state.ID.Version, state.ID.Metadata[RegisterHeaders].Nanos())
	// The fence of a proxy that has yet to learn of version 4 must exceed the time of a failed retry.
	reserved.Write.Metadata[RegisterStoredTime] = state.ID.Metadata[RegisterStoredTime]
	c.startReservation(state, reserved)
}

// startReservation is startCommit with a preceding round that stores reserved. That round uses commitPending and holders as a commit does.
func (c *committer) startReservation(state State, reserved Reservation) {
	c.reservation = &Consensus{Reserved: reserved}
	c.startCommit(state)
}

// hasSentMarker reports whether the change may take effect even if it fails.
func (c *committer) hasSentMarker() bool {
	return c.committing && (c.reservation == nil || c.renewal.count > 0)
}

func (c *committer) sendReservations(slots SlotSet) {
	request := c.prepareRequest(RequestReserve)
	request.Consensus, request.IsDeletion = c.reservation, !c.state.IsLive() && !c.omitsCommit
	for slot := range slots.All() {
		if c.sendRequest(slot, c.getRoundTag()) {
			c.commitPending.Add(slot)
			c.holderBoots.recordChangeRequest(slot, request)
		}
	}
}

func (c *committer) recordReservationReply(slot Slot, isStored bool, reply *Reply) {
	if isStored && c.meetsWriteWatermark(reply) {
		c.hasMetWriteWatermark = true
	} else if isStored {
		c.holders.Add(slot)
	} else if c.claimResend(slot, reply) {
		c.sendCommits(1 << slot)
	}
}

func (c *committer) advanceReservation() {
	requiredCount := CommitQuorum
	if mutation.IsDisabled("a reservation needs 10 slots") {
		requiredCount--
	}
	switch {
	case (c.holders|c.commitPending).Count() < requiredCount && c.hasMetWriteWatermark:
		c.end(errSettled)
	case (c.holders | c.commitPending).Count() < requiredCount:
		c.end(ErrUncommitted)
	case c.holders.Count() < requiredCount || c.lacksFragments:
		c.probe = clientProbe{}
	case c.omitsCommit:
		c.end(nil)
	case c.origin.isAbandoned() && !mutation.IsDisabled("the client is checked after the reservation"):
		// A change that has followed the disconnection may have missed the reservation.
		if c.hasSentMarker() {
			c.end(ErrUncommitted)
		} else {
			c.end(ErrAbandoned)
		}
	case !c.probe.pollClient(c.origin.Client):
		if !c.isWakeScheduled {
			c.isWakeScheduled = true
			c.Sender.WakeAfter(c.probe.pollInterval)
		}
	default:
		c.reservation = nil
		c.startRound()
	}
}
