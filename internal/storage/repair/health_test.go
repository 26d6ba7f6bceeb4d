package repair

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control/health"
	"ecstore/internal/object"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/recovery"
	"ecstore/internal/rpc"
	"ecstore/internal/storage/background"
	"ecstore/internal/testutil/virtualtime"
)

func TestReportFindsOneMissingFragmentBehindALongBacklog(t *testing.T) {
	virtualtime.Test(t, testReportFindsOneMissingFragmentBehindALongBacklog)
}

func testReportFindsOneMissingFragmentBehindALongBacklog(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	c.putObject("complete", 100)
	c.waitForRepair()
	c.stop(c.servers[13])
	c.putObjects("waiting", 40)
	server := c.servers[0]
	reporter := newHealthReporter(server.service)
	c.waitUntil(func(t require.TestingT) {
		slot := reporter.buildReport().Slots[0]
		require.False(t, slot.LacksFragments)
		require.EqualValues(t, 40, slot.UnsettledKeyCount)
	})
	c.stop(c.servers[9:13]...) // No rebuild is possible now.
	c.dropFragment(server, "complete")
	require.True(t, reporter.buildReport().Slots[0].LacksFragments)
}

func TestAcceptLossMakesAKeyWithoutNonEmptyReplicasWritable(t *testing.T) {
	virtualtime.Test(t, testAcceptLossMakesAKeyWithoutNonEmptyReplicasWritable)
}

func testAcceptLossMakesAKeyWithoutNonEmptyReplicasWritable(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	c.putObject("key", 100)
	// Repair ends the abstentions of a minority.
	c.waitUntil(func(t require.TestingT) {
		for _, server := range c.servers {
			c.applyMutation(server, "key", protocol.Mutation{Kind: protocol.MutationAbstain, Abstention: protocol.ReplicaEmpty})
		}
		_, err := c.tryPut("key", []byte("refused"), object.PartIdentity{})
		require.Error(t, err)
	})
	require.NoError(t, recovery.AcceptLoss(c.servers[0].service.getWorker(0).newHost(background.CPUPriorityRepair), 2))
	require.Equal(t, protocol.ReplicaEmpty, getState(t, c.servers[0], "key").Abstention, "an order for another epoch took effect")
	for _, server := range c.servers {
		require.NoError(t, recovery.AcceptLoss(server.service.getWorker(0).newHost(background.CPUPriorityRepair), 1))
	}
	c.putObject("key", 200)
	c.checkObjects()
}

func TestOpenBallotIsNotAnUnsettledKey(t *testing.T) {
	virtualtime.Test(t, testOpenBallotIsNotAnUnsettledKey)
}

func testOpenBallotIsNotAnUnsettledKey(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	c.putObjects("raced", 20)
	c.putObject("damaged", 100)
	c.waitForRepair()
	c.stop(c.servers[9:]...) // Neither a resolution nor a rebuild is possible now.
	server := c.servers[0]
	w := server.service.getWorker(0)
	records, _, err := w.ListChanges(0, 100)
	require.NoError(t, err)
	for _, record := range records {
		c.applyMutation(server, record.Key, protocol.Mutation{Kind: protocol.MutationBallot, Consensus: &protocol.Consensus{Promise: protocol.Ballot{Round: record.State.ID.Version.Timestamp}}})
	}
	c.waitUntil(func(t require.TestingT) {
		backlog, _, _ := w.ListBacklog(0, 100)
		require.Len(t, backlog, 21)
		require.LessOrEqual(t, backlog[20].Sequence, w.FindSequence(testTiming.GetRecoveryInterval()))
		require.Zero(t, server.service.countUnsettledKeys())
	})
	c.dropFragment(server, "damaged")
	require.Positive(t, server.service.countUnsettledKeys())
}

// commitTags applies a tag update of key to servers, without the confirm that would mark it as complete.
func (c *testCluster) commitTags(key string, servers ...*testServer) {
	for _, s := range servers {
		state := getState(c.t, s, key).State
		state.ID.Metadata[protocol.RegisterTags] = protocol.NewMetadataTimestamp(uint64(time.Now().UnixNano()), 1)
		c.applyMutation(s, key, protocol.Mutation{Kind: protocol.MutationCommit, State: state})
	}
}

func TestTagUpdateDuringAReportHidesNoMissingFragment(t *testing.T) {
	virtualtime.Test(t, testTagUpdateDuringAReportHidesNoMissingFragment)
}

func testTagUpdateDuringAReportHidesNoMissingFragment(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	c.putObject("tile", 200_000)
	c.waitForRepair()
	server, lagging := c.servers[0], c.servers[1]
	reporter := newHealthReporter(server.service)
	// The earlier stages of the report have found only changes from after its start.
	countUnsettledKeys := func() int64 {
		slots, requestTime := make([]health.SlotReport, 1), server.server.Now()
		c.commitTags("tile", server)
		reporter.countChangingKeys(slots, requestTime)
		return slots[0].UnsettledKeyCount
	}
	c.waitUntil(func(t require.TestingT) { require.Zero(t, countUnsettledKeys(), "the version is complete") })
	for _, s := range c.servers {
		s.setIntercept(func(call rpc.Call, payload []byte) bool { return !isRepairFetch(call, payload) })
	}
	c.dropFragment(lagging, "tile")
	require.Positive(t, countUnsettledKeys())
}

