package protocol

import (
	"time"

	"ecstore/internal/base/mutation"
)

// The markers of a failed change can stay hidden on MaxUnavailableSlots servers. An unconditional change therefore stores
// its timestamps on CommitQuorum servers before it sends a marker, so that the quorum of every later change shows them.
// A reservation is never committed by anyone else, and blocks no read. See docs/design/protocol.md.

// A conditional change reads a key with a reservation at intervals that grow by a factor of 4 between these bounds.
const minReservationPollInterval, maxReservationPollInterval = 4 * time.Millisecond, 256 * time.Millisecond

// minReservationWait applies to a reservation that looks old, since wrong clocks can cause that while its writer is running.
const minReservationWait = 340 * time.Millisecond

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

// choosePosition returns a position above highest and above every reserved version. It requires hasTime.
func (c *changeClock) choosePosition(highest DataTimestamp) VersionPosition {
	if !mutation.IsDisabled("a version exceeds the reserved ones") {
		highest = highest.Max(c.reserved.Write.Version.Timestamp)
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
	reserved.Write.Version, reserved.Write.Metadata[RegisterHeaders].metadataNanos = version, headerNanos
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
	reserved := buildWriteReservation(state.ID.Version, state.ID.Metadata[RegisterHeaders].metadataNanos)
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
		}
	}
}

func (c *committer) recordReservationReply(slot Slot, isStored bool, reply *Reply) {
	if isStored {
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
	case !c.probe.pollClient(c.origin.Client, 0):
		if !c.isWakeScheduled {
			c.isWakeScheduled = true
			c.Sender.WakeAfter(c.probe.pollInterval)
		}
	default:
		c.reservation = nil
		c.startRound()
	}
}

// reservationWait is the state of a ConditionalChange that may have to fence a reserved version.
type reservationWait struct {
	// reserved is Reservation.Write of the first read. It covers every change that had failed before that began.
	reserved StateID
	hasRead  bool
	// endNanos is the servers' time at which reserved is older than fenceMargin. It is 0 until awaitReservedVersion sets it.
	endNanos     uint64
	pollInterval time.Duration
	hasElapsed   bool
}

// needsFence reports whether a successor of base must fence more than base does.
func (w *reservationWait) needsFence(base *StateID) bool {
	return w.reserved.Version.Compare(base.Version) > 0 && w.reserved.GetLatestTime().Compare(base.getFence().cutoff) >= 0
}

// getFenceTime returns the least header timestamp with which a successor of base fences the reserved versions, or zero.
func (w *reservationWait) getFenceTime(base *StateID) DataTimestamp {
	if !w.needsFence(base) || mutation.IsDisabled("a conditional version fences the reserved ones") {
		return DataTimestamp{}
	}
	return DataTimestamp{w.reserved.GetLatestTime().dataNanos + uint64(fenceMargin) + 1}
}

// mayFollowFailedChange reports whether a change that had failed before c began can sort above the own proposal.
func (c *ConditionalChange) mayFollowFailedChange() bool {
	return c.reservationWait.reserved.Version.Compare(c.own.State.ID.Version) > 0 ||
		mutation.IsDisabled("only an earlier reservation requires fences")
}

// awaitReservedVersion gives the writer of a reserved version, which may still be running, fenceMargin to commit it. It
// reports whether it has scheduled another evaluateBase.
func (c *ConditionalChange) awaitReservedVersion() (isWaiting bool) {
	w := &c.reservationWait
	if w.endNanos == 0 {
		w.endNanos = min(w.reserved.GetLatestTime().dataNanos, c.wallNanos) + uint64(fenceMargin)
	}
	if !c.commitsFence() || !w.needsFence(&c.base.ID) || w.hasElapsed || mutation.IsDisabled("a conditional change waits for a reserved version") {
		return false
	}
	if w.hasElapsed = c.wallNanos >= w.endNanos; w.hasElapsed {
		if w.pollInterval == maxReservationPollInterval || mutation.IsDisabled("a reservation that looks old is awaited too") {
			return false
		}
		// The promises show a commit in this time, so no read has to follow.
		c.sleep(minReservationWait, c.prepare)
		return true
	}
	w.pollInterval = min(max(4*w.pollInterval, minReservationPollInterval), maxReservationPollInterval)
	c.sleep(w.pollInterval, func() {
		c.wallNanos = 0 // readBase then queries the time if the clocks in its replies disagree.
		c.readBase(c.evaluateBase)
	})
	return true
}
