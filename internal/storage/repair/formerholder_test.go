package repair

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
	"ecstore/internal/control"
	"ecstore/internal/object"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
	"ecstore/internal/storage/storagetest"
	"ecstore/internal/testutil/virtualtime"
)

func (c *testCluster) setNodeState(state placement.NodeState, servers ...*testServer) {
	c.control.change(func(m *placement.Map, _ *control.Settings) {
		for _, s := range servers {
			m.GetNode(s.node.ID).State = state
		}
	})
}

// setDown makes the planner take exactly these servers as not responding.
func (c *testCluster) setDown(servers ...*testServer) {
	c.control.change(func(*placement.Map, *control.Settings) {
		c.control.down = make(map[protocol.NodeID]bool)
		for _, s := range servers {
			c.control.down[s.node.ID] = true
		}
	})
}

func (c *testCluster) waitForJoins() {
	c.t.Helper()
	c.waitUntil(func(t require.TestingT) { require.Zero(t, c.control.GetMap().CountJoiningSlots()) })
}

// restartFormerHolders returns once each of servers has had its chance to drop partition 0 before anybody
// could fetch from it, and requires that it has kept keyCount keys.
func (c *testCluster) restartFormerHolders(keyCount int, servers ...*testServer) {
	c.t.Helper()
	c.stop(servers...)
	for _, s := range servers {
		s.setIntercept(func(call rpc.Call, payload []byte) bool { return !isRepairFetch(call, payload) })
	}
	c.start(servers...)
	for _, s := range servers {
		c.waitUntil(func(t require.TestingT) {
			require.Equal(t, c.control.GetMap().Partitions[0].Epoch, s.service.getWorker(0).getProgress().Epoch)
		})
		require.GreaterOrEqual(c.t, countKeys(s), int64(keyCount), "keys on the former holder %s", s.node.Name)
	}
	c.clearIntercepts()
}

// checkFullRedundancy requires that the former holders become empty, and that every object then survives 4 more losses.
func (c *testCluster) checkFullRedundancy(formerHolders ...*testServer) {
	c.t.Helper()
	c.waitForRepair()
	for _, s := range formerHolders {
		c.waitUntil(func(t require.TestingT) { require.Zero(t, countKeys(s)) })
	}
	c.stop(formerHolders...)
	c.stop(c.getHolders("b/tile")[5:9]...)
	c.checkObjects()
}

// refuseProxyLands returns once no running server can store another fragment from the proxy, such as a late handoff.
func (c *testCluster) refuseProxyLands() {
	for _, s := range c.servers {
		s.setIntercept(func(call rpc.Call, payload []byte) bool {
			return call.Lane() == rpc.LaneRepair || dropRequests(protocol.RequestLand)(call, payload)
		})
		if s.server != nil {
			require.NoError(c.t, s.server.Barrier())
		}
	}
}

// listReadableFragments includes the retired fragments of the current version, which s serves for the grace period.
func listReadableFragments(t require.TestingT, s *testServer, key string) []protocol.Fragment {
	state := getState(t, s, key)
	return s.server.GetStore().AppendFragments(nil, key, &state, state.State.ID.Version.ID)
}

// countUnrebuildableKeys returns the number of non-empty objects of which servers have neither 10 indexes nor the whole copy.
func (c *testCluster) countUnrebuildableKeys(servers []*testServer) (keyCount int) {
	for key := range c.objects {
		var indexes protocol.SlotSet
		for _, s := range servers {
			for _, fragment := range listReadableFragments(c.t, s, key) {
				indexes.Add(fragment.Index)
				if fragment.HasCopy {
					indexes = protocol.AllSlots
				}
			}
		}
		if indexes.Count() < protocol.DataFragmentCount && len(c.objects[key]) > 0 {
			keyCount++
		}
	}
	return keyCount
}

// loseHandoffs is an intercept that acknowledges a handoff fragment without storing it.
func (s *testServer) loseHandoffs(call rpc.Call, payload []byte) bool {
	var request protocol.Request
	if wire.DecodeRequest(payload, &request) != nil || request.Kind != protocol.RequestLand || request.Fragment.Index == s.server.GetPartition(request.Partition).Slot {
		return true
	}
	request.Kind, request.Fragment = protocol.RequestRead, protocol.Upload{}
	s.server.Handle(call, wire.AppendRequest(nil, &request))
	return false
}

//mutation:requires a former holder drops only resolved versions
func TestHoldersThatTimedOutKeepTheLastFragments(t *testing.T) {
	virtualtime.Test(t, testHoldersThatTimedOutKeepTheLastFragments)
}

