package bench

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestThreadWithoutConnectionsActivatesOneStandbyThread(t *testing.T) {
	var loop openLoop
	loop.activeThreadCount.Store(1)
	pools := []*workerPool{{freeConnections: 1}, {freeConnections: 1}, {freeConnections: 1}}
	require.Zero(t, loop.updateStandby(pools[0], 0))
	require.Equal(t, standbyDelay, loop.updateStandby(pools[1], 1))

	pools[0].freeConnections = 0
	for range 2 {
		require.Zero(t, loop.updateStandby(pools[0], 0))
		require.Zero(t, loop.updateStandby(pools[1], 1))
		require.Equal(t, standbyDelay, loop.updateStandby(pools[2], 2))
	}
}
