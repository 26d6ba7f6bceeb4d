package rpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSweepIntervalFollowsLoad(t *testing.T) {
	for name, test := range map[string]struct {
		elapsed                           time.Duration
		linkCount, frameCount, writeCount int
		expected                          time.Duration
	}{
		"idle":               {time.Second, 0, 0, 0, 0},
		"low rate":           {pacingWindow, 14, 14 * 40, 14 * 20, 0},
		"sequential caller":  {pacingWindow, 14, 14 * 300, 14 * 300, 0},
		"many peers":         {pacingWindow, 600, 14 * 460, 14 * 300, 0},
		"burst then silence": {time.Second, 14, 14 * 460, 14 * 20, 0},
		"medium rate":        {pacingWindow, 14, 14 * 200, 14 * 50, 600 * time.Microsecond},
		"peak rate":          {pacingWindow, 14, 14 * 5000, 14 * 20, maxSweepInterval},
	} {
		require.Equal(t, test.expected, computeSweepInterval(test.elapsed, test.linkCount, test.frameCount, test.writeCount), name)
	}
}

func TestPacerSeparatesSweepsByItsInterval(t *testing.T) {
	p := pacer{windowStartTime: readClock() + time.Hour}
	p.interval.Store(int64(maxSweepInterval))
	defer p.closeTimer()
	start := time.Now()
	for range 11 {
		p.waitForSweep()
	}
	require.GreaterOrEqual(t, time.Since(start), 10*maxSweepInterval)
}
