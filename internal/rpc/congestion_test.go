package rpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCongestionIntervalNeedsSlowRepliesAndBusyPeers(t *testing.T) {
	const millisecond = time.Millisecond
	for name, test := range map[string]struct {
		replyLatency          time.Duration
		peerCount, frameCount int
		expected              time.Duration
	}{
		"prompt replies":   {millisecond, 14, 600_000, 0},
		"quiet peers":      {10 * millisecond, 600, 6_000, 0},
		"congested":        {30 * millisecond, 600, 50_000, 15 * millisecond},
		"stalled":          {2 * time.Second, 600, 50_000, maxCongestionInterval},
		"after congestion": {2 * time.Second, 600, 14, 0},
	} {
		require.Equal(t, test.expected, computeCongestionInterval(time.Second, test.replyLatency, test.peerCount, test.frameCount), name)
	}
}
