package change

import (
	"slices"
	"time"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// This file creates fences, which only a cluster at version 3 does. See docs/formats/fences.md.

// minReservationWait applies to a reservation that looks old, since wrong clocks can cause that while its writer is running.
const minReservationWait = 340 * time.Millisecond

// fenceWait is the state of a ConditionalChange that may have to fence a reserved version.
type fenceWait struct {
	// endNanos is the servers' time at which the reserved version is older than FenceMargin. It is 0 until awaitFenceMargin sets it.
	endNanos   uint64
	hasElapsed bool
}

// needsFence reports whether a successor of the base must fence more than the base does.
func (c *ConditionalChange) needsFence() bool {
	reserved, base := &c.settlement.reserved, &c.base.ID
	return reserved.Version.Compare(base.Version) > 0 && reserved.GetLatestTime().Compare(base.GetFence().Cutoff) >= 0
}

// getFenceTime returns the least write time that fences the reserved versions, or zero if the base fences them.
func (c *ConditionalChange) getFenceTime() protocol.DataTimestamp {
	if !c.needsFence() || mutation.IsDisabled("a conditional version fences the reserved ones") {
		return protocol.DataTimestamp{}
	}
	return protocol.NewDataTimestamp(c.settlement.reserved.GetLatestTime().Nanos() + uint64(protocol.FenceMargin) + 1)
}

// getMinWriteTime returns the least header timestamp with which a successor fences the reserved versions and all that its base does.
func (c *ConditionalChange) getMinWriteTime() protocol.DataTimestamp {
	switch {
	case c.write.origin.UsesFormat4:
		return protocol.DataTimestamp{}
	case mutation.IsDisabled("a successor keeps the fence of its base"):
		return c.getFenceTime()
	}
	return c.getFenceTime().Max(c.base.ID.GetWriteTime())
}

// mustCountFences reports whether the own proposal is a fence, above which a change that had failed before c began can sort.
func (c *ConditionalChange) mustCountFences() bool {
	id := &c.own.State.ID
	return c.writesVersion() && id.IsFence() &&
		(c.settlement.reserved.Version.Compare(id.Version) > 0 || mutation.IsDisabled("only an earlier reservation requires fences"))
}

// awaitFenceMargin gives the writer of a reserved version, which may still be running, FenceMargin to commit it. It
// reports whether it has scheduled the next step.
func (c *ConditionalChange) awaitFenceMargin() (isWaiting bool) {
	w := &c.fenceWait
	if w.endNanos == 0 {
		w.endNanos = min(c.settlement.reserved.GetLatestTime().Nanos(), c.wallNanos) + uint64(protocol.FenceMargin)
	}
	if !c.followsFailedChanges() || !c.needsFence() || w.hasElapsed || mutation.IsDisabled("a conditional change waits for a reserved version") {
		return false
	}
	w.hasElapsed = c.wallNanos >= w.endNanos
	switch {
	case !w.hasElapsed:
		c.pollReservedVersion()
	case c.settlement.pollInterval == maxReservationPollInterval, mutation.IsDisabled("a reservation that looks old is awaited too"):
		return false
	default:
		// The promises show a commit in this time, so no read has to follow.
		c.sleep(minReservationWait, c.prepare)
	}
	return true
}

// prefersFence reports whether c is a repeated completion that fences an unfinished version, since committing that would remove
// its object. It does so unless the fence could leave a read without VoteQuorum votes for the object.
func (c *ConditionalChange) prefersFence() bool {
	if c.write.origin.UsesFormat4 || !c.confirmsPublication() {
		return false
	}
	unawareCount := 0
	for slot := range c.promises.granted.All() {
		if c.promises.versions[slot].Compare(c.base.ID.Version) <= 0 {
			unawareCount++
		}
	}
	return unawareCount >= protocol.VoteQuorum+protocol.MaxUnavailableSlots
}

// commitFence commits the base with a write time that fences the reserved versions.
func (c *ConditionalChange) commitFence() {
	state := c.base
	state.ID.RaiseWriteTime(c.getFenceTime().Nanos())
	c.write.needsFence = true
	c.write.startCommit(state)
}

// showsInvalidator reports whether base, or the state of a slot that has replied, invalidates version.
func (r *ballotRound) showsInvalidator(base *protocol.StateID, version protocol.Version) bool {
	return base.Invalidates(version) || slices.ContainsFunc(r.states[:], func(id protocol.StateID) bool { return id.Invalidates(version) })
}
