package repair

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
	"ecstore/internal/testutil/virtualtime"
)

// dropRequests returns an interceptor that fails the requests of one kind, as a crashed proxy would
// never have sent them.
func dropRequests(kind protocol.RequestKind) func(rpc.Call, []byte) bool {
	return func(call rpc.Call, payload []byte) bool {
		var request protocol.Request
		isAffected := wire.DecodeRequest(payload, &request) == nil && request.Kind == kind || kind == protocol.RequestRead && isSpanRequest(call, payload)
		if !isAffected {
			return true
		}
		call.Reply(rpc.Bytes(wire.AppendReply(nil, &protocol.Reply{Status: protocol.StatusFailed})))
		return false
	}
}

// putInterrupted lands a version on all slots, and lets its commit reach only committed.
func (c *testCluster) putInterrupted(key string, data []byte, committed ...*testServer) {
	for _, s := range c.servers {
		s.setIntercept(dropRequests(protocol.RequestCommit))
	}
	for _, s := range committed {
		s.setIntercept(nil)
	}
	_, err := c.tryPut(key, data, object.PartIdentity{})
	require.ErrorIs(c.t, err, object.ErrUnavailable)
}

func (c *testCluster) clearIntercepts() {
	for _, s := range c.servers {
		s.setIntercept(nil)
	}
}

func (c *testCluster) checkAbsent(key string) {
	c.t.Helper()
	c.retry(func() error {
		_, _, err := c.getObject(key)
		require.Error(c.t, err, "key %q came back", key)
		if errors.Is(err, object.ErrNotFound) {
			return nil
		}
		return err
	})
}

func TestRestartMovesOnlyWhatChanged(t *testing.T) {
	virtualtime.Test(t, testRestartMovesOnlyWhatChanged)
}

func testRestartMovesOnlyWhatChanged(t *testing.T) {
	c := startCluster(t, 4, testTiming)
	const oldCount, newCount = 600, 10
	c.putObjects("old", oldCount)
	c.waitForRepair()
	restarted := c.servers[3]
	c.waitUntil(func(t require.TestingT) {
		require.NoError(t, restarted.service.refreshCursors())
		require.NotContains(t, fmt.Sprint(*restarted.service.cursors.Load()), "{0 0}")
	})
	c.stop(restarted)
	c.putObjects("new", newCount)
	c.start(restarted)
	require.Zero(t, restarted.service.GetStatus().VoterPartitions)
	c.waitForRepair()

	status := restarted.service.GetStatus().Repair
	require.EqualValues(t, newCount, status.RebuiltFragments)
	// Each source lists a changed key once, although it is in its backlog and in its change feed.
	require.LessOrEqual(t, status.CatchUpEntries, int64(protocol.SlotCount*newCount))
	c.stop(c.servers[4:8]...)
	c.checkObjects()
}

func TestCursorsStayWhileAPartitionIsStale(t *testing.T) {
	virtualtime.Test(t, testCursorsStayWhileAPartitionIsStale)
}

func testCursorsStayWhileAPartitionIsStale(t *testing.T) {
	c := startCluster(t, 2, testTiming)
	require.True(t, c.servers[0].service.mayAdvanceCursors())
	c.stop(c.servers[:11]...)
	c.start(c.servers[0])
	require.False(t, c.servers[0].service.mayAdvanceCursors())
}

func TestOldDisksCatchUp(t *testing.T) {
	virtualtime.Test(t, testOldDisksCatchUp)
}

func testOldDisksCatchUp(t *testing.T) {
	c := startCluster(t, 4, testTiming)
	c.putObjects("tile", 30)
	c.waitForRepair()
	old := c.servers[:4]
	for _, s := range old {
		require.NoError(t, s.service.refreshCursors())
	}
	restore := c.copyDisks(old...)
	c.start(old...)
	c.putObjects("tile", 20)
	c.putObjects("added", 10)
	c.deleteObject("b/tile-25")
	c.waitForRepair()
	for _, s := range c.servers {
		require.NoError(t, s.service.refreshCursors())
	}
	restore()
	c.start(old...)
	c.checkObjects()
	c.waitForRepair()
	require.True(t, getState(t, old[0], "b/tile-25").State.Marker.Deleted)

	// Cursors into the future that the old disks lost must not hide what they have adopted since.
	c.stop(c.servers[4:8]...)
	c.checkObjects()
	c.start(c.servers[4:8]...)
	c.waitForRepair()
}

func TestAllServersRestartWithoutAVoter(t *testing.T) {
	virtualtime.Test(t, testAllServersRestartWithoutAVoter)
}

func testAllServersRestartWithoutAVoter(t *testing.T) {
	c := startCluster(t, 4, testTiming)
	c.stop(c.servers[12:]...)
	c.putObjects("tile", 30)
	c.stop(c.servers...)
	c.start(c.servers...)
	c.checkObjects()
	c.waitForRepair()
	c.stop(c.servers[:4]...)
	c.checkObjects()
}

func TestNineServersNeverVote(t *testing.T) {
	virtualtime.Test(t, testNineServersNeverVote)
}

