package repair

import (
	"encoding/binary"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/recovery"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
	"ecstore/internal/storage/background"
	"ecstore/internal/testutil/virtualtime"
)

// captureCommit lands a version of key, and returns the state of its commit, which no server executes.
func (c *testCluster) captureCommit(key string) protocol.State {
	var captured atomic.Pointer[protocol.State]
	for _, s := range c.servers {
		s.setIntercept(func(_ rpc.Call, payload []byte) bool {
			var request protocol.Request
			isCommit := wire.DecodeRequest(payload, &request) == nil && request.Kind == protocol.RequestCommit
			if isCommit {
				captured.Store(&request.State)
			}
			return !isCommit
		})
	}
	defer c.clearIntercepts()
	c.waitUntil(func(t require.TestingT) {
		_, err := c.tryPut(key, c.generateBytes(2000), object.PartIdentity{})
		require.ErrorIs(t, err, object.ErrUnavailable)
		require.NotNil(t, captured.Load())
	})
	return *captured.Load()
}

func TestAbandonedMarkersAreCollectedAcrossRestarts(t *testing.T) {
	virtualtime.Test(t, testAbandonedMarkersAreCollectedAcrossRestarts)
}

func testAbandonedMarkersAreCollectedAcrossRestarts(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	const key = "b/tile"
	c.putObject(key, 2000)
	c.waitForRepair()
	holders := c.getHolders(key)
	committed, abandoned := getState(t, holders[0], key).State, c.captureCommit(key)
	for slot := protocol.DataFragmentCount - 1; slot < protocol.SlotCount; slot++ {
		lost := protocol.Fragment{Version: abandoned.ID.Version.ID, Index: protocol.Slot(slot)}
		for _, s := range holders {
			c.applyMutation(s, key, protocol.Mutation{Kind: protocol.MutationDropFragment, Fragment: lost})
		}
	}
	for _, s := range holders[:3] {
		c.applyMutation(s, key, protocol.Mutation{Kind: protocol.MutationCommit, State: abandoned})
	}
	for _, s := range holders[:3] {
		c.waitUntil(func(t require.TestingT) { require.NotEqual(t, abandoned.ID, getState(t, s, key).State.ID) })
		c.waitUntil(func(t require.TestingT) { require.Positive(t, s.service.metrics.abandonedMarkerCount.Load()) })
		c.stop(s)
		c.start(s)
		state := getState(t, s, key)
		require.True(t, state.Abstention == protocol.ReplicaEmpty || state.State.ID == committed.ID, "state after the restart: %+v", state)
		c.checkObjects()
	}
	c.waitForRepair()
	c.stop(holders[10:]...)
	c.checkObjects()
}

func TestAbandonedProposalsAreFinishedAndTheirRecordsReclaimed(t *testing.T) {
	virtualtime.Test(t, testAbandonedProposalsAreFinishedAndTheirRecordsReclaimed)
}

func testAbandonedProposalsAreFinishedAndTheirRecordsReclaimed(t *testing.T) {
	c := startCluster(t, 1, protocol.Timing{Deadline: testTiming.Deadline, ReclaimAge: 3 * testTiming.Deadline})
	const deletedKey, absentKey = "b/deleted", "b/absent"
	c.putObject(deletedKey, 2000)
	c.waitForRepair()
	holders := c.getHolders(deletedKey)
	base := getState(t, holders[0], deletedKey).State.ID
	successor := protocol.Version{Timestamp: protocol.NewDataTimestamp(base.Version.Timestamp.Nanos() + 1), ID: protocol.VersionID{1}, Rank: 1}
	ballot := protocol.Ballot{Round: successor.Timestamp, Nonce: 1}
	proposal := &protocol.Proposal{State: protocol.State{ID: protocol.StateID{Version: successor}, Marker: &protocol.Marker{Deleted: true}}, Base: base}
	for _, s := range holders[:protocol.CommitQuorum] {
		c.applyMutation(s, deletedKey, protocol.Mutation{Kind: protocol.MutationBallot, Consensus: &protocol.Consensus{Promise: ballot, Accepted: ballot, Proposal: proposal}})
		c.applyMutation(s, absentKey, protocol.Mutation{Kind: protocol.MutationBallot, Consensus: &protocol.Consensus{Promise: ballot}})
	}
	c.stop(holders[0])
	c.start(holders[0])
	c.waitUntil(func(t require.TestingT) {
		for _, s := range holders {
			require.True(t, new(getState(t, s, deletedKey)).IsEmpty() && new(getState(t, s, absentKey)).IsEmpty())
			require.GreaterOrEqual(t, s.service.Server.GetPartition(0).Watermarks.Reclaim.Nanos(), ballot.Round.Nanos())
		}
	})
}

