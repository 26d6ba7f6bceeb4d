package change

import (
	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

// A fence cannot tell a failed change from a slow one, or from one with a wrong clock. Only the writer can: if its client
// still waits after a fence has refused it, that fence belongs to no later change. The writer then renews its version, which
// keeps its position. See docs/formats/fences.md.

// maxRenewalCount keeps the tags of the renewals above TagConfirm.
const maxRenewalCount = int(tagReserve-quorum.TagConfirm-1) / 2

// renewal is the state of a committer that may have to pass fences.
type renewal struct {
	// isAllowed is set for the own version of a PUT or DELETE that has a client.
	isAllowed bool
	count     int
	// fenceTime is the latest time of a state that has refused the commit of the present round, or zero.
	fenceTime protocol.DataTimestamp
}

// needsRenewal reports whether a fence has refused the commit, and the other healthy slots are too few.
func (c *committer) needsRenewal() bool {
	return !c.renewal.fenceTime.IsZero() && c.renewal.count < maxRenewalCount && (c.holders|c.commitPending&^c.Slow).Count() < protocol.CommitQuorum &&
		!mutation.IsDisabled("a fenced version is renewed")
}

// renewVersion repeats the reservation, the check of the client and the commit. The reservation lets a conditional change
// that follows a failure fence the renewed version too.
func (c *committer) renewVersion() {
	nanos := c.renewal.fenceTime.Nanos()
	c.renewal.count, c.renewal.fenceTime = c.renewal.count+1, protocol.DataTimestamp{}
	c.state.ID.Metadata[protocol.RegisterTags] = protocol.NewMetadataTimestamp(0, nanos)
	c.reservation = &protocol.Consensus{Reserved: protocol.Reservation{Write: protocol.StateID{Version: c.state.ID.Version}}}
	if !mutation.IsDisabled("a renewal is reserved") {
		c.reservation.Reserved.Write.Metadata[protocol.RegisterHeaders].SetNanos(nanos)
	}
	c.startRound()
}
