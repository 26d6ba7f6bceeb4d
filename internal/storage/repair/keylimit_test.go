package repair

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine"
	"ecstore/internal/testutil/virtualtime"
)

// restartWithKeyLimit restarts s, and gives only that boot maxKeyCount.
func (c *testCluster) restartWithKeyLimit(s *testServer, maxKeyCount int64) {
	c.stop(s)
	c.storeOverrides = []func(*engine.Options){func(options *engine.Options) { options.MaxKeyCount = maxKeyCount }}
	c.start(s)
	c.storeOverrides = nil
}

func TestServerAtItsKeyLimitCatchesUp(t *testing.T) {
	virtualtime.Test(t, testServerAtItsKeyLimitCatchesUp)
}

func testServerAtItsKeyLimitCatchesUp(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	c.stop(c.servers[0])
	c.putObjects("tile", 20)
	c.restartWithKeyLimit(c.servers[0], 5)
	c.waitForRepair()
	c.stop(c.servers[10:]...)
	c.checkObjects()
}

func TestServerAtItsKeyLimitDoesNotStopReclamation(t *testing.T) {
	virtualtime.Test(t, testServerAtItsKeyLimitDoesNotStopReclamation)
}

func testServerAtItsKeyLimitDoesNotStopReclamation(t *testing.T) {
	// 13 servers repeat their passes over a backlog that never shrinks, while each query needs 14 replies within a deadline.
	c := startCluster(t, 1, protocol.Timing{Deadline: testTiming.Deadline, ReclaimAge: 3 * testTiming.Deadline})
	c.putObject("b/first", 1)
	c.restartWithKeyLimit(c.servers[0], 1)
	c.waitForRepair()

	// The full server lacks these objects, so the backlog of each other server takes two pages.
	var writes errgroup.Group
	writes.SetLimit(8)
	for index := range protocol.MaxScanEntries + 8 {
		writes.Go(func() error {
			c.retry(func() error {
				_, err := c.tryPut(fmt.Sprint("b/tile", index), []byte("tile"), object.PartIdentity{})
				return err
			})
			return nil
		})
	}
	require.NoError(t, writes.Wait())
	c.deleteObject("b/tile0")
	c.waitUntil(func(t require.TestingT) {
		for _, s := range c.servers {
			require.True(t, new(getState(t, s, "b/tile0")).IsEmpty(), s.node.Name)
		}
	})
	require.Greater(t, c.servers[1].server.GetStore().GetStats().NeedsRepairCount, int64(protocol.MaxScanEntries))
}
