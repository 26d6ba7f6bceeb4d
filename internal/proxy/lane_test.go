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
