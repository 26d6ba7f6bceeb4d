package repair

import (
	"bytes"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
	"ecstore/internal/control"
	"ecstore/internal/erasure"
	"ecstore/internal/object"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
	"ecstore/internal/storage/engine"
	"ecstore/internal/testutil/virtualtime"
)

// composeObject stores key as the concatenation of parts with the given sizes.
func (c *testCluster) composeObject(key string, sizes ...int) {
	request := object.ComposeRequest{Key: key, RecordKey: object.FormatUploadKey(key, "")}
	c.retry(func() error {
		_, err := c.tryPut(request.RecordKey, nil, object.PartIdentity{})
		return err
	})
	var whole []byte
	for index, size := range sizes {
		partKey, data := object.FormatPartKey(key, string(rune('a'+index))), c.generateBytes(size)
		c.retry(func() error {
			info, err := c.tryPut(partKey, data, object.PartIdentity{UploadSeed: 7, Number: index + 1})
			request.Sources = append(request.Sources[:index], object.Source{Key: partKey, Size: info.Size, Checksum: info.Checksum})
			return err
		})
		whole = append(whole, data...)
	}
	c.retry(func() error {
		return c.proxy.Compose(request)
	})
	c.objects[key] = whole
}

func TestWipeFourThenStopFourOthers(t *testing.T) {
	virtualtime.Test(t, testWipeFourThenStopFourOthers)
}

func testWipeFourThenStopFourOthers(t *testing.T) {
	c := startCluster(t, 4, testTiming)
	c.putObjects("tile", 100)
	const tags = "größe=大"
	keys := []string{"b/a b", "b/a%2Fb", "b/a/b", "b/a+b", "b/a?b", "b/a#b", "b/地図"}
	for index, key := range keys {
		c.putObject(key, index)
		c.retry(func() error { return c.proxy.UpdateTags(key, tags+key, nil) })
	}
	c.putObject("b/stripe", erasure.MaxStripeLength)
	c.putObject("b/large", 5*erasure.MaxStripeLength+1)
	c.composeObject("b/composed", erasure.MaxStripeLength+5, 3*erasure.MaxStripeLength, 100, 0)
	c.waitForRepair()
	wiped := c.servers[:4]
	expected := make(map[string][]byte)
	for key := range c.objects {
		expected[key] = readOnlyFragment(t, wiped[0], key)
	}

	c.wipe(wiped...)
	c.waitForRepair()
	for key := range c.objects {
		require.True(t, bytes.Equal(expected[key], readOnlyFragment(t, wiped[0], key)), "fragment of %q", key)
	}
	for _, key := range keys {
		require.Equal(t, tags+key, getState(t, wiped[0], key).State.Values[protocol.RegisterTags])
	}
	c.stop(c.servers[4:8]...)
	c.checkObjects()
}

// runWithAndWithoutCopy runs test with the size of a tile, whose rebuild reads its whole copy, and with one whose rebuild decodes.
func runWithAndWithoutCopy(t *testing.T, test func(t *testing.T, size int)) {
	for _, size := range []int{20_000, protocol.MaxCopySize + 1} {
		virtualtime.Run(t, fmt.Sprint("size=", size), func(t *testing.T) { test(t, size) })
	}
}

func TestRebuildWithDivergentMetadata(t *testing.T) {
	runWithAndWithoutCopy(t, testRebuildWithDivergentMetadata)
}

