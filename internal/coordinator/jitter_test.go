package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// observeReplies feeds votes and fetches with the given median. Every tenth of a late class takes ten times as long.
func observeReplies(c *Cluster, median time.Duration, hasLateVotes, hasLateFetches bool) {
	for index := range 8 * lateFractionSampleCount {
		for class, hasLateReplies := range [...]bool{classRead: hasLateVotes, classFetch: hasLateFetches} {
			latency := median
			if hasLateReplies && index%10 == 0 {
				latency *= 10
			}
			c.latencies[class].moveMedian(latency)
			c.detectJitter(trafficClass(class), latency, getUptime())
		}
	}
}

func TestJitterNeedsLateVotesAndPromptDisks(t *testing.T) {
	cluster := newFixture(t, 0).cluster
	for _, step := range []struct {
		median                                 time.Duration
		hasLateVotes, hasLateFetches, expected bool
	}{
		{4 * time.Millisecond, false, false, false},
		{4 * time.Millisecond, true, true, true},
		{4 * time.Millisecond, false, true, false},
		{time.Millisecond, true, true, false},
	} {
		observeReplies(cluster, step.median, step.hasLateVotes, step.hasLateFetches)
		require.Equal(t, step.expected, cluster.hasJitter.Load(), "%+v", step)
	}
	cluster.ReportOverload(time.Hour)
	observeReplies(cluster, 4*time.Millisecond, true, true)
	require.False(t, cluster.hasJitter.Load())
}

func TestQueueingDisksEndJitter(t *testing.T) {
	cluster := newFixture(t, 0).cluster
	observeReplies(cluster, 4*time.Millisecond, true, true)
	require.Less(t, cluster.getHedgeCost(classFetch), int64(diskCost))
	for range lateFractionSampleCount / 4 {
		cluster.detectJitter(classFetch, 40*time.Millisecond, getUptime())
	}
	require.EqualValues(t, diskCost, cluster.getHedgeCost(classFetch))
	require.Equal(t, cluster.getHedgeDelay(classFetch), cluster.getFirstHedgeDelay(classFetch))
}

func TestEarlyHedgesLeaveHalfOfTheBudget(t *testing.T) {
	cluster := newFixture(t, 0).cluster
	observeReplies(cluster, 4*time.Millisecond, true, true)
	require.InEpsilon(t, 8*time.Millisecond+hedgeMargins[classRead], cluster.getFirstHedgeDelay(classRead), 0.1)
	require.Equal(t, cluster.getHedgeDelay(classWrite), cluster.getFirstHedgeDelay(classWrite))
	cluster.hedges.usedTokens.Store(maxHedgeTokens / 2)
	require.Equal(t, cluster.getHedgeDelay(classRead), cluster.getFirstHedgeDelay(classRead))
}

func TestOnlyRemoteServersShowJitter(t *testing.T) {
	f := newFixture(t, 0)
	for _, f.run.Nodes[0].isLoopback = range []bool{true, false} {
		for index := range 8 * latencySampling * lateFractionSampleCount {
			f.run.recordLatency(0, classRead, nil, [...]time.Duration{4, 4, 4, 40}[index%4]*time.Millisecond)
		}
		require.Equal(t, !f.run.Nodes[0].isLoopback, f.cluster.hasJitter.Load())
	}
}

func TestSpareVotesOutlastJitterButNotOverload(t *testing.T) {
	cluster := newFixture(t, 0).cluster
	require.False(t, cluster.NeedsSpareVotes())
	start := getUptime()
	observeReplies(cluster, 4*time.Millisecond, true, true)
	observeReplies(cluster, 4*time.Millisecond, false, false)
	require.False(t, cluster.hasJitter.Load())
	require.True(t, cluster.needsSpareVotesAt(start+spareVoteDuration/2))
	require.False(t, cluster.needsSpareVotesAt(getUptime()+spareVoteDuration))

	cluster.ReportOverload(time.Hour)
	require.False(t, cluster.needsSpareVotesAt(start+spareVoteDuration/2))
}