func testNineServersNeverVote(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	c.stop(c.servers...)
	c.start(c.servers[:9]...)
	c.wipe(c.servers[9])
	c.waitUntil(func(t require.TestingT) {
		require.GreaterOrEqual(t, c.servers[0].service.GetStatus().Repair.Failures, int64(3))
	})
	for _, s := range c.servers[:10] {
		require.Zero(t, s.service.GetStatus().VoterPartitions)
	}
	c.start(c.servers[10])
	c.waitForVoters(c.servers[:11]...)
}

// Markers are restored without moving a fragment.
func TestLostMarkersAreRestored(t *testing.T) {
	virtualtime.Test(t, testLostMarkersAreRestored)
}

func testLostMarkersAreRestored(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	const key = "b/tile"
	c.putObject(key, 3000)
	c.waitForRepair()
	for _, s := range c.servers {
		s.service.metrics.fetchedBytes.Store(0) // Repair may have had to complete the write.
	}
	affected := c.getHolders(key)[:5]
	for _, s := range affected {
		state, data := getState(t, s, key), readOnlyFragment(t, s, key)
		fragment := protocol.Fragment{Version: state.Fragments[0].Version, Index: state.Fragments[0].Index}
		s.transport.Close()
		s.service.Close()
		c.applyMutation(s, key, protocol.Mutation{Kind: protocol.MutationForget, State: state.State})
		land := protocol.Mutation{Kind: protocol.MutationLand, Fragment: fragment}
		require.NoError(t, s.server.GetStore().Apply(key, 0, &land, &protocol.Upload{Version: fragment.Version, Index: fragment.Index, Data: data}))
		require.Nil(t, getState(t, s, key).State.Marker)
	}
	c.stop(affected...)
	c.start(affected...)
	c.checkObjects()
	c.waitForRepair()
	for _, s := range c.servers {
		require.NotNil(t, getState(t, s, key).State.Marker)
		require.Zero(t, s.service.GetStatus().Repair.FetchedBytes)
	}
}

// A newer marker that cannot be rebuilt is not spread, however many servers restart.
func TestCatchUpDoesNotSpreadAnUnrebuildableMarker(t *testing.T) {
	virtualtime.Test(t, testCatchUpDoesNotSpreadAnUnrebuildableMarker)
}

func testCatchUpDoesNotSpreadAnUnrebuildableMarker(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	const key = "b/tile"
	c.putObject(key, 3000)
	c.waitForRepair()
	holders := c.getHolders(key)
	committed := getState(t, holders[0], key).State
	orphan := committed
	orphan.ID.Version = protocol.Version{Timestamp: protocol.NewDataTimestamp(committed.ID.Version.Timestamp.Nanos() + 1), ID: protocol.VersionID{1}}
	orphan.Marker = &protocol.Marker{Size: 1}
	c.applyMutation(holders[0], key, protocol.Mutation{Kind: protocol.MutationCommit, State: orphan})

	// With 9 servers stale, the 5 voters include the orphan, so no state is both current and readable.
	restarted := holders[5:]
	c.stop(restarted...)
	c.start(restarted[0])
	c.waitForVoters(restarted[0])
	require.Equal(t, protocol.ReplicaStale, getState(t, restarted[0], key).Abstention)
	c.start(restarted[1:]...)
	c.waitForVoters(restarted...)
	c.waitUntil(func(t require.TestingT) {
		for _, s := range holders[1:] {
			state := getState(t, s, key)
			require.Equal(t, protocol.ReplicaVoter, state.Abstention)
			require.Equal(t, committed.ID, state.State.ID)
		}
	})
	c.checkObjects()
}

func TestDeleteSurvivesAnOutageAndOldDisks(t *testing.T) {
	virtualtime.Test(t, testDeleteSurvivesAnOutageAndOldDisks)
}

func testDeleteSurvivesAnOutageAndOldDisks(t *testing.T) {
	c := startCluster(t, 2, protocol.Timing{Deadline: testTiming.Deadline, ReclaimAge: 3 * testTiming.Deadline})
	const key = "b/deleted"
	c.putObject(key, 3000)
	c.putObjects("kept", 5)
	c.waitForRepair()
	old := c.servers[:2]
	restore := c.copyDisks(old...)
	c.deleteObject(key)

	// No tombstone is reclaimed while a slot lacks it.
	time.Sleep(c.timing.ReclaimAge + c.timing.Deadline)
	require.NotNil(t, getState(t, c.servers[5], key).State.Marker)
	checkGone := func(t require.TestingT) {
		c.checkAbsent(key)
		for _, s := range c.servers {
			state := getState(t, s, key)
			require.True(t, state.IsEmpty(), "%s has %+v", s.node.Name, state)
		}
	}
	c.start(old...)
	c.waitUntil(checkGone)

	// Only the comparison with the voters can remove the marker now.
	restore()
	c.start(old...)
	require.NotNil(t, getState(t, old[0], key).State.Marker)
	c.waitUntil(checkGone)
	c.waitForRepair()
	for _, s := range old {
		require.False(t, s.server.GetPartition(c.control.GetMap().GetPartition(key)).Reclaimed.IsZero())
	}
	c.putObject(key, 100)
	c.checkObjects()
}