// The state that two concurrent updates leave is neither's own, so no confirm makes the records complete.
func TestRacingUpdatesLeaveTheSlotSettled(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := startCluster(t, 1, testTiming)
		c.putObject("tile", 200_000)
		c.waitForRepair()
		server := c.servers[0]
		c.commitTags("tile", c.servers...)
		c.applyMutation(server, "tile", protocol.Mutation{Kind: protocol.MutationConfirm, Confirmed: getState(t, server, "tile").State.ID})
		require.False(t, getState(t, server, "tile").Complete)
		countUnsettledKeys := func() int64 { return newHealthReporter(server.service).describeSlots()[0].UnsettledKeyCount }
		c.servers[1].setIntercept(func(call rpc.Call, payload []byte) bool { return !isRepairFetch(call, payload) })
		require.Zero(t, countUnsettledKeys())
		require.False(t, getState(t, server, "tile").Complete)
		c.dropFragment(c.servers[1], "tile")
		require.Positive(t, countUnsettledKeys())
	})
}

// countingLister is a backlog of confirmed objects with one fragment each, and with the sequences from 1 on.
type countingLister struct{ listedCount int }

func (l *countingLister) ListBacklog(after uint64, limit int) (records []protocol.Record, more bool, _ error) {
	for index := range uint64(limit) {
		state := protocol.KeyState{State: protocol.State{Marker: &protocol.Marker{}}, Fragments: []protocol.Fragment{{}}}
		records = append(records, protocol.Record{Sequence: after + index + 1, KeyState: state})
	}
	l.listedCount += limit
	return records, true, nil
}

func TestReportReadsOneRecordOfALastingBacklog(t *testing.T) {
	for overdueSequence, expectedCount := range map[uint64]int{0: 1 + maxQueriedCount + 1, 1: 1} {
		var lister countingLister
		oldest, err := findOldestInDoubt(&lister, overdueSequence, 1000)
		require.NoError(t, err)
		require.EqualValues(t, 1, oldest.Sequence)
		require.Equal(t, expectedCount, lister.listedCount)
	}
}

// Each overwrite of a hot versioned key can leave such an entry, so `repair status --wait` would never end.
func TestEntryWhoseUpdatesHaveRacedCountsOnlyOnceRepairIsOverdue(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := startCluster(t, 1, testTiming)
		key := object.FormatEntryKey("b/tile", protocol.HistoryID{Nanos: 1, Nonce: 1})
		c.putObject(key, 200_000)
		c.waitForRepair()
		c.stop(c.servers[13]) // Repair cannot make the record complete now.
		server := c.servers[0]
		c.commitTags(key, server)
		c.applyMutation(server, key, protocol.Mutation{Kind: protocol.MutationConfirm, Confirmed: getState(t, server, key).State.ID})
		for start := time.Now(); time.Since(start) < testTiming.Deadline; time.Sleep(testTiming.GetRecoveryInterval()) {
			require.Zero(t, server.service.countUnsettledKeys())
		}
		c.waitUntil(func(t require.TestingT) { require.Positive(t, server.service.countUnsettledKeys()) })
	})
}

func TestFormerHolderReportsOnlyASlotThatItHasHeld(t *testing.T) {
	for _, slot := range []protocol.Slot{0, 5} {
		virtualtime.Run(t, fmt.Sprint("slot=", slot), func(t *testing.T) {
			c := startClusterOfSize(t, protocol.SlotCount+1, 1, testTiming)
			c.putObjects("tile", 3)
			c.waitForRepair()
			// Without its fragments the new holder keeps the former one listed.
			for _, s := range c.servers {
				s.setIntercept(func(call rpc.Call, payload []byte) bool { return !isRepairFetch(call, payload) })
			}
			former := c.getHolders("b/tile")[slot]
			c.setNodeState(placement.StateDead, former)
			c.waitForJoins()
			listReportedSlots := func() []health.SlotReport {
				require.NoError(t, former.service.adoptAssignment(0, &c.control.GetMap().Partitions[0]))
				return newHealthReporter(former.service).describeSlots()
			}
			reports := listReportedSlots()
			require.Len(t, reports, 1)
			require.Equal(t, slot, reports[0].Slot)
			c.wipe(former)
			require.Empty(t, listReportedSlots())

			// A start from an outdated cache of the map names the slot, of which the disk has nothing.
			require.NoError(t, former.service.getWorker(0).UpdatePartition(func(view *protocol.Partition) *protocol.Partition {
				outdated := *view
				outdated.Slot = slot
				return &outdated
			}))
			require.Empty(t, listReportedSlots())
		})
	}
}