func testRebuildWithDivergentMetadata(t *testing.T, size int) {
	c := startCluster(t, 1, testTiming)
	const key = "b/tile"
	c.putObject(key, size)
	c.waitForRepair()
	holders := c.getHolders(key)
	expected, state := readOnlyFragment(t, holders[0], key), getState(t, holders[0], key).State
	c.dropFragment(holders[0], key)
	for slot, s := range holders[1:] {
		// The newest tags are on 4 servers only, and no value is on 10.
		state.ID.Metadata[protocol.RegisterTags] = protocol.NewMetadataTimestamp(uint64(slot%3+1), 1)
		state.Values[protocol.RegisterTags] = []string{"old", "newer", "newest"}[slot%3]
		c.applyMutation(s, key, protocol.Mutation{Kind: protocol.MutationCommit, State: state})
	}
	c.waitForRepair()
	require.Equal(t, expected, readOnlyFragment(t, holders[0], key))
	for _, s := range holders {
		require.Equal(t, "newest", getState(t, s, key).State.Values[protocol.RegisterTags])
	}
}

func TestRebuildUnderConstantTagUpdates(t *testing.T) {
	runWithAndWithoutCopy(t, testRebuildUnderConstantTagUpdates)
}

func testRebuildUnderConstantTagUpdates(t *testing.T, size int) {
	c := startCluster(t, 1, testTiming)
	const key = "b/tile"
	c.putObject(key, size)
	c.waitForRepair()
	c.dropFragment(c.servers[0], key)
	c.waitUntil(func(t require.TestingT) {
		require.NoError(t, c.proxy.UpdateTags(key, time.Now().String(), nil))
		require.Len(t, getState(t, c.servers[0], key).Fragments, 1)
	})
}

func isRepairFetch(call rpc.Call, payload []byte) bool {
	var request protocol.Request
	return isSpanRequest(call, payload) || call.Lane() == rpc.LaneRepair && wire.DecodeRequest(payload, &request) == nil && request.Fetch.Mode == protocol.FetchTarget
}

func TestOverwriteDuringRebuild(t *testing.T) {
	runWithAndWithoutCopy(t, testOverwriteDuringRebuild)
}

func testOverwriteDuringRebuild(t *testing.T, size int) {
	c := startCluster(t, 1, testTiming)
	const key = "b/tile"
	c.putObject(key, size)
	c.waitForRepair()
	damaged := c.getHolders(key)[0]
	oldVersion, oldFragment := getState(t, damaged, key).State.ID.Version.ID, readOnlyFragment(t, damaged, key)
	fetching, overwritten := make(chan struct{}, 1), make(chan struct{})
	for _, s := range c.servers {
		s.setIntercept(func(call rpc.Call, payload []byte) bool {
			if isRepairFetch(call, payload) {
				signal(fetching)
				<-overwritten
			}
			return true
		})
	}
	release := sync.OnceFunc(func() { close(overwritten) })
	defer release()
	c.dropFragment(damaged, key)
	<-fetching
	c.putObject(key, size)
	release()
	c.waitUntil(func(t require.TestingT) {
		state := getState(t, damaged, key)
		for i := range state.Fragments {
			if fragment := &state.Fragments[i]; fragment.Version == oldVersion {
				data, err := damaged.server.GetStore().ReadFragment(nil, key, fragment)
				require.True(c.t, err != nil || bytes.Equal(oldFragment, data), "other bytes are stored as the old version")
			}
		}
		require.False(t, state.NeedsRepair())
	})
	layout := erasure.NewLayout(getState(t, damaged, key).State.Marker)
	require.True(t, layout.VerifyFragment(0, readOnlyFragment(t, damaged, key)))
	c.checkObjects()
}

func TestSourceEndsEarly(t *testing.T) {
	virtualtime.Test(t, testSourceEndsEarly)
}

