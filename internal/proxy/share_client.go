package proxy

import (
	"time"

	"ecstore/internal/object"
)

// maxSharedProbeDelay exceeds the round trip to a distant client.
const maxSharedProbeDelay = 500 * time.Millisecond

// roundClient is the client of the change that runs a sharedRound. It releases the other members if a probe is overdue.
type roundClient struct {
	object.Client
	// probeOverdue is that of the round, and nil once it is closed.
	probeOverdue chan struct{}
	probeStart   time.Time
}

// wrapClient returns the client for the change that runs round, which may be nil.
func wrapClient(client object.Client, round *sharedRound) object.Client {
	if client != nil && round != nil {
		return &roundClient{Client: client, probeOverdue: round.probeOverdue}
	}
	return client
}

// PollProbe implements object.Client.
func (c *roundClient) PollProbe(startTime *time.Duration) (isAnswered bool) {
	if *startTime == 0 {
		c.probeStart = time.Now()
	}
	isAnswered = c.Client.PollProbe(startTime)
	if !isAnswered && c.probeOverdue != nil && time.Since(c.probeStart) >= maxSharedProbeDelay {
		close(c.probeOverdue)
		c.probeOverdue = nil
	}
	return isAnswered
}
