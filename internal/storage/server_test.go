package storage_test

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
	"ecstore/internal/erasure"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
	"ecstore/internal/storage"
	"ecstore/internal/storage/engine"
)

func TestNonDurableBytesAreSentOnlyAsTarget(t *testing.T) {
	f := newFixture(t)
	require.Zero(t, f.requireOK(newRead(fetchDurable)).State)
	f.writeVersion(1, newFragment(1, 100))
	require.Equal(t, newState(1).ID, f.requireOK(newLand(2, 0, newFragment(2, 100))).State.ID)

	for _, name := range []string{"cached", "after a restart"} {
		reply := f.requireOK(newRead(fetchDurable))
		require.Equal(t, newState(1), reply.State, name)
		require.Equal(t, []protocol.InventoryEntry{{Version: protocol.VersionID{2}}}, reply.Inventory)
		require.Equal(t, []protocol.FragmentData{{Data: newFragment(1, 100)}}, reply.Fragments)
		require.Equal(t, []protocol.FragmentData{{Data: newFragment(2, 100)}}, f.requireOK(newRead(fetchTarget(2))).Fragments)
		require.Empty(t, f.requireOK(newRead(fetchTarget(3))).Fragments)
		f.Stop()
		f.Start(protocol.ReplicaStale)
	}
}

func TestWriteBackReturnsEveryIndex(t *testing.T) {
	f := newFixture(t)
	f.requireOK(newLand(1, 0, newFragment(1, wire.MaxInlineFragment)))
	f.requireOK(newLand(1, 7, newFragment(7, wire.MaxInlineFragment)))
	writeBack := newCommit(1)
	writeBack.Fetch = fetchTarget(1)
	reply := f.requireOK(writeBack)
	require.Equal(t, newState(1).ID, reply.State.ID)
	require.Equal(t, protocol.SlotSet(1|1<<7), reply.Held)
	require.ElementsMatch(t, []protocol.FragmentData{
		{Index: 0, Data: newFragment(1, wire.MaxInlineFragment)}, {Index: 7, Data: newFragment(7, wire.MaxInlineFragment)},
	}, reply.Fragments)
}

func TestRetiredFragmentStaysReadable(t *testing.T) {
	f := newFixture(t)
	f.writeVersion(1, newFragment(1, 100))
	f.writeVersion(2, newFragment(2, 100))
	confirm := protocol.Request{Kind: protocol.RequestConfirm, Confirmed: newState(2).ID}
	require.NoError(t, f.GetPeer().Notify(rpc.LaneInteractive, f.encodeRequest(confirm)))
	f.exchangeMessage(wire.AppendPing(nil))
	require.NoError(t, f.Barrier())

	reply := f.requireOK(newRead(fetchTarget(1)))
	require.Equal(t, newState(2).ID, reply.Confirmed)
	require.Empty(t, reply.Inventory)
	require.Equal(t, []protocol.FragmentData{{Data: newFragment(1, 100)}}, reply.Fragments)
}

func TestRefusedChangesHaveNoEffect(t *testing.T) {
	f := newFixture(t)
	expired, otherBoot, unknownPartition := newCommit(1), newCommit(1), newCommit(1)
	expired.Deadline = f.Now()
	otherBoot.Deadline = protocol.Instant{Boot: f.Now().Boot + 1, Uptime: 1 << 60}
	unknownPartition.Partition = 1 << 30
	require.Equal(t, protocol.StatusExpired, f.sendRequest(expired).Status)
	require.Equal(t, f.Now().Boot, f.sendRequest(otherBoot).Clock.Boot)
	require.Equal(t, protocol.StatusNotHolder, f.sendRequest(unknownPartition).Status)

	f.publishView(func(view *protocol.Partition) { view.Assignment.Epoch = 2 })
	reply := f.sendRequest(newCommit(1))
	require.Equal(t, protocol.StatusStaleEpoch, reply.Status)
	require.Equal(t, &f.GetPartition(0).Assignment, reply.Assignment)
	require.Zero(t, f.requireOK(newRead(fetchDurable)).State)

	f.publishView(func(view *protocol.Partition) { view.IsHolder, view.ReplicaState = false, protocol.ReplicaJoining })
	require.Equal(t, protocol.StatusNotHolder, f.sendRequest(newCommit(1)).Status)
	require.Equal(t, protocol.ReplicaJoining, f.requireOK(newRead(fetchDurable)).ReplicaState)
}