func testSourceEndsEarly(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	const key = "b/large"
	c.putObject(key, (erasure.MaxBlockStripes+2)*erasure.MaxStripeLength)
	c.putObjects("later", 10)
	c.waitForRepair()
	holders := c.getHolders(key)
	expected := readOnlyFragment(t, holders[0], key)
	var cutCount atomic.Int64
	for slot, s := range holders[1:5] {
		s.setIntercept(func(call rpc.Call, payload []byte) bool {
			if !falsifySpans(call, payload, func(span wire.Span) bool { return span.Offset > 0 }, slot%2) {
				return false
			}
			window, err := wire.DecodeStreamWindow(payload)
			if err != nil || window.Offset == 0 {
				return true
			}
			// Half of the sources end early, and half send other bytes.
			cutCount.Add(1)
			call.Reply(rpc.Bytes(wire.AppendStreamData(nil, wire.StreamData{Data: make([]byte, window.Length-slot%2)})))
			return false
		})
	}
	c.wipe(holders[0])
	c.waitUntil(func(t require.TestingT) {
		status := holders[0].service.GetStatus()
		require.EqualValues(t, 10, status.Repair.RebuiltFragments)
		require.GreaterOrEqual(t, cutCount.Load(), int64(8))
		require.EqualValues(t, 1, status.UnsettledKeys)
	})
	require.Empty(t, getState(t, holders[0], key).Fragments)

	// With 10 good sources, the rebuild replaces the bad ones in the middle of the fragment.
	holders[1].setIntercept(nil)
	c.waitForRepair()
	require.True(t, bytes.Equal(expected, readOnlyFragment(t, holders[0], key)))
}

func TestInterruptedCommitIsFinished(t *testing.T) {
	virtualtime.Test(t, testInterruptedCommitIsFinished)
}

func testInterruptedCommitIsFinished(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	const key = "b/tile"
	c.putObject(key, 2000)
	c.waitForRepair()
	c.objects[key] = c.generateBytes(2000)
	c.putInterrupted(key, c.objects[key], c.servers[7])
	c.waitForRepair()
	c.clearIntercepts()
	c.checkObjects()
}

func TestAbandonedFragmentsWaitForAllSlots(t *testing.T) {
	virtualtime.Test(t, testAbandonedFragmentsWaitForAllSlots)
}

func testAbandonedFragmentsWaitForAllSlots(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	const key, neverCommitted = "b/tile", "b/never"
	c.putObject(key, 2000)
	c.waitForRepair()
	c.putInterrupted(key, c.generateBytes(2000))
	c.putInterrupted(neverCommitted, c.generateBytes(2000))
	unreachable, remaining := c.servers[:5], c.servers[5:]
	c.stop(unreachable...)
	countFragments := func() (count int) {
		for _, s := range remaining {
			count += len(getState(t, s, key).Fragments) + len(getState(t, s, neverCommitted).Fragments)
		}
		return count
	}
	time.Sleep(c.timing.Deadline)
	before := countFragments()
	require.Greater(t, before, 2*len(remaining))
	time.Sleep(3 * c.timing.Deadline)
	require.Equal(t, before, countFragments())

	c.clearIntercepts()
	c.start(unreachable...)
	c.waitForRepair()
	require.Equal(t, len(remaining), countFragments())
	c.checkObjects()
	c.checkAbsent(neverCommitted)
}

func TestHandoffFragmentsAreCopiedHome(t *testing.T) {
	virtualtime.Test(t, testHandoffFragmentsAreCopiedHome)
}

func testHandoffFragmentsAreCopiedHome(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	const key = "b/tile"
	down := c.servers[:4]
	c.stop(down...)
	c.putObject(key, 20_000)
	// A server rightly decodes if its probe of the handoff's holder times out. Here that fails, and it retries.
	for _, s := range c.servers {
		clients := map[string]bool{}
		if s.server != nil {
			for _, fragment := range getState(t, s, key).Fragments {
				clients[c.getHolders(key)[fragment.Index].node.Name] = true
			}
		}
		s.setIntercept(func(call rpc.Call, payload []byte) bool {
			return !isRepairFetch(call, payload) || clients[call.ClientName()] || dropRequests(protocol.RequestRead)(call, payload)
		})
	}
	c.start(down...)
	c.waitForRepair()
	for _, s := range c.servers {
		require.Len(t, getState(t, s, key).Fragments, 1)
	}
	for _, s := range down {
		// The worker counts a fragment only after the store has applied it.
		c.waitUntil(func(t require.TestingT) { require.Positive(t, s.service.GetStatus().Repair.RebuiltBytes) })
		status := s.service.GetStatus().Repair
		// If the copy times out, the attempt to decode still gets the holder's own fragment.
		require.LessOrEqual(t, status.FetchedBytes, status.RebuiltBytes*(1+s.service.metrics.failedRebuildCount.Load()))
	}
	c.stop(c.servers[4:8]...)
	c.checkObjects()
}

