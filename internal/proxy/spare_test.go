package proxy

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSpareVotesKeepTheMeanAtSix(t *testing.T) {
	const readCount = 200_000
	for extraPerTen, expectedMean := range map[int]float64{0: 6, 5: 6, 25: 7.5} {
		var policy spareVotePolicy
		total := 0
		for index := range readCount {
			requestCount := 5 + policy.chooseSpareVotes(nil) + (index%10+extraPerTen)/10
			policy.observeRequests(requestCount)
			total += requestCount
		}
		require.InDelta(t, expectedMean, float64(total)/readCount, 0.1, "extra_per_ten=%d", extraPerTen)
	}
}

func TestOnlyConsecutiveOverwritesMakeAReadAskAllSlots(t *testing.T) {
	var policy spareVotePolicy
	var streak overwriteStreak
	for _, step := range []struct {
		isOverwritten bool
		expected      int
	}{{true, 1}, {false, 1}, {true, 1}, {true, 9}, {true, 9}, {false, 1}} {
		streak.observeRead(step.isOverwritten)
		require.Equal(t, step.expected, policy.chooseSpareVotes(&streak))
	}
}