func TestMalformedMessagesAreRefused(t *testing.T) {
	f := newFixture(t)
	for _, message := range []rpc.Bytes{{}, {byte(wire.MessageRequest), 1}, {byte(wire.MessageStreamWindow)}, {byte(wire.MessageList)}, {200}} {
		var reply protocol.Reply
		require.NoError(t, wire.DecodeReply(f.exchangeMessage(message), &reply))
		require.Equal(t, protocol.StatusFailed, reply.Status)
	}
	f.RegisterHandler(200, rpc.HandlerFunc(func(call rpc.Call, payload []byte) { call.Reply(rpc.Bytes(payload)) }))
	require.Equal(t, []byte{200, 1}, f.exchangeMessage(rpc.Bytes{200, 1}))
}

func TestDiskFaultsAreNeverAcknowledged(t *testing.T) {
	for _, settings := range []fault.Settings{{DiskFull: true}, {SyncError: true}} {
		f := newFixture(t)
		f.writeVersion(1, newFragment(1, 100))
		f.Faults.SetSettings(settings)
		require.Equal(t, protocol.StatusFailed, f.sendRequest(newLand(2, 0, newFragment(2, 100))).Status)
		require.Equal(t, protocol.StatusFailed, f.sendRequest(newCommit(2)).Status)
		reply := f.requireOK(newRead(fetchDurable))
		require.Equal(t, newState(1), reply.State)
		require.Len(t, reply.Fragments, 1)
		f.Faults.SetSettings(fault.Settings{})
	}
}

// corruptBytes inverts a byte in each file under directory that contains pattern.
func corruptBytes(t *testing.T, fs vfs.FS, directory string, pattern []byte) (fileCount int) {
	names, err := fs.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		path := fs.PathJoin(directory, name)
		info, err := fs.Stat(path)
		if os.IsNotExist(err) {
			continue
		}
		require.NoError(t, err)
		if info.IsDir() {
			fileCount += corruptBytes(t, fs, path, pattern)
			continue
		}
		file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		content, err := io.ReadAll(file)
		require.NoError(t, err)
		if offset := bytes.Index(content, pattern); offset >= 0 {
			_, err = file.WriteAt([]byte{^content[offset]}, int64(offset))
			require.NoError(t, err)
			fileCount++
		}
		require.NoError(t, file.Close())
	}
	return fileCount
}

func TestCorruptFragmentIsOmittedAndMarked(t *testing.T) {
	f := newFixture(t)
	f.writeVersion(1, newFragment(1, 100))
	f.Stop()
	require.Equal(t, 1, corruptBytes(t, f.FS, "store", newFragment(1, 100)))
	f.Start(protocol.ReplicaVoter)

	reply := f.requireOK(newRead(fetchDurable))
	require.Equal(t, newState(1), reply.State)
	require.Empty(t, reply.Fragments)
	require.Zero(t, reply.Held)
	require.NoError(t, f.Barrier())
	state, err := f.GetStore().GetState(testKey)
	require.NoError(t, err)
	require.True(t, state.Fragments[0].IsDamaged)
	require.True(t, state.NeedsRepair())
}

func TestUnconfirmedMarkerIsRecentAfterItsLand(t *testing.T) {
	f := newFixture(t)
	f.writeVersion(1, newFragment(1, 100))
	state, err := f.GetStore().GetState(testKey)
	require.NoError(t, err)
	reply := f.requireOK(newRead(fetchDurable))
	landed := state.Fragments[0].Landed
	require.Equal(t, f.Now().Boot, landed.Boot)
	require.Positive(t, landed.Uptime)
	require.Equal(t, reply.Clock.Uptime-landed.Uptime < time.Second, reply.IsRecent)
}