// findPlacements returns the fragments of the current version that the running holders of key have.
func (c *testCluster) findPlacements(t require.TestingT, key string) (placements quorum.Placements) {
	for slot, s := range c.getHolders(key) {
		if s.server != nil {
			state := getState(t, s, key)
			placements[slot] = state.GetHeld(state.State.ID.Version.ID)
		}
	}
	return placements
}

func TestLongOutageRestoresSafetyWithHandoffs(t *testing.T) {
	virtualtime.Test(t, testLongOutageRestoresSafetyWithHandoffs)
}

func testLongOutageRestoresSafetyWithHandoffs(t *testing.T) {
	c := startCluster(t, 1, protocol.Timing{Deadline: testTiming.Deadline / 2, ReclaimAge: time.Hour})
	const key = "b/tile"
	// The handoff fragments of two stopped servers would already survive two losses.
	c.stop(c.servers[0])
	c.putObject(key, 20_000)
	c.stop(c.servers[1:4]...)
	initial := c.findPlacements(t, key)
	require.False(t, initial.SurvivesTwoLosses())
	c.waitUntil(func(t require.TestingT) {
		placements := c.findPlacements(t, key)
		require.True(t, placements.SurvivesTwoLosses())
	})
	c.start(c.servers[:4]...)
	c.waitForRepair()
	c.checkObjects()
}

func TestBacklogWaitsForADownServerWithoutWork(t *testing.T) {
	virtualtime.Test(t, testBacklogWaitsForADownServerWithoutWork)
}

func testBacklogWaitsForADownServerWithoutWork(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	const keyCount = 50
	c.stop(c.servers[0])
	c.putObjects("tile", keyCount)
	countExamined := func() (count int64) {
		for _, s := range c.servers[1:] {
			count += s.service.GetStatus().Repair.ExaminedKeys
		}
		return count
	}
	c.waitUntil(func(t require.TestingT) { require.GreaterOrEqual(t, countExamined(), int64(keyCount)) })
	time.Sleep(4 * c.timing.Deadline)
	require.Less(t, countExamined(), int64(13*keyCount), "every server has examined every key, or some do so in every pass")
	// A probe that times out on a busy machine causes another inventory query, so a quiet period may come late.
	c.waitUntil(func(t require.TestingT) {
		before := countExamined()
		time.Sleep(3 * c.timing.Deadline)
		require.Equal(t, before, countExamined())
	})
	require.EqualValues(t, keyCount, c.servers[1].service.GetStatus().UnsettledKeys)
}

func TestRestartDuringAnOutageRepeatsNoExamination(t *testing.T) {
	virtualtime.Test(t, testRestartDuringAnOutageRepeatsNoExamination)
}

func testRestartDuringAnOutageRepeatsNoExamination(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	const oldKeyCount, newKeyCount = 50, 5
	holders := c.getHolders("b/any")
	// Slots 0 and 1 examine the keys of partition 0, and keep that turn throughout.
	countExamined := func() int64 {
		return holders[0].service.GetStatus().Repair.ExaminedKeys + holders[1].service.GetStatus().Repair.ExaminedKeys
	}
	settleTime := 30 * c.timing.Deadline
	c.stop(holders[13])
	c.putObjects("old", oldKeyCount)
	time.Sleep(settleTime)
	c.stop(holders[12])
	time.Sleep(settleTime)
	c.putObjects("new", newKeyCount)
	time.Sleep(settleTime)
	examinedCount := countExamined()
	require.GreaterOrEqual(t, examinedCount, int64(oldKeyCount+newKeyCount))

	c.start(holders[12])
	time.Sleep(settleTime)
	require.Less(t, countExamined()-examinedCount, int64(oldKeyCount))
	require.Zero(t, holders[0].service.GetStatus().Repair.ObjectsByFragments[12], "the counts from the absence are outdated")
	c.start(holders[13])
	c.waitForRepair()
	c.checkObjects()
}

