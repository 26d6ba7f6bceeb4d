package change

import (
	"time"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// A change polls the probe of its client at doubling intervals between these bounds.
const minProbePollInterval, maxProbePollInterval = 125 * time.Microsecond, 16 * time.Millisecond

// clientProbe is the wait of a change for proof that its client still waited at the first call of pollClient.
type clientProbe struct{ startTime, pollInterval time.Duration }

// pollClient reports whether the change may continue. If not, the next call is due after pollInterval. client may be nil.
func (p *clientProbe) pollClient(client protocol.Client) (isAnswered bool) {
	isAnswered = client == nil || mutation.IsDisabled("a change waits for the probe of its client") || client.PollProbe(&p.startTime)
	if !isAnswered && !p.isPending() {
		// A client or a load balancer on the same machine may have acknowledged the probe during its sending.
		isAnswered = client.PollProbe(&p.startTime)
	}
	if isAnswered {
		*p = clientProbe{}
		return true
	}
	p.pollInterval = min(max(2*p.pollInterval, minProbePollInterval), maxProbePollInterval)
	return false
}

func (p *clientProbe) isPending() bool { return p.pollInterval != 0 }

// hasEarlierProof reports whether the change needs no probe. Every change of the key that has begun since Origin.ConnectedAt
// has then met its reservation, or is going to. The holders of a proposal that was not kept have reserved another timestamp.
func (c *committer) hasEarlierProof() bool {
	requiredCount, uncontended := protocol.CommitQuorum, c.proposal.uncontended
	if mutation.IsDisabled("an earlier proof needs 10 uncontended slots") {
		requiredCount--
	}
	if !mutation.IsDisabled("an earlier proof holds only for a kept proposal") {
		uncontended &= c.proposal.holders
	}
	return uncontended.Count() >= requiredCount && !mutation.IsDisabled("an uncontended change needs no probe")
}

// pollBaseProof reports whether c may propose a successor of its base. If not, the next call is due after the
// pollInterval of its probe.
//
// A successor replaces only its base, so it undoes no write that began after the client left if the client still waited
// when the base existed. Later ballots repeat the same proposal without a probe. Another is needed only if the condition
// also holds for a newer base. A change of an upload's record replaces no version, and needs no proof.
func (c *ConditionalChange) pollBaseProof() (isConfirmed bool) {
	client, base := c.write.origin.Client, c.base.ID.Version
	if client == nil || !c.writesVersion() || c.ownBallot != (protocol.Ballot{}) && mutation.IsDisabled("the proof of a client holds for one base") {
		return true
	}
	if c.probedBase != base {
		c.probedBase, c.isProbeAnswered, c.write.probe = base, false, clientProbe{}
	}
	if !base.IsZero() && client.HasReceivedVersion(base.ID) && !mutation.IsDisabled("a client that has received the base needs no probe") {
		c.write.probe = clientProbe{} // The acknowledgement of that response can arrive during a probe.
		return true
	}
	// Every absent key has the zero version, so that of an earlier ballot may have been another base.
	c.isProbeAnswered = c.isProbeAnswered && c.base.IsLive() || c.write.probe.pollClient(client)
	return c.isProbeAnswered
}

// ClientChecker is an Operation that may call Client.IsCanceled.
type ClientChecker interface {
	// GetUncheckedClient returns the client until the check that precedes the first irrevocable step, and then nil.
	GetUncheckedClient() protocol.Client
}

// GetUncheckedClient implements ClientChecker.
func (c *committer) GetUncheckedClient() protocol.Client {
	if c.committing && c.reservation == nil {
		return nil
	}
	return c.origin.Client
}

// GetUncheckedClient implements ClientChecker.
func (c *ConditionalChange) GetUncheckedClient() protocol.Client {
	if c.own != nil {
		return nil
	}
	return c.write.origin.Client
}