func TestUnfinishedVersionsAreVerifiedIfSmallOrProbed(t *testing.T) {
	const largeSize = 2 << 20
	for _, c := range []struct {
		replicaState       protocol.ReplicaState
		size               int
		verify, isVerified bool
	}{
		{protocol.ReplicaVoter, 100, false, true},
		{protocol.ReplicaVoter, 100, true, true},
		{protocol.ReplicaVoter, largeSize, true, true},
		{protocol.ReplicaStale, 100, false, true},
		{protocol.ReplicaStale, largeSize, false, false},
	} {
		f := newFixture(t)
		f.writeVersion(1, newFragment(1, 100))
		f.requireOK(newLand(2, 0, newFragment(2, c.size)))
		f.Stop()
		require.Equal(t, 1, corruptBytes(t, f.FS, "store", newFragment(2, 100)))
		f.Start(c.replicaState)

		read := newRead(protocol.Fetch{})
		read.Verify = c.verify
		reply := f.requireOK(read)
		require.False(t, reply.IsRecent, "%+v", c)
		require.Equal(t, c.isVerified, reply.IsVerified, "%+v", c)
		require.Equal(t, c.isVerified, len(reply.Inventory) == 0, "%+v", c)
		require.Equal(t, protocol.SlotSet(1), reply.Held, "%+v", c)
	}
}

func TestLargeFragmentIsUploadedInPiecesAndStreamed(t *testing.T) {
	f := newFixture(t)
	const pieceSize = 700_000
	fragment := newFragment(1, 3*pieceSize)
	for offset := 0; offset < len(fragment); offset += pieceSize {
		land := newLand(1, 0, fragment[offset:][:pieceSize])
		land.Fragment.Offset, land.Fragment.More = int64(offset), offset+pieceSize < len(fragment)
		require.Empty(t, f.requireOK(newRead(fetchTarget(1))).Fragments)
		f.requireOK(land)
	}
	f.requireOK(newCommit(1))
	require.Equal(t, protocol.StatusExpired, f.readWindow(1, 0, 1).Status)
	require.Equal(t, []protocol.FragmentData{{Data: []byte{}}}, f.requireOK(newRead(fetchDurable)).Fragments)

	var streamed []byte
	for len(streamed) < len(fragment) {
		data := f.readWindow(1, int64(len(streamed)), min(wire.MaxWindowLength, len(fragment)-len(streamed)))
		require.Equal(t, protocol.StatusOK, data.Status)
		streamed = append(streamed, data.Data...)
	}
	require.True(t, bytes.Equal(fragment, streamed))
	require.Equal(t, protocol.StatusOK, f.readWindow(1, 0, 0).Status)
	require.Equal(t, wire.StreamData{Status: protocol.StatusFailed, Data: []byte{}}, f.readWindow(1, int64(len(fragment)-1), 2))
	require.Equal(t, protocol.StatusExpired, f.readWindow(2, 0, 1).Status)

	require.NoError(t, f.GetPeer().Notify(rpc.LaneInteractive, rpc.Bytes(wire.AppendStreamClose(nil, 1))))
	require.Equal(t, protocol.StatusExpired, f.readWindow(1, 0, 1).Status)
	// A request that was overtaken by the close of its stream must not pin anything.
	f.requireOK(newRead(fetchDurable))
	require.Equal(t, protocol.StatusExpired, f.readWindow(1, 0, 1).Status)
}

