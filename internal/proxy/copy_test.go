package proxy

import (
	"bytes"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine"
	"ecstore/internal/storage/storagetest"
	"ecstore/internal/testutil/faultfs"
	"ecstore/internal/testutil/virtualtime"
)

// copyFixture is a proxy without a cache, on one partition.
type copyFixture struct {
	*Proxy
	t       *testing.T
	servers *storagetest.Cluster
}

func newCopyFixture(t *testing.T) *copyFixture {
	servers := storagetest.StartCluster(t, protocol.SlotCount, 1)
	return &copyFixture{New(Config{Cluster: servers.NewCoordinator(protocol.DefaultTiming), Now: time.Now, Logger: slog.Default()}), t, servers}
}

func (f *copyFixture) putObject(key string, size int) []byte {
	body := generateBody(size)
	require.NoError(f.t, putBody(f.Proxy, key, bytes.NewReader(body), size))
	return body
}

func (f *copyFixture) getCopyHolder(key string) *storagetest.Node {
	return f.servers.GetHolder(key, protocol.GetCopySlot(key))
}

func (f *copyFixture) waitForCopy(key string, isExpected bool) {
	require.Eventually(f.t, func() bool {
		state, err := f.getCopyHolder(key).GetStore().GetState(key)
		return err == nil && state.IsSettled() && state.Fragments[0].HasCopy == isExpected
	}, time.Minute, time.Millisecond, "key=%s has_copy=%t", key, isExpected)
}

// discardCopy leaves the holder of the whole copy with only its fragment, as in an object of format 1.
func (f *copyFixture) discardCopy(key string) {
	store := f.getCopyHolder(key).GetStore()
	state, err := store.GetState(key)
	require.NoError(f.t, err)
	stored := &state.Fragments[0]
	data, err := store.ReadFragment(nil, key, stored)
	require.NoError(f.t, err)
	land := protocol.Mutation{Kind: protocol.MutationLand, Fragment: protocol.Fragment{Version: stored.Version, Index: stored.Index}}
	upload := protocol.Upload{Data: protocol.ExtractFragment(data, stored.Index), ReplacesCopy: true}
	require.NoError(f.t, store.Submit(key, 0, &land, &upload, make(engine.Waiter, 1)))
}

// waitForRequestCount repeats a read, because one that a busy machine delays sends hedges.
func (f *copyFixture) waitForRequestCount(key string, expected int) {
	f.repeatReadUntil(func() bool {
		result, _ := f.Get(object.GetRequest{Key: key})
		result.Close()
		return result.BackendRequests == expected
	}, "key=%s request_count=%d", key, expected)
}

// repeatReadUntil is bounded by a count, because a copyPolicy changes after about 700 reads, however long they take.
func (f *copyFixture) repeatReadUntil(read func() bool, messageAndArguments ...any) {
	const maxReadCount = 10_000
	for range maxReadCount {
		if read() {
			return
		}
		time.Sleep(time.Millisecond)
	}
	require.Fail(f.t, "no read had the expected result", messageAndArguments...)
}

func TestUncachedAndMissingTilesTakeFiveRequests(t *testing.T) {
	virtualtime.Test(t, testUncachedAndMissingTilesTakeFiveRequests)
}

func testUncachedAndMissingTilesTakeFiveRequests(t *testing.T) {
	f := newCopyFixture(t)
	f.waitForRequestCount("b/missing", protocol.VoteQuorum)
	for _, size := range []int{0, 1, 9, 2049, protocol.MaxCopySize, protocol.MaxCopySize + 1} {
		key := fmt.Sprint("b/", size)
		body := f.putObject(key, size)
		f.waitForCopy(key, size <= protocol.MaxCopySize)
		if size <= protocol.MaxCopySize {
			f.waitForRequestCount(key, protocol.VoteQuorum)
		}
		checkContent(t, f.Proxy, key, body, func(int) {})
	}
}

func TestReadRestoresMissingCopy(t *testing.T) {
	virtualtime.Test(t, testReadRestoresMissingCopy)
}

