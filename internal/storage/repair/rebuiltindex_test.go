package repair

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

func TestServerWithARebuiltIndexDropsThePartitionsThatItHasLost(t *testing.T) {
	c := startClusterOfSize(t, protocol.SlotCount+1, 1, testTiming)
	c.putObjects("tile", 5)
	c.waitForRepair()
	dead := c.getHolders("b/tile-0")[3]
	c.stop(dead)
	c.setDown(dead)
	c.setNodeState(placement.StateDead, dead)
	c.waitForRepair()

	request, err := dead.disk.Create(storePath+"/REBUILD", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, request.Close())
	c.start(dead)
	require.NotNil(t, dead.server.GetPartition(0), "without a view it serves no fragment")
	c.waitUntil(func(t require.TestingT) { require.Zero(t, countKeys(dead)) })
	c.checkObjects()
}

func TestAllServersRebuildTheirIndexesInOneRestart(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	c.putObjects("tile", 5)
	c.stop(c.servers...)
	for _, s := range c.servers {
		require.NoError(t, s.disk.RemoveAll(storePath+"/index"))
	}
	c.start(c.servers...)
	for _, s := range c.servers {
		require.LessOrEqual(t, s.server.GetPartition(0).ReplicaState, protocol.ReplicaStale)
	}
	c.waitForRepair()
	c.checkObjects()
}