//mutation:requires a long outage ends the delay of retries
func TestLongOutageEndsTheDelayOfRetries(t *testing.T) {
	// Retries are up to 12 deadlines apart, so the outage begins at three phases of that interval.
	for _, phase := range []time.Duration{0, 4, 8} {
		virtualtime.Run(t, strconv.Itoa(int(phase)), func(t *testing.T) {
			c := startCluster(t, 1, testTiming)
			holders := c.getHolders("b/any")
			c.stop(holders[13])
			c.putObjects("tile", 5)
			time.Sleep((30 + phase) * c.timing.Deadline)
			examinedCount := holders[0].service.GetStatus().Repair.ExaminedKeys
			c.stop(holders[11], holders[12])
			time.Sleep(16 * c.timing.Deadline)
			require.Greater(t, holders[0].service.GetStatus().Repair.ExaminedKeys, examinedCount)
		})
	}
}

func TestLaggingVoterGetsWhatItMissed(t *testing.T) {
	virtualtime.Test(t, testLaggingVoterGetsWhatItMissed)
}

func testLaggingVoterGetsWhatItMissed(t *testing.T) {
	c := startCluster(t, 2, testTiming)
	lagging := c.servers[6]
	lagging.faults.SetSettings(fault.Settings{BlockInbound: []string{"proxy"}})
	c.putObjects("tile", 20)
	c.deleteObject("b/tile-3")
	c.waitForRepair()
	for key := range c.objects {
		require.Len(t, getState(t, lagging, key).Fragments, 1)
	}
}

func TestRateChangesWhileRepairRuns(t *testing.T) {
	virtualtime.Test(t, testRateChangesWhileRepairRuns)
}

func testRateChangesWhileRepairRuns(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	c.putObjects("tile", 20)
	c.waitForRepair()
	c.control.change(func(_ *placement.Map, settings *control.Settings) { settings.RepairBytesPerSecond = 100 })
	c.wipe(c.servers[0])
	c.waitForVoters(c.servers[0])
	time.Sleep(c.timing.Deadline)
	require.Zero(t, c.servers[0].service.GetStatus().Repair.RebuiltFragments)
	c.control.change(func(_ *placement.Map, settings *control.Settings) { settings.RepairBytesPerSecond = 0 })
	c.waitForRepair()
}

// flipBit damages every occurrence of pattern in the files under directory. A handoff, a resent land or a
// repeated PUT stores the same bytes again.
func flipBit(t *testing.T, disk vfs.FS, directory string, pattern []byte) (found bool) {
	names, err := disk.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		path := disk.PathJoin(directory, name)
		if info, err := disk.Stat(path); err != nil || strings.Contains(name, "LOCK") {
			continue
		} else if info.IsDir() {
			found = flipBit(t, disk, path, pattern) || found
			continue
		}
		file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		content, err := io.ReadAll(file)
		require.NoError(t, err)
		for offset := bytes.Index(content, pattern); offset >= 0; offset = bytes.Index(content, pattern) {
			content[offset] ^= 1
			_, err = file.WriteAt(content[offset:offset+1], int64(offset))
			require.NoError(t, err)
			found = true
		}
		require.NoError(t, file.Close())
	}
	return found
}

func TestScrubRepairsBitRot(t *testing.T) {
	virtualtime.Test(t, testScrubRepairsBitRot)
}

