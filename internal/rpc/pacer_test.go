package rpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSweepIntervalFollowsTheUtilization(t *testing.T) {
	busy := traffic{linkCount: 14, writeCount: 14 * 10, callCount: 14 * 160}
	busyPeers := busy
	busyPeers.peerUtilizationSum = 0.75 * saturatedUtilization * float64(busy.writeCount)
	for name, test := range map[string]struct {
		elapsed     time.Duration
		traffic     traffic
		utilization float64
		expected    time.Duration
	}{
		"no traffic":         {time.Second, traffic{}, 1, 0},
		"idle processors":    {pacingWindow, busy, 0.2, 0},
		"half load":          {pacingWindow, busy, saturatedUtilization / 2, halfLoadInterval},
		"busy servers":       {pacingWindow, busyPeers, 0.2, 3 * halfLoadInterval},
		"saturation":         {pacingWindow, busy, 1, 160 * intervalPerCall},
		"full batches":       {pacingWindow, traffic{linkCount: 14, writeCount: 14 * 10, callCount: 14 * 10 * fullBatchCallCount}, 1, pacingWindow / 10},
		"very high rate":     {pacingWindow, traffic{linkCount: 14, writeCount: 14 * 10, callCount: 14 * 5000}, 1, minFullBatchInterval},
		"low rate":           {pacingWindow, traffic{linkCount: 14, writeCount: 14 * 10, callCount: 14 * 20}, 1, 20 * intervalPerCall},
		"sequential caller":  {pacingWindow, traffic{linkCount: 14, writeCount: 14 * 300, frameCount: 14 * 450, callCount: 14 * 300}, 1, 0},
		"many peers":         {pacingWindow, traffic{linkCount: 600, writeCount: 14 * 200, callCount: 14 * 400}, 1, 0},
		"burst then silence": {time.Second, busy, 1, 0},
	} {
		require.InDelta(t, test.expected, test.traffic.computeSweepInterval(test.elapsed, test.utilization), 1, name)
	}
}

func TestUtilizationReplacesOnlyTheReplyDelay(t *testing.T) {
	callID := channelID(0xffff).tagCallID(1<<replyDelayShift - 1)
	for utilization, expected := range map[float64]float64{0: 0, 0.78: 0.75, 1: 15.0 / 16} {
		replyID := replaceReplyDelay(callID|encodeReplyDelay(5*time.Millisecond), utilization)
		require.Equal(t, expected, decodeUtilization(replyID))
		require.Equal(t, callID, replaceReplyDelay(replyID, 0))
	}
}

func TestPacerSeparatesSweepsByItsInterval(t *testing.T) {
	p := pacer{windowStartTime: ReadClock() + time.Hour}
	p.interval.Store(int64(minFullBatchInterval))
	defer p.timer.Close()
	start := time.Now()
	for range 11 {
		p.waitForSweep()
	}
	require.GreaterOrEqual(t, time.Since(start), 10*minFullBatchInterval)
}
