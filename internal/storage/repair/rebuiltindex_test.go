package repair

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/testutil/knownissue"
	"ecstore/internal/testutil/virtualtime"
)

func TestServerWithARebuiltIndexDropsThePartitionsThatItHasLost(t *testing.T) {
	virtualtime.Test(t, testServerWithARebuiltIndexDropsThePartitionsThatItHasLost)
}

func testServerWithARebuiltIndexDropsThePartitionsThatItHasLost(t *testing.T) {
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
	virtualtime.Test(t, testAllServersRebuildTheirIndexesInOneRestart)
}

func testAllServersRebuildTheirIndexesInOneRestart(t *testing.T) {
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

func TestKnownIssueFiveCorruptStateLogsStopARestartedPartition(t *testing.T) {
	virtualtime.Test(t, testKnownIssueFiveCorruptStateLogsStopARestartedPartition)
}

func testKnownIssueFiveCorruptStateLogsStopARestartedPartition(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	c.putObject("b/damaged", 100)
	c.putObject("b/intact", 100)
	c.waitForRepair()
	c.stop(c.servers...)
	for _, s := range c.servers[:protocol.MaxStaleServers] {
		require.True(t, flipBit(t, s.disk, storePath+"/states", []byte("b/damaged")))
	}
	c.start(c.servers...)
	knownissue.ExpectFailure(t, func(t assert.TestingT) {
		_, _, err := c.getObject("b/intact")
		assert.NoError(t, err)
	})
}