func testScrubRepairsBitRot(t *testing.T) {
	c := startCluster(t, 2, testTiming)
	c.putObjects("tile", 10)
	c.putObject("b/small", 20_000)
	c.putObject("b/large", 3*erasure.MaxStripeLength)
	c.waitForRepair()
	damaged, expected := c.servers[2], make(map[string][]byte)
	for _, key := range []string{"b/small", "b/large"} {
		expected[key] = readOnlyFragment(t, damaged, key)
		require.True(t, flipBit(t, damaged.disk, storePath, expected[key][len(expected[key])-100:]))
	}
	c.control.change(func(_ *placement.Map, settings *control.Settings) { settings.ScrubGeneration = 1 })
	c.waitUntil(func(t require.TestingT) { require.EqualValues(t, 1, damaged.service.GetStatus().ScrubGeneration) })
	c.waitForRepair()
	require.EqualValues(t, 2, damaged.service.GetStatus().Repair.DamagedFragments)
	for key := range expected {
		require.True(t, bytes.Equal(expected[key], readOnlyFragment(t, damaged, key)))
	}
}

func TestInterruptedCommitOfCorruptVersionIsNotFinished(t *testing.T) {
	for _, size := range []int{20_000, 3 * erasure.MaxStripeLength} {
		virtualtime.Run(t, fmt.Sprint("size=", size), func(t *testing.T) {
			// A store compacts once it is idle for CheckpointInterval, and could copy a fragment before flipBit reaches it.
			c := startCluster(t, 1, testTiming, func(options *engine.Options) { options.CheckpointInterval = time.Hour })
			const key = "b/tile"
			c.putObject(key, size)
			c.waitForRepair()
			// Repair cannot write back while the servers drop its scans.
			holders := c.getHolders(key)
			for i, s := range holders {
				s.setIntercept(func(call rpc.Call, payload []byte) bool {
					return call.Lane() != rpc.LaneRepair && (i == 0 || dropRequests(protocol.RequestCommit)(call, payload))
				})
			}
			var data []byte
			committed := getState(t, holders[0], key).State.ID.Version
			unfinished := committed
			// On a busy machine, a write can pass its deadline before its commit.
			for start := time.Now(); unfinished == committed; unfinished = getState(t, holders[0], key).State.ID.Version {
				require.Less(t, time.Since(start), waitTimeout)
				data = c.generateBytes(size)
				_, err := c.tryPut(key, data, object.PartIdentity{})
				require.ErrorIs(t, err, object.ErrUnavailable)
				time.Sleep(c.timing.Deadline) // The last lands and the commit arrive.
			}
			// A fragment that landed after the corruption would be a tenth intact one.
			for _, s := range holders {
				s.setIntercept(func(rpc.Call, []byte) bool { return false })
			}
			time.Sleep(c.timing.Deadline)
			for _, s := range holders {
				require.NoError(t, s.server.Barrier())
			}
			runLength := size / protocol.DataFragmentCount
			for index := range protocol.Slot(5) {
				// A handoff may have made a second copy of the fragment.
				for _, s := range holders {
					if state := getState(t, s, key); state.GetHeld(unfinished.ID).Contains(index) {
						require.True(t, flipBit(t, s.disk, storePath, data[int(index)*runLength:][:100]))
					}
				}
			}
			var isVerifying atomic.Bool
			for _, s := range holders {
				s.setIntercept(func(call rpc.Call, payload []byte) bool {
					isVerifying.CompareAndSwap(false, isRepairFetch(call, payload))
					return dropRequests(protocol.RequestLand)(call, payload)
				})
			}
			c.waitUntil(func(t require.TestingT) { require.True(t, isVerifying.Load()) })
			time.Sleep(2 * c.timing.Deadline)
			for _, s := range holders[1:] {
				require.NotEqual(t, unfinished, getState(t, s, key).State.ID.Version)
			}
			c.checkObjects()
		})
	}
}
