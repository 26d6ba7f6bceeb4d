package proxy

import (
	"cmp"
	"time"

	"ecstore/internal/base/mutation"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

const (
	// maxLocalProbeDelay exceeds the round trip to a client in the same data center.
	maxLocalProbeDelay = 3 * time.Millisecond
	// maxDistantProbeDelay exceeds the round trip to a distant client.
	maxDistantProbeDelay = 500 * time.Millisecond
)

// roundClient is the client of a change that others wait for. Once its probe is overdue, they continue without it.
type roundClient struct {
	object.Client
	// slot is nil once the change has left it. round is nil for a change that has started at once.
	slot          *shareSlot
	round         *sharedRound
	maxProbeDelay time.Duration
	probeStart    time.Time
}

// runRound calls write for the running round of slot, and then finishes that round unless an overdue probe has done so.
func (s *sharer) runRound(slot *shareSlot, round *sharedRound, client object.Client, write writeFunc) (headers string, _ error) {
	if client == nil {
		defer slot.finishRound()
		return write(nil)
	}
	c := &roundClient{Client: client, slot: slot, round: round, maxProbeDelay: cmp.Or(s.maxProbeDelay, maxLocalProbeDelay)}
	defer c.leaveSlot()
	return write(c)
}

// PollProbe implements object.Client.
func (c *roundClient) PollProbe(startTime *time.Duration) (isAnswered bool) {
	if *startTime == 0 {
		c.probeStart = time.Now()
	}
	isAnswered = c.Client.PollProbe(startTime)
	if !isAnswered && c.slot != nil && time.Since(c.probeStart) >= c.maxProbeDelay {
		if c.round != nil {
			close(c.round.probeOverdue)
		}
		c.leaveSlot()
	}
	return isAnswered
}

// GetProofAge implements object.Client.
func (c *roundClient) GetProofAge() (age time.Duration, hasProof bool) {
	if c.needsProbe() {
		return 0, false
	}
	return c.Client.GetProofAge()
}

// HasReceivedVersion implements object.Client.
func (c *roundClient) HasReceivedVersion(id protocol.VersionID) bool {
	return !c.needsProbe() && c.Client.HasReceivedVersion(id)
}

// needsProbe reports whether the change overwrites other members of its round. One of those may have begun after the client
// left, and no server has seen it. Only a probe, which follows the start of the round, excludes that.
func (c *roundClient) needsProbe() bool {
	return c.round != nil && c.round.memberCount > 1 && !mutation.IsDisabled("a shared round needs a proof that follows its members")
}

func (c *roundClient) leaveSlot() {
	if c.slot != nil {
		c.slot.finishRound()
		c.slot = nil
	}
}