func testReadRestoresMissingCopy(t *testing.T) {
	const key = "b/tile"
	f := newCopyFixture(t)
	body := f.putObject(key, 5000)
	f.waitForCopy(key, true)
	f.discardCopy(key)
	f.waitForCopy(key, false)
	f.waitForRequestCount(key, protocol.VoteQuorum)
	checkContent(t, f.Proxy, key, body, func(int) {})

	// The restored copy outlasts a restart, and the read needs its holder once the parity slots are down.
	f.getCopyHolder(key).Stop()
	f.getCopyHolder(key).Start(protocol.ReplicaVoter)
	f.waitForCopy(key, true)
	for slot := protocol.Slot(protocol.DataFragmentCount); slot < protocol.SlotCount; slot++ {
		f.servers.GetHolder(key, slot).Stop()
	}
	checkContent(t, f.Proxy, key, body, func(int) {})
}

func TestCorruptCopyIsNotReturned(t *testing.T) {
	virtualtime.Test(t, testCorruptCopyIsNotReturned)
}

func testCorruptCopyIsNotReturned(t *testing.T) {
	const key, chunkLength = "b/tile", 500
	f := newCopyFixture(t)
	body := f.putObject(key, protocol.DataFragmentCount*chunkLength)
	f.waitForRequestCount(key, protocol.VoteQuorum)
	// The chunk of another slot is corrupted in the copy and in its own fragment.
	index := int(protocol.GetCopySlot(key)+1) % protocol.DataFragmentCount
	require.Eventually(t, func() bool { return countDurableFragments(t, f.servers, key) >= protocol.SlotCount }, time.Minute, time.Millisecond)
	require.GreaterOrEqual(t, flipStoredBit(t, f.servers, key, body[index*chunkLength:][:chunkLength]), 2)
	checkContent(t, f.Proxy, key, body, func(int) {})
}

func TestCopiesYieldTheirSpace(t *testing.T) {
	virtualtime.Test(t, testCopiesYieldTheirSpace)
}

func testCopiesYieldTheirSpace(t *testing.T) {
	const key, freeBytes = "b/tile", 1 << 30
	f := newCopyFixture(t)
	holder := f.getCopyHolder(key)
	fileSystem := faultfs.Wrap(holder.FS)
	fileSystem.CapacityBytes.Store(freeBytes)
	holder.Stop()
	holder.FS = fileSystem
	holder.Start(protocol.ReplicaVoter)
	body := f.putObject(key, 5000)
	f.waitForCopy(key, true)

	// What remains free is less than the store's reserve.
	stats := holder.GetStore().GetStats()
	fileSystem.CapacityBytes.Store(stats.DiskBytes + 16<<20)
	f.waitForCopy(key, false)
	require.Zero(t, holder.GetStore().GetStats().CopyBytes)
	checkContent(t, f.Proxy, key, body, func(int) {})

	fileSystem.CapacityBytes.Store(freeBytes)
	f.waitForRequestCount(key, protocol.VoteQuorum)
	checkContent(t, f.Proxy, key, body, func(int) {})
}

func TestReadsBeginWithTenSlotsWhileMostObjectsLackCopies(t *testing.T) {
	virtualtime.Test(t, testReadsBeginWithTenSlotsWhileMostObjectsLackCopies)
}

func testReadsBeginWithTenSlotsWhileMostObjectsLackCopies(t *testing.T) {
	f := newCopyFixture(t)
	f.putObject("b/layer", protocol.MaxCopySize+1)
	f.waitForRequestCount("b/layer", protocol.DataFragmentCount)
	f.putObject("b/tile", 100)
	f.waitForRequestCount("b/tile", protocol.VoteQuorum)
}

func TestRangesOfLargeObjectsBeginWithTenSlotsBesideTiles(t *testing.T) {
	virtualtime.Test(t, testRangesOfLargeObjectsBeginWithTenSlotsBesideTiles)
}

func testRangesOfLargeObjectsBeginWithTenSlotsBesideTiles(t *testing.T) {
	f := newCopyFixture(t)
	f.putObject("b/layer", protocol.MaxCopySize+1)
	f.putObject("b/tile", 100)
	f.repeatReadUntil(func() bool {
		result, _ := f.Get(object.GetRequest{Key: "b/layer", SelectRange: func(object.Info) (int64, int64) { return 0, 100 }})
		result.Close()
		return !f.rangeCopies.expectsCopy() && result.BackendRequests == protocol.DataFragmentCount
	})
	f.waitForRequestCount("b/tile", protocol.VoteQuorum)
	require.True(t, f.copies.expectsCopy())
}
