package storage_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
	"ecstore/internal/testutil/virtualtime"
)

func TestReadsOfTheHardDiskLeaveTheWorkersOfTheTiles(t *testing.T) {
	const stalledCount, inlineKey, tileKey = 100, "bucket/inline", "bucket/tile"
	f := newFixture(t)
	withKey := func(key string, request protocol.Request) protocol.Request {
		request.Key = key
		return request
	}
	f.writeVersion(1, newFragment(1, 100_000))
	for key, size := range map[string]int{inlineKey: 50_000, tileKey: 1000} {
		f.requireOK(withKey(key, newLand(1, 0, newFragment(1, size))))
		f.requireOK(withKey(key, newCommit(1)))
	}
	f.Stop()
	var hardDisk sync.RWMutex
	f.FS = errorfs.Wrap(f.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasPrefix(operation.Path, "store/") {
			hardDisk.RLock()
			defer hardDisk.RUnlock()
		}
		return nil
	}))
	f.FlashDirectory, f.FlashQuotaBytes = "flash", 64<<20
	require.NoError(t, f.FS.MkdirAll(f.FlashDirectory, 0o700))
	f.Start(protocol.ReplicaVoter)
	require.Eventually(t, func() bool { return f.GetStatus().Flash.UnsortedDiskBytes == 0 }, 30*time.Second, time.Millisecond)
	f.requireOK(newRead(fetchDurable))
	// Every read of a fragment now needs a worker, as without a page cache.
	f.Faults.SetSettings(fault.Settings{DiskLatencyMilliseconds: 1})
	hardDisk.Lock()
	defer hardDisk.Unlock()

	for index := range stalledCount {
		window := wire.AppendStreamWindow(nil, wire.StreamWindow{Stream: 1, Version: protocol.VersionID{1}, Length: 1000})
		for _, message := range []rpc.Bytes{window, f.encodeRequest(withKey(inlineKey, newRead(fetchDurable)))} {
			require.NoError(t, f.GetPeer().Call(rpc.LaneInteractive, message, rpc.ReceiverFunc(func(uint32, []byte, error) {}), 0))
		}
		reply := f.requireOK(withKey(tileKey, newRead(fetchDurable)))
		require.Len(t, reply.Fragments, 1, fmt.Sprint("stalled_count=", 2*index))
	}
}

func TestBacklogOfTheHardDiskDelaysOnlyLargeLands(t *testing.T) {
	virtualtime.Test(t, testBacklogOfTheHardDiskDelaysOnlyLargeLands)
}

func testBacklogOfTheHardDiskDelaysOnlyLargeLands(t *testing.T) {
	const quotaBytes, largeBytes, minDelay = 64 << 20, 1 << 20, 250 * time.Millisecond
	f := newFixture(t)
	f.Stop()
	resumed := make(chan struct{})
	resume := sync.OnceFunc(func() { close(resumed) })
	defer resume()
	f.FS = errorfs.Wrap(f.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt && strings.HasPrefix(operation.Path, "store/segments/") {
			<-resumed
		}
		return nil
	}))
	f.FlashDirectory, f.FlashQuotaBytes = "flash", quotaBytes
	require.NoError(t, f.FS.MkdirAll(f.FlashDirectory, 0o700))
	f.Start(protocol.ReplicaVoter)
	var number byte
	timeLand := func(size int) time.Duration {
		number++
		start := time.Now()
		f.requireOK(newLand(number, 0, newFragment(number, size)))
		return time.Since(start)
	}

	require.Less(t, timeLand(largeBytes), minDelay)
	for range quotaBytes / 8 / largeBytes {
		timeLand(largeBytes)
	}
	require.Greater(t, timeLand(largeBytes), minDelay)
	require.Less(t, timeLand(1000), minDelay)

	// A delayed reply is sent as soon as the hard disk has caught up.
	time.AfterFunc(minDelay/2, resume)
	require.InDelta(t, minDelay/2, timeLand(largeBytes), float64(minDelay/4))
}