func TestWatermarksStayBelowTheClaimOfAnUpload(t *testing.T) {
	virtualtime.Test(t, testWatermarksStayBelowTheClaimOfAnUpload)
}

func testWatermarksStayBelowTheClaimOfAnUpload(t *testing.T) {
	c := startCluster(t, 1, protocol.Timing{Deadline: testTiming.Deadline, ReclaimAge: 3 * testTiming.Deadline})
	const absentKey, recordKey = "b/absent", object.UploadNamespace + "b/layer" + object.SuffixSeparator + "id"
	c.putObject(recordKey, 1)
	c.waitForRepair()
	holders := c.getHolders(absentKey)
	record := getState(t, holders[0], recordKey).State
	claimedNanos := record.ID.Version.Timestamp.Nanos()
	claim := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 16), claimedNanos), claimedNanos)
	setTags := func(nanos uint64, tags string) {
		record.ID.Metadata[protocol.RegisterTags], record.Values[protocol.RegisterTags] = protocol.NewMetadataTimestamp(nanos, 0), tags
		for _, s := range holders {
			c.applyMutation(s, recordKey, protocol.Mutation{Kind: protocol.MutationCommit, State: record})
		}
	}
	waitForReclaimWatermark := func(nanos uint64) {
		c.waitUntil(func(t require.TestingT) {
			require.Equal(t, nanos, holders[0].service.Server.GetPartition(0).Watermarks.Reclaim.Nanos())
		})
	}
	setTags(1, "\xff\x20"+string(claim))
	ballot := protocol.Ballot{Round: protocol.NewDataTimestamp(claimedNanos + 1), Nonce: 1}
	for _, s := range holders {
		c.applyMutation(s, absentKey, protocol.Mutation{Kind: protocol.MutationBallot, Consensus: &protocol.Consensus{Promise: ballot, Accepted: ballot}})
	}
	waitForReclaimWatermark(claimedNanos - 1)
	setTags(2, "")
	waitForReclaimWatermark(claimedNanos + 1)
}

func TestEightOldDisksBringBackNoDeletedObject(t *testing.T) {
	virtualtime.Test(t, testEightOldDisksBringBackNoDeletedObject)
}

func testEightOldDisksBringBackNoDeletedObject(t *testing.T) {
	c := startCluster(t, 1, protocol.Timing{Deadline: testTiming.Deadline, ReclaimAge: 3 * testTiming.Deadline})
	const key = "b/deleted"
	c.putObject("b/kept", 2000)
	c.putObject(key, 2000)
	c.waitForRepair()
	deleted := getState(t, c.servers[0], key).State.ID.Version
	restore := c.copyDisks(c.servers[:8]...)
	c.start(c.servers[:8]...)
	c.waitForVoters(c.servers...)
	c.deleteObject(key)
	// This replaces the three rounds that raise the watermarks.
	watermark := protocol.NewDataTimestamp(deleted.Timestamp.Nanos() + uint64(time.Hour))
	for _, s := range c.servers {
		recovery.AnswerScan(s.service.getWorker(0).newHost(background.CPUPriorityCatchUp), &protocol.ScanRequest{
			Assignment: s.server.GetPartition(0).Assignment, Watermarks: protocol.Watermarks{Reclaim: watermark, Create: watermark, Write: watermark},
		})
	}
	requireReclaimed := func(t require.TestingT) {
		for _, s := range c.servers {
			require.Nil(t, getState(t, s, key).State.Marker)
		}
		for _, s := range c.servers[8:] {
			require.GreaterOrEqual(t, s.server.GetPartition(0).MarkerWatermark.Nanos(), deleted.Timestamp.Nanos())
		}
	}
	c.waitUntil(requireReclaimed)
	c.stop(c.servers...)
	restore()
	c.start(c.servers...)
	c.waitForVoters(c.servers...)
	requireReclaimed(t)
	c.checkObjects()
}