// TestBarrierFollowsEveryChangeOfAnOldEpoch checks what a catch-up relies on: once a new epoch is
// published and a barrier has passed, the store has every change of the old epoch that will ever be
// acknowledged.
func TestBarrierFollowsEveryChangeOfAnOldEpoch(t *testing.T) {
	f := newFixture(t)
	for epoch := protocol.Epoch(1); epoch <= 20; epoch++ {
		var writers sync.WaitGroup
		var acknowledgedCount atomic.Int64
		started := make(chan struct{}, 8)
		for writer := range cap(started) {
			writers.Go(func() {
				for i, commit := 0, newCommit(1); ; i++ {
					commit.Key, commit.Epoch = fmt.Sprintf("%d/%d/%d", epoch, writer, i), epoch
					status := f.sendRequest(commit).Status
					if i == 0 {
						started <- struct{}{}
					}
					if status != protocol.StatusOK {
						assert.Equal(t, protocol.StatusStaleEpoch, status)
						return
					}
					acknowledgedCount.Add(1)
				}
			})
		}
		for range cap(started) {
			<-started
		}
		f.publishView(func(view *protocol.Partition) { view.Assignment.Epoch++ })
		require.NoError(t, f.Barrier())
		storedCount := countKeys(t, f.GetStore(), fmt.Sprintf("%d/", epoch))
		writers.Wait()
		require.Equal(t, acknowledgedCount.Load(), storedCount)
	}
}

func countKeys(t *testing.T, disk *engine.Store, prefix string) (count int64) {
	keys, err := disk.NewKeyIterator(prefix)
	require.NoError(t, err)
	for item, exists := keys.Next(); exists && strings.HasPrefix(item.Key, prefix); item, exists = keys.Next() {
		count++
	}
	require.NoError(t, keys.Close())
	return count
}

// TestReplyPairsStateWithItsView alternates as a catch-up does: first the state, then the view.
func TestReplyPairsStateWithItsView(t *testing.T) {
	f := newFixture(t)
	var readers sync.WaitGroup
	var isDone atomic.Bool
	for range 4 {
		readers.Go(func() {
			for !isDone.Load() {
				reply := f.sendRequest(newRead(protocol.Fetch{}))
				stateNumber, viewNumber := reply.State.ID.Version.Timestamp.Nanos(), reply.Reclaimed.Nanos()
				assert.Contains(t, []uint64{viewNumber, viewNumber + 1}, stateNumber)
			}
		})
	}
	for number := byte(1); number < 255; number++ {
		assert.NoError(t, f.GetStore().Apply(testKey, 0, &protocol.Mutation{Kind: protocol.MutationCommit, State: newState(number)}, nil))
		f.publishView(func(view *protocol.Partition) { view.Reclaimed = protocol.NewDataTimestamp(uint64(number)) })
	}
	isDone.Store(true)
	readers.Wait()
}

// TestConfirmsAreLoggedUnderTheirOwnKeys covers the store's use of a key after it has completed a
// confirm, by which time another connection may have reused the request's memory.
func TestConfirmsAreLoggedUnderTheirOwnKeys(t *testing.T) {
	f := newFixture(t)
	var senders sync.WaitGroup
	lanes := []rpc.Lane{rpc.LaneInteractive, rpc.LaneBulk, rpc.LaneRepair}
	for _, lane := range lanes {
		commit := newCommit(byte(lane) + 1)
		commit.Key = fmt.Sprint("key-", uint8(lane))
		f.requireOK(commit)
		confirm := f.encodeRequest(protocol.Request{Kind: protocol.RequestConfirm, Key: commit.Key, Confirmed: commit.State.ID})
		senders.Go(func() {
			for range 20_000 {
				assert.NoError(t, f.GetPeer().Notify(lane, confirm))
			}
			_, err := f.GetPeer().Exchange(t.Context(), lane, confirm)
			assert.NoError(t, err)
		})
	}
	senders.Wait()
	require.NoError(t, f.Barrier())
	for _, lane := range lanes {
		state, err := f.GetStore().GetState(fmt.Sprint("key-", uint8(lane)))
		require.NoError(t, err)
		require.Equal(t, newState(byte(lane)+1).ID, state.Confirmed)
	}
}

