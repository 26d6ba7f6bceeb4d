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
		"prompt replies":      {millisecond, 14, 600_000, 0},
		"one group":           {4 * millisecond, 15, 40_000, 2 * millisecond},
		"spike on busy links": {30 * millisecond, 14, 224_000, millisecond},
		"quiet peers":         {10 * millisecond, 600, 6_000, 0},
		"congested":           {30 * millisecond, 600, 50_000, 15 * millisecond},
		"stalled":             {2 * time.Second, 600, 50_000, maxCongestionInterval},
		"after congestion":    {2 * time.Second, 600, 14, 0},
	} {
		require.Equal(t, test.expected, computeCongestionInterval(time.Second, test.replyLatency, test.peerCount, test.frameCount, false), name)
	}
	require.Equal(t, 15*millisecond, computeCongestionInterval(time.Second, 30*millisecond, 14, 224_000, true), "overloaded")
}
