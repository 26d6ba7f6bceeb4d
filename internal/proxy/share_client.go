package proxy

import (
	"time"

	"ecstore/internal/coordinator"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

// maxSharedProbeDelay exceeds the round trip to a distant client.
const maxSharedProbeDelay = 500 * time.Millisecond

// roundClient is the client of the change that runs a sharedRound. It releases the other members if a probe is overdue.
type roundClient struct {
	protocol.ProbedClient
	// probeOverdue is that of the round, and nil once it is closed.
	probeOverdue chan struct{}
	probeStart   time.Time
}

// wrapClient returns the client for the change that runs round, which may be nil.
func wrapClient(client object.Client, round *sharedRound) object.Client {
	if probed, isProbed := client.(protocol.ProbedClient); isProbed && round != nil {
		return &roundClient{ProbedClient: probed, probeOverdue: round.probeOverdue}
	}
	return client
}

// PollProbe implements protocol.ProbedClient.
func (c *roundClient) PollProbe(startTime *time.Duration, maxProofAge time.Duration) (isAnswered bool) {
	if *startTime == 0 {
		c.probeStart = time.Now()
	}
	isAnswered = c.ProbedClient.PollProbe(startTime, maxProofAge)
	if !isAnswered && c.probeOverdue != nil && time.Since(c.probeStart) >= maxSharedProbeDelay {
		close(c.probeOverdue)
		c.probeOverdue = nil
	}
	return isAnswered
}

// IsAuthorizationPending implements coordinator.AuthorizedClient.
func (c *roundClient) IsAuthorizationPending() bool {
	authorized, isAuthorized := c.ProbedClient.(coordinator.AuthorizedClient)
	return isAuthorized && authorized.IsAuthorizationPending()
}
