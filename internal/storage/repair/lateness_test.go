package repair

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/recovery"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
	"ecstore/internal/testutil/virtualtime"
)

// delayQueries makes s answer probes at once, and each query after the delay that the result then holds.
func delayQueries(s *testServer, initialDelay time.Duration) (delay *atomic.Int64) {
	delay, service := new(atomic.Int64), s.service
	delay.Store(int64(initialDelay))
	s.setIntercept(func(call rpc.Call, payload []byte) bool {
		request, err := wire.DecodeScanRequest(payload)
		if err != nil || !request.IsQuery() {
			return true
		}
		payload = bytes.Clone(payload)
		service.startTask(func() {
			service.waitFor(nil, time.Duration(delay.Load()))
			service.handleScan(call, payload)
		})
		return false
	})
	return delay
}

// countExaminations returns the sum over the running servers.
func countExaminations(servers []*testServer) (keyCount int64) {
	for _, s := range servers {
		if s.service != nil {
			keyCount += s.service.GetStatus().Repair.ExaminedKeys
		}
	}
	return keyCount
}

// startClusterWithLatePeer returns a cluster of one partition, whose other servers have all found slot 13 late. That slot misses all writes.
func startClusterWithLatePeer(t *testing.T) (c *testCluster, holders []*testServer, delay *atomic.Int64) {
	c = startCluster(t, 1, protocol.DefaultTiming)
	holders = c.getHolders("b/any")
	delay = delayQueries(holders[13], c.timing.GetReplyTimeout()*3/2)
	holders[13].faults.SetSettings(missesWrites)
	c.putObjects("first", 1)
	time.Sleep(8 * c.timing.Deadline)
	return c, holders, delay
}

// missesWrites leaves a server without any record of the keys, so that only the others can begin their repair.
var missesWrites = fault.Settings{BlockInbound: []string{"proxy"}}

//mutation:requires confirmed keys wait for a late peer
func TestNoKeyIsExaminedUntilALatePeerHasRecovered(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const keyCount = 40
		c, holders, delay := startClusterWithLatePeer(t)
		initialCount := countExaminations(holders)
		c.putObjects("tile", keyCount)
		time.Sleep(16 * c.timing.Deadline)
		require.Equal(t, initialCount, countExaminations(holders))

		delay.Store(0)
		recovered := time.Now()
		c.waitForRepair()
		require.Less(t, time.Since(recovered), 8*c.timing.Deadline)
		// One server writes a marker back, two may examine the key while slot 13 rebuilds it, and one afterwards.
		require.LessOrEqual(t, countExaminations(holders[:13])-initialCount, int64(4*(keyCount+1)))
		c.checkObjects()
	})
}

//mutation:requires a server waits while another settles the backlog
func TestOneServerSettlesAnOldBacklog(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const keyCount = 1500
		c := startCluster(t, 1, protocol.DefaultTiming)
		holders := c.getHolders("b/any")
		// Every slot has these tombstones confirmed, as when the last reply has reached the proxy too late.
		tombstone := protocol.State{Marker: &protocol.Marker{Deleted: true}}
		tombstone.ID.Version = protocol.Version{Timestamp: protocol.NewDataTimestamp(1), ID: protocol.VersionID{1}}
		commits := make([]recovery.Change, keyCount)
		for index := range commits {
			commits[index].Key = fmt.Sprint("b/tile-", index)
			commits[index].Mutation = protocol.Mutation{Kind: protocol.MutationCommit, State: tombstone, Confirmed: tombstone.ID}
		}
		for _, s := range holders {
			require.NoError(t, s.service.getWorker(0).Apply(s.server.GetPartition(0).Assignment.Epoch, commits))
		}
		// No reply is late, but the first server needs longer than any other waits by the age of a key.
		delayQueries(holders[13], c.timing.GetMaxPromptLatency()*9/10)
		c.waitForRepair()
		// The second server waits for about the time of one page, so it may join in.
		require.Zero(t, countExaminations(holders[2:]))
		require.LessOrEqual(t, countExaminations(holders), int64(2*keyCount))
	})
}

//mutation:requires a deferral is bounded
func TestServerGetsWhatItMissedWhileAnotherStaysLate(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c, holders, _ := startClusterWithLatePeer(t)
		holders[7].faults.SetSettings(missesWrites)
		c.putObject("b/tile", 100)
		time.Sleep(64 * c.timing.Deadline)
		require.Len(t, getState(t, holders[7], "b/tile").Fragments, 1)
	})
}

// The two servers that go first have no record of the key, so its deferral must end on a later one too.
//
//mutation:requires a deferral is bounded for every rank
func TestFirstServersGetWhatTheyMissedWhileAnotherStaysLate(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c, holders, _ := startClusterWithLatePeer(t)
		for _, s := range holders[:2] {
			s.faults.SetSettings(missesWrites)
		}
		c.putObject("b/tile", 100)
		time.Sleep(128 * c.timing.Deadline)
		for slot, s := range holders[:2] {
			require.Len(t, getState(t, s, "b/tile").Fragments, 1, "slot=%d", slot)
		}
	})
}

//mutation:requires deferred keys are examined during an outage
func TestServerGetsWhatItMissedAfterALatePeerHasStopped(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c, holders, _ := startClusterWithLatePeer(t)
		holders[7].faults.SetSettings(missesWrites)
		c.putObject("b/tile", 100)
		time.Sleep(4 * c.timing.Deadline)
		require.Empty(t, getState(t, holders[7], "b/tile").Fragments)
		c.stop(holders[13])
		time.Sleep(6 * c.timing.Deadline)
		require.Len(t, getState(t, holders[7], "b/tile").Fragments, 1)
	})
}

//mutation:requires handoffs do not wait for a late peer
func TestLongOutageRestoresRedundancyBesideALatePeer(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := startCluster(t, 1, protocol.DefaultTiming)
		holders := c.getHolders("b/any")
		delayQueries(holders[9], c.timing.GetReplyTimeout()/2)
		c.stop(holders[13])
		c.putObjects("tile", 20)
		time.Sleep(4 * c.timing.Deadline)
		c.stop(holders[10:13]...)
		time.Sleep(20 * c.timing.Deadline)
		for key := range c.objects {
			placements := c.findPlacements(t, key)
			require.True(t, placements.SurvivesTwoLosses(), key)
		}
	})
}
