package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/testutil/virtualtime"
)

func countKeys(s *testServer) int64 { return s.server.GetStore().GetStats().KeyCount }

func TestDrainCopiesFragmentsUnderWrites(t *testing.T) {
	virtualtime.Test(t, testDrainCopiesFragmentsUnderWrites)
}

func testDrainCopiesFragmentsUnderWrites(t *testing.T) {
	c := startCluster(t, 4, testTiming)
	c.putObjects("tile", 100)
	c.putObject("b/large", 2<<20)
	c.deleteObject("b/tile-7")
	c.waitForRepair()
	drained := c.servers[0]
	added := c.addServer(fault.Settings{}, func(m *placement.Map) { m.Nodes[0].State = placement.StateDraining })
	for start := time.Now(); c.control.GetMap().Nodes[0].State != placement.StateRemoved; time.Sleep(4 * pollInterval) {
		require.Less(t, time.Since(start), waitTimeout)
		c.putObject("b/hot", 10)
	}
	c.waitForRepair()
	c.waitUntil(func(t require.TestingT) { require.Zero(t, countKeys(drained)) })
	require.False(t, drained.server.GetPartition(0).IsHolder)
	status := added.service.GetStatus().Repair
	require.Less(t, status.FetchedBytes, 2*status.RebuiltBytes, "decoding fetches 10 times the bytes")
	c.stop(c.servers[:5]...)
	c.checkObjects()
}

func TestDeadServerIsReplaced(t *testing.T) {
	virtualtime.Test(t, testDeadServerIsReplaced)
}

func testDeadServerIsReplaced(t *testing.T) {
	c := startCluster(t, 4, testTiming)
	c.putObjects("tile", 50)
	dead := c.servers[0]
	c.stop(dead)
	c.putObjects("later", 10)
	c.addServer(fault.Settings{}, func(m *placement.Map) { m.Nodes[0].State = placement.StateRemoved })
	c.waitForRepair()

	// The replaced server comes back with its disk, and gives it up.
	c.start(dead)
	c.waitUntil(func(t require.TestingT) { require.Zero(t, countKeys(dead)) })
	c.stop(c.servers[:5]...)
	c.checkObjects()
}

func TestNewSlotWaitsForTenAdoptions(t *testing.T) {
	virtualtime.Test(t, testNewSlotWaitsForTenAdoptions)
}

func testNewSlotWaitsForTenAdoptions(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	c.putObjects("tile", 5)
	c.stop(c.servers[:5]...)
	added := c.addServer(fault.Settings{}, func(m *placement.Map) { m.Nodes[0].State = placement.StateRemoved })
	c.waitUntil(func(t require.TestingT) {
		require.GreaterOrEqual(t, added.service.GetStatus().Repair.Failures, int64(3))
	})
	require.Equal(t, protocol.ReplicaJoining, added.server.GetPartition(0).ReplicaState)
	c.start(c.servers[1:5]...)
	c.waitForRepair()
	c.checkObjects()
}

func TestMoveWaitsForAFailingDestination(t *testing.T) {
	for name, faults := range map[string]fault.Settings{"disk full": {DiskFull: true}, "fsync fails": {SyncError: true}} {
		virtualtime.Run(t, name, func(t *testing.T) {
			c := startCluster(t, 1, testTiming)
			const keyCount = 20
			c.putObjects("tile", keyCount)
			c.waitForRepair()
			// The destination adopts the move, and its disk fails before it can reach the source.
			drained := c.servers[0]
			added := c.addServer(fault.Settings{BlockOutbound: []string{fault.AllPeers}}, func(m *placement.Map) {
				m.Nodes[0].State = placement.StateDraining
			})
			c.waitUntil(func(t require.TestingT) { require.NotNil(t, added.server.GetPartition(0)) })
			added.faults.SetSettings(faults)
			c.waitUntil(func(t require.TestingT) {
				require.Contains(t, added.service.GetStatus().Repair.LastFailure, "rebuild fragment")
			})
			require.NotContains(t, added.service.GetStatus().Repair.LastFailure, "tile")
			require.Len(t, c.control.GetMap().Moves, 1)
			require.False(t, c.control.GetMap().Moves[0].Copied)
			require.EqualValues(t, keyCount, countKeys(drained))
			require.Zero(t, countKeys(added))

			added.faults.SetSettings(fault.Settings{})
			c.waitForRepair()
			c.stop(c.servers[:5]...)
			c.checkObjects()
		})
	}
}
