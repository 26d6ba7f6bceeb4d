package repair

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/control"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/testutil/virtualtime"
)

func TestFiftyServersRestartUnderReadsWithABacklog(t *testing.T) {
	virtualtime.Test(t, testFiftyServersRestartUnderReadsWithABacklog)
}

func testFiftyServersRestartUnderReadsWithABacklog(t *testing.T) {
	// Four racks have 52 servers, and 4 slots of every partition.
	const rackSize, restartedRackCount, keyCount = 13, 4, 400
	c := startClusterOfSize(t, rackSize*protocol.SlotCount, rackSize, protocol.DefaultTiming)
	var restarted, stoppedLater []*testServer
	for index, s := range c.servers {
		if rack := index % protocol.SlotCount; rack < restartedRackCount {
			restarted = append(restarted, s)
		} else if rack < 2*restartedRackCount {
			stoppedLater = append(stoppedLater, s)
		}
	}
	setRepairRate := func(bytesPerSecond int64) {
		c.control.change(func(_ *placement.Map, settings *control.Settings) { settings.RepairBytesPerSecond = bytesPerSecond })
	}
	c.putObjects("tile", keyCount)
	c.stop(restarted...)
	c.putObjects("tile", keyCount)
	setRepairRate(100)

	ctx, stopReads := context.WithCancel(t.Context())
	var reader sync.WaitGroup
	defer reader.Wait()
	defer stopReads()
	reader.Go(func() {
		for ctx.Err() == nil {
			for key, expected := range c.objects {
				actual, _, err := c.getObject(key)
				if !assert.NoError(t, err, key) || !assert.Equal(t, string(expected), string(actual), key) {
					return
				}
				time.Sleep(time.Millisecond)
			}
		}
	})
	countRebuilt := func() (fragmentCount int64) {
		for _, s := range restarted {
			fragmentCount += s.service.GetStatus().Repair.RebuiltFragments
		}
		return fragmentCount
	}
	c.start(restarted...)
	c.waitForVoters(restarted...)
	time.Sleep(2 * c.timing.GetRecoveryInterval())
	require.Less(t, countRebuilt(), int64(keyCount), "the rate limit must hold back most of the backlog")

	setRepairRate(0)
	c.waitForRepair()
	require.EqualValues(t, restartedRackCount*keyCount, countRebuilt())
	c.stop(stoppedLater...)
	c.checkObjects()
}
