package proxy

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/rpc"
)

type fixedBacklog int

func (b fixedBacklog) CountUnsentBytes(rpc.Lane) int { return int(b) }

func TestUploadsLeaveTheLaneOfReadsWhileItHasABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 100_000
		var p lanePolicy
		p.observeUpload(rpc.LaneInteractive, fixedBacklog(maxUnsentBytes))
		p.observeUpload(rpc.LaneBulk, fixedBacklog(1<<20))
		require.Equal(t, rpc.LaneInteractive, p.chooseLane(size))
		require.Equal(t, rpc.LaneBulk, p.chooseLane(maxInteractiveUpload+1))

		p.observeUpload(rpc.LaneInteractive, fixedBacklog(maxUnsentBytes+1))
		require.Equal(t, rpc.LaneBulk, p.chooseLane(size))
		require.Equal(t, rpc.LaneInteractive, p.chooseLane(maxSaturatedUpload))
		time.Sleep(saturationDuration)
		require.Equal(t, rpc.LaneInteractive, p.chooseLane(size))
	})
}

func TestRareBacklogsAmongManyUploadsDoNotChangeTheLane(t *testing.T) {
	const size, toleratedCount = 100_000, 3
	for name, test := range map[string]struct {
		delay                  time.Duration
		expectedToleratedCount int
	}{
		"next window":  {sampleWindow, toleratedCount},
		"later window": {2 * sampleWindow, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var p lanePolicy
				for range toleratedCount * samplesPerBacklog {
					p.observeUpload(rpc.LaneInteractive, fixedBacklog(0))
				}
				time.Sleep(test.delay)
				for range test.expectedToleratedCount {
					p.observeUpload(rpc.LaneInteractive, fixedBacklog(maxUnsentBytes+1))
				}
				require.Equal(t, rpc.LaneInteractive, p.chooseLane(size))
				p.observeUpload(rpc.LaneInteractive, fixedBacklog(maxUnsentBytes+1))
				require.Equal(t, rpc.LaneBulk, p.chooseLane(size))
			})
		})
	}
}
