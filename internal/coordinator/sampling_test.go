package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSamplesStandForAllRepliesAndFollowTheirRate(t *testing.T) {
	var sampler replySampler
	var run Run
	var now time.Duration
	for _, test := range []struct {
		repliesPerSecond, replyCount int
		expectedWeight               int64
	}{{50_000, 100_000, latencySampling}, {400_000, 400_000, 32}, {10_000_000, 1_000_000, maxLatencySampling}, {2_000, 20_000, latencySampling}} {
		var weightSum, lastWeight int64
		for range test.replyCount {
			now += time.Second / time.Duration(test.repliesPerSecond)
			if weight := sampler.drawWeight(run.drawRandom(), now); weight != 0 {
				weightSum, lastWeight = weightSum+weight, weight
			}
		}
		require.InEpsilon(t, test.replyCount, weightSum, 0.1, "replies_per_second=%d", test.repliesPerSecond)
		require.Equal(t, test.expectedWeight, lastWeight, "replies_per_second=%d", test.repliesPerSecond)
	}
}