func testHoldersThatTimedOutKeepTheLastFragments(t *testing.T) {
	c := startClusterOfSize(t, protocol.SlotCount+3, 1, testTiming)
	holders := c.getHolders("b/tile")
	c.stop(holders[:2]...)
	// An object may have its whole copy on holders[5:].
	keyCount := 0
	for batch := 0; keyCount == 0; batch++ {
		require.Less(t, batch, 100, "every object can be rebuilt without the servers that time out")
		for _, s := range holders[2:] {
			s.setIntercept(s.loseHandoffs)
		}
		c.putObjects(fmt.Sprint("tile-", batch), 10)
		// An unconfirmed key with 9 markers would delay the joins until the servers return.
		c.waitUntil(func(t require.TestingT) {
			for key := range c.objects {
				require.NotZero(t, getState(t, holders[5], key).Confirmed)
			}
		})
		c.refuseProxyLands()
		keyCount = c.countUnrebuildableKeys(holders[5:])
	}
	timedOut := holders[2:5]
	c.stop(timedOut...)
	c.start(holders[:2]...)
	c.setNodeState(placement.StateDead, timedOut...)
	c.waitForJoins()
	c.restartFormerHolders(keyCount, timedOut...)
	c.checkFullRedundancy(timedOut...)
}

func TestDrainedServerKeepsItsHandoffFragments(t *testing.T) {
	virtualtime.Test(t, testDrainedServerKeepsItsHandoffFragments)
}

func testDrainedServerKeepsItsHandoffFragments(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	drained, stopped := c.servers[0], c.servers[10:protocol.SlotCount]
	c.stop(stopped...)
	added := c.addServer(fault.Settings{BlockOutbound: []string{fault.AllPeers}}, func(m *placement.Map) {
		m.Nodes[0].State = placement.StateDraining
	})
	c.setDown(stopped...)
	added.faults.SetSettings(fault.Settings{})
	c.waitUntil(func(t require.TestingT) { require.True(t, c.control.GetMap().Moves[0].Copied) })

	// Four of the 10 running holders get two fragments of each object.
	var key string
	for index := 0; key == "" || len(getState(t, drained, key).Fragments) < 2; index++ {
		require.Less(t, index, 1000, "the drained server gets no handoff fragment")
		key = fmt.Sprint("b/tile-", index)
		c.putObject(key, 1000)
	}
	wiped := slices.DeleteFunc(slices.Clone(c.servers[1:10]), func(s *testServer) bool { return len(getState(t, s, key).Fragments) < 2 })
	c.wipe(wiped[:2]...)
	c.setDown()
	c.waitUntil(func(t require.TestingT) { require.False(t, drained.server.GetPartition(0).IsHolder) })
	c.start(stopped...)
	c.checkFullRedundancy(drained)
}

// drainWithTenthFragment returns once the new holder of a slot has failed to fetch from the former one, which refuses
// fetches. Of an object that the move has not copied, only that server and 9 others have a fragment.
func (c *testCluster) drainWithTenthFragment() (drained, added *testServer) {
	drained = c.servers[0]
	added = c.addServer(fault.Settings{BlockOutbound: []string{fault.AllPeers}}, func(m *placement.Map) {
		m.Nodes[0].State = placement.StateDraining
	})
	c.waitUntil(func(t require.TestingT) { require.NotNil(t, added.server.GetPartition(0)) })
	c.putObject("b/tile", 20_000)
	c.putObject("b/large", 2<<20)
	c.refuseProxyLands()
	c.waitUntil(func(t require.TestingT) {
		for key := range c.objects {
			for _, s := range c.getHolders(key) {
				require.True(t, getState(t, s, key).Complete)
				require.Len(t, listReadableFragments(t, s, key), 1, "a retired handoff would be a tenth index")
			}
		}
	})
	c.clearIntercepts()
	drained.setIntercept(func(call rpc.Call, payload []byte) bool {
		if isRepairFetch(call, payload) {
			call.Reply(rpc.Bytes(wire.AppendReply(nil, &protocol.Reply{Status: protocol.StatusOverloaded})))
			return false
		}
		return true
	})
	c.wipe(c.servers[1:5]...)
	// This is the late report of a copy that ended before the writes.
	report := control.PartitionEpoch{Epoch: c.control.GetMap().Partitions[0].Epoch}
	require.NoError(c.t, c.control.ReportCopied(c.t.Context(), added.node.ID, []control.PartitionEpoch{report}))
	c.waitUntil(func(t require.TestingT) { require.True(t, added.server.GetPartition(0).IsHolder) })
	added.faults.SetSettings(fault.Settings{})
	c.waitUntil(func(t require.TestingT) {
		require.True(t, added.service.metrics.failedRebuildCount.Load() > int64(2*len(c.objects)) || countKeys(drained) == 0)
	})
	require.EqualValues(c.t, len(c.objects), countKeys(drained), "keys on the former holder")
	return drained, added
}