func TestDirectoryRefusesAnotherIdentity(t *testing.T) {
	config := storage.Config{Identity: storage.Identity{ClusterID: "a", Node: 1}, Store: engine.Options{Directory: t.TempDir()}}
	for _, identity := range []storage.Identity{config.Identity, {ClusterID: "b", Node: 1}, {ClusterID: "a", Node: 2}, config.Identity} {
		attempt := config
		attempt.Identity = identity
		if server, err := storage.Open(attempt); identity == config.Identity {
			require.NoError(t, err)
			require.NoError(t, server.Close())
		} else {
			require.ErrorContains(t, err, `the data belongs to cluster_id="a" node_id=1`)
		}
	}
}

func TestPingStatusAndMetrics(t *testing.T) {
	f := newFixture(t)
	f.writeVersion(1, newFragment(1, 100))
	f.requireOK(newRead(fetchDurable))
	_, err := f.GetPeer().Exchange(t.Context(), rpc.LaneRepair, f.encodeRequest(newRead(fetchDurable)))
	require.NoError(t, err)
	logRead := newRead(fetchDurable)
	logRead.Key = object.FormatLogKey(1)
	f.requireOK(logRead)
	require.EqualValues(t, 3, f.GetClientRequestCount())

	for replicaState, expectedVoterCount := range map[protocol.ReplicaState]int{protocol.ReplicaStale: 0, protocol.ReplicaVoter: 1} {
		f.PublishMap(f.cluster.GetMap(), replicaState)
		reply, err := wire.DecodePingReply(f.exchangeMessage(wire.AppendPing(nil)))
		require.NoError(t, err)
		require.Equal(t, expectedVoterCount == 1, reply.IsVoter)
		require.Equal(t, 1, f.GetStatus().Partitions)
		require.Equal(t, expectedVoterCount, f.GetStatus().VoterPartitions)
	}

	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(f.Server)
	families, err := registry.Gather()
	require.NoError(t, err)
	counts := map[string]float64{}
	for _, family := range families {
		for _, sample := range family.Metric {
			if labels := sample.Label; family.GetName() == "ecstore_storage_requests_total" && sample.Counter.GetValue() > 0 {
				counts[labels[0].GetValue()+" "+labels[1].GetValue()+" "+labels[2].GetValue()] = sample.Counter.GetValue()
			}
		}
	}
	require.Equal(t, map[string]float64{"land interactive ok": 1, "commit interactive ok": 1, "read interactive ok": 1, "read repair ok": 1, "log_read interactive ok": 1}, counts)
}

// BenchmarkRevalidation measures cached reads, client and transport included, with many in flight.
func BenchmarkRevalidation(b *testing.B) {
	f := newFixture(b)
	f.writeVersion(1, newFragment(1, 100))
	read := newRead(protocol.Fetch{Mode: protocol.FetchDurable, Version: protocol.VersionID{1}})
	read.Known = newState(1).ID
	message, peer, inFlight := f.encodeRequest(read), f.GetPeer(), make(chan struct{}, 256)
	receiver := rpc.ReceiverFunc(func(uint32, []byte, error) { <-inFlight })
	b.ReportAllocs()
	for b.Loop() {
		inFlight <- struct{}{}
		if err := peer.Call(rpc.LaneInteractive, &message, receiver, 0); err != nil {
			b.Fatal(err)
		}
	}
}

func TestWindowWithInvalidChunksMarksItsFragment(t *testing.T) {
	f, commit := newFixture(t), newCommit(1)
	commit.State.Marker.Size = 2 * erasure.MaxStripeLength
	layout := erasure.NewLayout(commit.State.Marker)
	fragmentSize := int(layout.GetFragmentSize())
	f.requireOK(newLand(1, 0, newFragment(1, fragmentSize)))
	f.requireOK(commit)
	f.requireOK(newRead(fetchDurable))
	require.Len(t, f.readWindow(1, 0, fragmentSize).Data, fragmentSize)
	require.NoError(t, f.Barrier())
	state, err := f.GetStore().GetState(testKey)
	require.NoError(t, err)
	require.True(t, state.Fragments[0].IsDamaged)
}
