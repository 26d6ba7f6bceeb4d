package repair

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/timeout"
	"ecstore/internal/erasure"
	"ecstore/internal/object"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/testutil/knownissue"
	"ecstore/internal/testutil/virtualtime"
)

// layerSize is above the size from which the history links a version instead of copying it.
const layerSize = 3 << 20

func (c *testCluster) putVersion(key string, size int) {
	c.t.Helper()
	data := c.generateBytes(size)
	_, err := c.proxy.Put(object.PutRequest{
		Key: key, Body: bytes.NewReader(data), Size: int64(size), Versioning: new(object.Versioning), Finish: func(uint64) (string, error) { return "", nil },
	})
	require.NoError(c.t, err)
	c.objects[key] = data
}

// openDownload returns the function that reads the present version of key. No byte is fetched before its call.
func (c *testCluster) openDownload(key string) (finishDownload func() error) {
	result, err := c.proxy.Get(object.GetRequest{Key: key, NeedsBody: func(object.Info) bool { return true }})
	require.NoError(c.t, err)
	return func() error {
		defer result.Close()
		return result.Body.WriteRange(io.Discard, 0, result.Size)
	}
}

func TestKnownIssueDownloadIgnoresFragmentsThatAreRebuiltAfterItsStart(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const key = "b/layer"
		c := startCluster(t, 1, testTiming)
		c.putObject(key, layerSize)
		c.waitForRepair()
		time.Sleep(c.timing.GetGracePeriod() + time.Second) // Retired handoffs are released meanwhile.
		for _, s := range c.servers {
			s.setIntercept(func(call rpc.Call, payload []byte) bool { return !isRepairFetch(call, payload) })
		}
		holders := c.getHolders(key)
		c.wipe(holders[:protocol.MaxUnavailableSlots]...)
		c.waitForVoters(c.servers...)
		finishDownload := c.openDownload(key)
		time.Sleep(3 * timeout.StreamKeepAlive)
		c.clearIntercepts()
		c.waitForRepair()
		c.stop(holders[protocol.MaxUnavailableSlots])
		err := finishDownload()
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, err) })
		require.ErrorIs(t, err, object.ErrUnavailable)
		c.checkObjects()
	})
}

func TestKnownIssueDrainEndsTheDownloadOfAReplacedVersion(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const key, drainedCount = "b/layer", protocol.MaxUnavailableSlots + 1
		c := startClusterOfSize(t, protocol.SlotCount+drainedCount, 1, testTiming)
		c.putVersion(key, layerSize)
		c.waitForRepair()
		time.Sleep(c.timing.GetGracePeriod() + time.Second) // Retired handoffs are released meanwhile.
		finishReplacedDownload := c.openDownload(key)
		c.putVersion(key, layerSize)
		finishCurrentDownload := c.openDownload(key)
		drained := c.getHolders(key)[:drainedCount]
		c.setNodeState(placement.StateDraining, drained...)
		c.waitForRepair()
		c.stop(drained...)
		require.NoError(t, finishCurrentDownload())
		err := finishReplacedDownload()
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, err) })
		require.ErrorIs(t, err, object.ErrUnavailable)
	})
}

func TestKnownIssueOverwriteCopiesAVersionWithARebuiltFragment(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := startCluster(t, 1, testTiming)
		// measureOverwrite returns the growth of the live bytes on the last server, which is never wiped.
		measureOverwrite := func(key string) int64 {
			c.waitForRepair()
			time.Sleep(c.timing.GetGracePeriod() + time.Second) // Retired handoffs are released meanwhile.
			store := c.servers[protocol.SlotCount-1].server.GetStore()
			previousBytes := store.GetStats().LiveBytes
			c.putVersion(key, 0)
			time.Sleep(10 * time.Millisecond) // The last server need not be in the quorum.
			return store.GetStats().LiveBytes - previousBytes
		}
		c.putVersion("b/rebuilt", layerSize)
		c.putVersion("b/uploaded", layerSize)
		require.Less(t, measureOverwrite("b/uploaded"), int64(erasure.MaxChunkLength))
		c.wipe(c.servers[0])
		addedBytes := measureOverwrite("b/rebuilt")
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Less(t, addedBytes, int64(erasure.MaxChunkLength)) })
	})
}
