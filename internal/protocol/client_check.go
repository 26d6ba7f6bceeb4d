package protocol

import (
	"time"

	"ecstore/internal/base/mutation"
)

// A change polls the probe of its client at doubling intervals between these bounds.
const minProbePollInterval, maxProbePollInterval = 500 * time.Microsecond, 16 * time.Millisecond

// maxProposalProofAge is the maxProofAge of a conditional change. With 0, each ballot would last a round trip to its
// client, during which any other prepare outbids it.
const maxProposalProofAge = 250 * time.Millisecond

// ProbedClient is a Client whose disconnection the network can hide.
type ProbedClient interface {
	Client
	// PollProbe reports whether the client is known to have waited at *startTime - maxProofAge or later, and otherwise probes it.
	// If *startTime is 0, it first stores its own monotonic time there. It must not block, and is not called once the Operation is done.
	PollProbe(startTime *time.Duration, maxProofAge time.Duration) (isAnswered bool)
}

// clientProbe is the wait of a change for a ProbedClient, directly before its first irrevocable step.
type clientProbe struct{ startTime, pollInterval time.Duration }

// pollClient reports whether the change may continue. If not, the next call is due after pollInterval.
func (p *clientProbe) pollClient(client Client, maxProofAge time.Duration) (isAnswered bool) {
	if mutation.IsDisabled("the probe of a client follows the reservation") {
		maxProofAge = maxProposalProofAge
	}
	if probed, isProbed := client.(ProbedClient); !isProbed || mutation.IsDisabled("a change waits for the probe of its client") || probed.PollProbe(&p.startTime, maxProofAge) {
		*p = clientProbe{}
		return true
	}
	p.pollInterval = min(max(2*p.pollInterval, minProbePollInterval), maxProbePollInterval)
	return false
}

func (p *clientProbe) isPending() bool { return p.pollInterval != 0 }

// ClientChecker is an Operation that may call Client.IsDisconnected.
type ClientChecker interface {
	// GetUncheckedClient returns the client until the check that precedes the first irrevocable step, and then nil.
	GetUncheckedClient() Client
}

// GetUncheckedClient implements ClientChecker.
func (c *committer) GetUncheckedClient() Client {
	if c.committing && c.reservation == nil {
		return nil
	}
	return c.origin.Client
}

// GetUncheckedClient implements ClientChecker.
func (c *ConditionalChange) GetUncheckedClient() Client {
	if c.own != nil {
		return nil
	}
	return c.write.origin.Client
}
