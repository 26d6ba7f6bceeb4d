package repair

import (
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/control"
	"ecstore/internal/erasure"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/protocol/recovery"
	"ecstore/internal/rpc"
	"ecstore/internal/storage/engine"
	"ecstore/internal/testutil/faultfs"
	"ecstore/internal/testutil/virtualtime"
)

// damagedServerCount exceeds the tolerated losses.
const damagedServerCount = protocol.SlotCount - protocol.DataFragmentCount + 1

// putEachKind stores fragments of one stripe, of one record, of several pieces and of several parts.
func (c *testCluster) putEachKind() {
	c.putObject("b/tile", 20_000)
	c.putObject("b/layer", 2*erasure.MaxStripeLength)
	c.putObject("b/large", damagedServerCount*erasure.MaxStripeLength)
	c.composeObject("b/composed", erasure.MaxStripeLength+5, 100)
	c.waitForRepair()
}

func (c *testCluster) scrubAll(generation uint64) {
	c.control.change(func(_ *placement.Map, settings *control.Settings) { settings.ScrubGeneration = generation })
	c.waitUntil(func(t require.TestingT) {
		for _, s := range c.servers {
			require.Equal(t, generation, s.service.GetStatus().ScrubGeneration)
		}
	})
}

// requireIntactFragments waits for repair, and verifies all 14 fragments of every object.
func (c *testCluster) requireIntactFragments() {
	c.waitForRepair()
	for key := range c.objects {
		for slot, s := range c.getHolders(key) {
			layout := erasure.NewLayout(getState(c.t, s, key).State.Marker)
			require.True(c.t, layout.VerifyFragment(protocol.Slot(slot), readOnlyFragment(c.t, s, key)), "key=%q slot=%d", key, slot)
		}
	}
}

func TestTransientReadErrorsLoseNoFragment(t *testing.T) {
	virtualtime.Test(t, testTransientReadErrorsLoseNoFragment)
}

func testTransientReadErrorsLoseNoFragment(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	failing := c.servers[:damagedServerCount]
	c.stop(failing...)
	for _, s := range failing {
		s.disk = faultfs.Wrap(s.disk)
	}
	c.start(failing...)
	c.putEachKind()
	setReadError := func(err error) {
		for _, s := range failing {
			s.disk.(*faultfs.FS).SetReadError(".segment", err)
		}
	}
	setReadError(syscall.EIO)
	// The read succeeds only if the write has left a handoff fragment that is still in its grace period.
	data, _, err := c.getObject("b/tile")
	require.True(t, err != nil || slices.Equal(c.objects["b/tile"], data))
	setReadError(syscall.EBADMSG)
	c.scrubAll(1)
	for _, s := range failing {
		require.GreaterOrEqual(t, s.service.GetStatus().Repair.DamagedFragments, int64(len(c.objects)))
	}
	// A restart ends the grace period of any fragment that was dropped.
	c.stop(failing...)
	setReadError(nil)
	c.start(failing...)
	c.checkObjects()
	c.requireIntactFragments()
}

func TestCorruptChunksInDifferentStripesAreRepaired(t *testing.T) {
	for name, findDamage := range map[string]func(c *testCluster){
		"scrub":    func(c *testCluster) { c.scrubAll(1) },
		"download": (*testCluster).checkObjects,
	} {
		virtualtime.Run(t, name, func(t *testing.T) {
			c := startCluster(t, 1, testTiming)
			const key = "b/large"
			c.putObject(key, damagedServerCount*erasure.MaxStripeLength)
			c.waitForRepair()
			damaged := c.getHolders(key)[:damagedServerCount]
			for slot, s := range damaged {
				require.True(t, flipBit(t, s.disk, storePath, c.objects[key][(slot*damagedServerCount+slot)*erasure.MaxChunkLength:][:100]))
			}
			// A download skips the chunks of a slow server. findDamage reports to t, so it must run in this goroutine.
			deadline := time.Now().Add(waitTimeout)
			for slot, s := range damaged {
				for findDamage(c); s.service.GetStatus().Repair.DamagedFragments == 0; findDamage(c) {
					require.True(t, time.Now().Before(deadline), "slot %d has reported no damaged fragment", slot)
					time.Sleep(pollInterval)
				}
			}
			for _, s := range damaged {
				require.EqualValues(t, 1, s.service.GetStatus().Repair.DamagedFragments)
			}
			c.requireIntactFragments()
		})
	}
}

func TestMissingSegmentsAreRebuiltWithoutARead(t *testing.T) {
	virtualtime.Test(t, testMissingSegmentsAreRebuiltWithoutARead)
}

func testMissingSegmentsAreRebuiltWithoutARead(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	c.putEachKind()
	for servers := range slices.Chunk(c.servers[:damagedServerCount], protocol.MaxUnavailableSlots) {
		c.stop(servers...)
		for _, s := range servers {
			require.NoError(t, s.disk.RemoveAll(storePath+"/segments"))
		}
		c.start(servers...)
		c.requireIntactFragments()
	}
}

func TestLostIndexesLoseNoObject(t *testing.T) {
	virtualtime.Test(t, testLostIndexesLoseNoObject)
}

