package protocol

import "ecstore/internal/base/mutation"

// A fence cannot tell a failed change from a slow one, or from one with a wrong clock. Only the writer can: if its client
// still waits after a fence has refused it, that fence belongs to no later change. The writer then renews its version, which
// keeps its position. See docs/formats/fences.md.

// maxRenewalCount keeps the tags of the renewals above tagConfirm.
const maxRenewalCount = int(tagReserve-tagConfirm-1) / 2

// renewal is the state of a committer that may have to pass fences.
type renewal struct {
	// isAllowed is set for the own version of a PUT or DELETE that has a client.
	isAllowed bool
	count     int
	// fenceTime is the latest time of a state that has refused the commit of the present round, or zero.
	fenceTime DataTimestamp
}

// getRenewalTime returns zero for a version that was not renewed. The time is the writer of a tag timestamp without
// nanoseconds, which sorts below every tag update.
func (id *StateID) getRenewalTime() DataTimestamp {
	if tags := id.Metadata[RegisterTags]; tags.Nanos() == 0 {
		return NewDataTimestamp(tags.writer)
	}
	return DataTimestamp{}
}

// needsRenewal reports whether a fence has refused the commit, and the other healthy slots are too few.
func (c *committer) needsRenewal() bool {
	return !c.renewal.fenceTime.IsZero() && c.renewal.count < maxRenewalCount && (c.holders|c.commitPending&^c.Slow).Count() < CommitQuorum &&
		!mutation.IsDisabled("a fenced version is renewed")
}

// renewVersion repeats the reservation, the check of the client and the commit. The reservation lets a conditional change
// that follows a failure fence the renewed version too.
func (c *committer) renewVersion() {
	nanos := c.renewal.fenceTime.Nanos()
	c.renewal.count, c.renewal.fenceTime = c.renewal.count+1, DataTimestamp{}
	c.state.ID.Metadata[RegisterTags] = NewMetadataTimestamp(0, nanos)
	c.reservation = &Consensus{Reserved: Reservation{Write: StateID{Version: c.state.ID.Version}}}
	if !mutation.IsDisabled("a renewal is reserved") {
		c.reservation.Reserved.Write.Metadata[RegisterHeaders].SetNanos(nanos)
	}
	c.startRound()
}