func TestTenthFragmentOnAFormerHolderSurvives(t *testing.T) {
	for name, disturb := range map[string]func(c *testCluster, drained, added *testServer){
		"the former holder is dead for a while": func(c *testCluster, drained, _ *testServer) {
			c.stop(drained)
			c.setNodeState(placement.StateDead, drained)
		},
		"the new holder is wiped": func(c *testCluster, _, added *testServer) { c.wipe(added) },
		"the new holder is replaced": func(c *testCluster, _, added *testServer) {
			c.stop(added)
			c.addServer(fault.Settings{}, func(m *placement.Map) { m.GetNode(added.node.ID).State = placement.StateRemoved })
		},
		"an unfinished write covers the marker": func(c *testCluster, drained, added *testServer) {
			unfinished := getState(c.t, added, "b/tile").State
			for index := range unfinished.ID.Version.ID {
				unfinished.ID.Version.ID[index] = 0xff // The highest ID wins the tie of the timestamps.
			}
			c.applyMutation(added, "b/tile", protocol.Mutation{Kind: protocol.MutationCommit, State: unfinished})
			c.applyMutation(drained, "b/tile", protocol.Mutation{Kind: protocol.MutationCommit, State: unfinished})
		},
	} {
		virtualtime.Run(t, name, func(t *testing.T) {
			c := startCluster(t, 1, testTiming)
			drained, added := c.drainWithTenthFragment()
			disturb(c, drained, added)
			c.waitForJoins()
			c.restartFormerHolders(len(c.objects), drained)
			c.checkFullRedundancy(drained)
		})
	}
}

func TestWipedFormerHolderDelaysOnlyItsOwnRemoval(t *testing.T) {
	virtualtime.Test(t, testWipedFormerHolderDelaysOnlyItsOwnRemoval)
}

func testWipedFormerHolderDelaysOnlyItsOwnRemoval(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	drained, _ := c.drainWithTenthFragment()
	c.wipe(drained)
	c.clearIntercepts()
	c.waitForJoins()
	require.Equal(t, placement.StateDraining, c.control.GetMap().Nodes[0].State, "two objects have 9 fragments")
	for key := range c.objects {
		c.putObject(key, 100)
	}
	c.checkFullRedundancy(drained)
	require.Equal(t, placement.StateRemoved, c.control.GetMap().Nodes[0].State)
}

func TestFourCrashesDuringAMoveLeaveThePartitionAvailable(t *testing.T) {
	virtualtime.Test(t, testFourCrashesDuringAMoveLeaveThePartitionAvailable)
}

func testFourCrashesDuringAMoveLeaveThePartitionAvailable(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	c.putObjects("before", 5)
	c.waitForRepair()
	c.stop(c.servers[1:5]...)
	added := c.addServer(fault.Settings{}, func(m *placement.Map) { m.Nodes[0].State = placement.StateDraining })
	c.waitUntil(func(t require.TestingT) { require.Positive(t, c.control.GetMap().CountSlots()[added.node.ID]) })
	c.putObjects("after", 5)
	c.checkObjects()
	c.waitForJoins()
}

// Without inheritance there are 9 servers with disks and no voter, for good.
func TestNewHoldersInheritTheirSlotsAfterARestartOfAll(t *testing.T) {
	virtualtime.Test(t, testNewHoldersInheritTheirSlotsAfterARestartOfAll)
}

func testNewHoldersInheritTheirSlotsAfterARestartOfAll(t *testing.T) {
	c := startClusterOfSize(t, protocol.SlotCount+protocol.MaxJoiningSlots, 1, testTiming)
	c.putObjects("tile", 10)
	c.deleteObject("b/tile-3")
	c.waitForRepair()
	holders := c.getHolders("b/tile")
	replaced := holders[:protocol.MaxJoiningSlots]
	c.stop(c.servers...)
	c.setNodeState(placement.StateRemoved, replaced...)
	holders[13].disk = storagetest.NewMemoryFS()
	c.start(c.servers...)
	c.checkFullRedundancy(replaced...)
	c.retry(func() error {
		_, _, err := c.getObject("b/tile-3")
		require.Error(t, err)
		if errors.Is(err, object.ErrNotFound) {
			return nil
		}
		return err
	})
}

//mutation:requires a server that cannot store the epoch remains a source
func TestTenthFragmentOnADiskThatFailsWritesIsRebuilt(t *testing.T) {
	virtualtime.Test(t, testTenthFragmentOnADiskThatFailsWritesIsRebuilt)
}

func testTenthFragmentOnADiskThatFailsWritesIsRebuilt(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	c.putObject("b/large", 2<<20)
	c.waitUntil(func(t require.TestingT) {
		for _, s := range c.servers {
			require.True(t, getState(t, s, "b/large").Complete)
			require.Len(t, listReadableFragments(t, s, "b/large"), 1)
		}
	})
	failing, wiped := c.servers[0], c.servers[1:5]
	failing.faults.SetSettings(fault.Settings{SyncError: true})
	c.stop(wiped...)
	c.addServer(fault.Settings{}, func(m *placement.Map) { m.GetNode(failing.node.ID).State = placement.StateRemoved })
	c.wipe(wiped...)
	c.waitForJoins()
	c.waitUntil(func(t require.TestingT) {
		for _, s := range c.getHolders("b/large") {
			require.Len(t, getState(t, s, "b/large").Fragments, 1, s.node.Name)
		}
	})
	failing.faults.SetSettings(fault.Settings{})
	c.stop(failing)
	c.stop(c.servers[5:9]...)
	c.checkObjects()
}
