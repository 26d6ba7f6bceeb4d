package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

func TestStepsAreDelayedOnlyWhileMostRepliesAreLate(t *testing.T) {
	c, now := congestionControl{timing: protocol.DefaultTiming}, time.Now()
	c.recordScan(4, 9, now)
	c.recordScan(0, 0, now)
	require.Zero(t, c.getDelay(now), "a minority lags, or no peer replies")

	for range 10 {
		c.recordScan(5, 1, now)
	}
	require.Equal(t, 2*c.timing.Deadline, c.getDelay(now))
	require.Zero(t, c.getDelay(now.Add(5*c.timing.Deadline)), "no late reply for five deadlines")

	for range 40 {
		c.recordScan(0, 13, now)
	}
	require.Less(t, c.getDelay(now), c.timing.Deadline/50)
}