func testLostIndexesLoseNoObject(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	c.putEachKind()
	c.putObject("b/garbage", 30<<20)
	c.deleteObject("b/garbage")
	damaged := c.servers[:damagedServerCount]
	c.waitUntil(func(t require.TestingT) {
		for _, s := range damaged {
			stats := s.server.GetStore().GetStats()
			require.True(t, stats.CompactedBytes > 0 && stats.DiskBytes < 2<<20, "%+v", stats)
		}
	})
	c.stop(damaged...)
	for _, s := range damaged {
		require.NoError(t, s.disk.RemoveAll(storePath+"/index"))
	}
	c.start(damaged...)
	c.requireIntactFragments()
}

func TestReplacedIndexStaysUntilTheServerHasCaughtUp(t *testing.T) {
	virtualtime.Test(t, testReplacedIndexStaysUntilTheServerHasCaughtUp)
}

func testReplacedIndexStaysUntilTheServerHasCaughtUp(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	c.putObjects("b/", 3)
	rebuilt := c.servers[0]
	c.stop(c.servers...)
	request, err := rebuilt.disk.Create(storePath+"/REBUILD", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, request.Close())
	listReplaced := func(t require.TestingT) []string {
		names, err := rebuilt.disk.List(storePath)
		require.NoError(t, err)
		return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".damaged") })
	}
	c.start(rebuilt)
	time.Sleep(2 * testTiming.Deadline)
	require.Len(t, listReplaced(t), 2)
	c.start(c.servers[1:]...)
	c.waitUntil(func(t require.TestingT) { require.Empty(t, listReplaced(t)) })
	c.checkObjects()
}

func TestScrubRunsAfterTheGenerationIsRestored(t *testing.T) {
	virtualtime.Test(t, testScrubRunsAfterTheGenerationIsRestored)
}

func testScrubRunsAfterTheGenerationIsRestored(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	c.putObject("b/tile", 20_000)
	c.waitForRepair()
	c.scrubAll(5)
	require.True(t, flipBit(t, c.getHolders("b/tile")[0].disk, storePath, c.objects["b/tile"][:100]))
	c.scrubAll(2)
	c.requireIntactFragments()
}

func TestPeriodicScrubIgnoresTheWallClock(t *testing.T) {
	virtualtime.Test(t, testPeriodicScrubIgnoresTheWallClock)
}

func testPeriodicScrubIgnoresTheWallClock(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	service := c.servers[0].service
	service.saveScrubState(&scrubState{started: time.Now().Add(10 * scrubPeriod), age: scrubPeriod - time.Hour})
	state, err := service.loadScrubState()
	require.NoError(t, err)
	state.startIfDue(0, time.Minute)
	require.False(t, state.isRunning)
	state.startIfDue(0, time.Hour)
	require.True(t, state.isRunning)
}

func TestRebuildOfTheLargestObjectFitsThePieceLimit(t *testing.T) {
	virtualtime.Test(t, testRebuildOfTheLargestObjectFitsThePieceLimit)
}

func testRebuildOfTheLargestObjectFitsThePieceLimit(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	const key, size, maxObjectSize = "b/large", 25 << 20, 5 << 40
	c.putObject(key, size)
	c.waitForRepair()
	c.wipe(c.servers[0])
	c.requireIntactFragments()
	var pieceLengths []int
	require.NoError(t, c.servers[0].server.GetStore().Scrub(t.Context(), engine.ScrubOptions{Pace: func(_ string, byteCount int) error {
		pieceLengths = append(pieceLengths, byteCount)
		return nil
	}}))
	require.Greater(t, len(pieceLengths), 1)
	// The short last stripe of a part can shorten a piece by up to one chunk.
	largest := erasure.NewPartLayout(0, 0, maxObjectSize)
	require.Less(t, largest.GetFragmentSize()/int64(pieceLengths[0]-erasure.MaxChunkLength), int64(engine.MaxPieceCount))
}

func TestRebuildFetchesOnlyAnExistingCopy(t *testing.T) {
	virtualtime.Test(t, testRebuildFetchesOnlyAnExistingCopy)
}

func testRebuildFetchesOnlyAnExistingCopy(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	const key, index, rebuildCount = "b/tile", 3, 20
	c.putObject(key, 20_000)
	c.stopRepair()
	holders, assignment := c.getHolders(key), &c.control.GetMap().Partitions[0]
	rebuild := recovery.Rebuild{Key: key, State: getState(t, holders[0], key).State, Index: index}
	var fetchCounts [protocol.SlotCount]atomic.Int64
	for slot, s := range holders {
		rebuild.Sources = append(rebuild.Sources, quorum.FragmentSource{Node: s.node.ID, Indexes: 1 << slot})
		s.setIntercept(func(call rpc.Call, payload []byte) bool {
			if isRepairFetch(call, payload) {
				fetchCounts[slot].Add(1)
			}
			return true
		})
	}
	for range rebuildCount { // The order of the sources is random.
		rebuilds := []recovery.Rebuild{rebuild}
		holders[0].service.getWorker(0).runRebuilds(c.t.Context(), assignment, rebuilds)
		require.NoError(t, rebuilds[0].Err)
	}
	for slot := range fetchCounts {
		require.Equal(t, slot == index, fetchCounts[slot].Load() != 0, "slot=%d", slot)
	}
}
