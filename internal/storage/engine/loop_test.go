package engine

import (
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/diskio"
)

// newLoopOptions gives a single change the path of concurrent ones.
func newLoopOptions(fileSystem vfs.FS) Options {
	options := newManualOptions(fileSystem)
	options.staysOnLoop = true
	return options
}

// The stores share one event loop. Each subtest stalls the first one at another kind of call of its committer.
func TestStalledDiskDelaysNoOtherStoreOfItsLoop(t *testing.T) {
	for name, stallsAt := range map[string]func(errorfs.OpKind) bool{
		"new segment": func(errorfs.OpKind) bool { return true },
		"write":       func(kind errorfs.OpKind) bool { return kind == errorfs.OpFileWriteAt },
		"sync":        func(kind errorfs.OpKind) bool { return kind == errorfs.OpFileSyncData },
	} {
		t.Run(name, func(t *testing.T) {
			var isStalled atomic.Bool
			entered, release := make(chan struct{}), make(chan struct{})
			enter := sync.OnceFunc(func() { close(entered) })
			stalled := openStoppedStore(t, newLoopOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isStalled.Load() && stallsAt(operation.Kind) {
					enter()
					<-release
				}
				return nil
			}))))
			stalled.background.Go(stalled.committer.run)
			isStalled.Store(true)
			waiter := NewWaiter()
			require.NoError(t, stalled.Submit("key", testPartition, newCommit(1), nil, waiter))
			<-entered
			writeVersion(t, openStore(t, newLoopOptions(vfs.NewMem())), "key", 1, 100)
			close(release)
			require.NoError(t, waiter.Wait(nil))
		})
	}
}

func TestInjectedSyncDelayLeavesTheLoopRunning(t *testing.T) {
	const delay = 5 * time.Millisecond
	options := newLoopOptions(diskio.DefaultFS)
	options.Directory = t.TempDir()
	s := openStoppedStore(t, options)
	other, hasOtherRun := options.Loops.NewTask(nil), false
	s.options.GetSyncDelay = func() time.Duration {
		other.Wake()
		return delay
	}
	s.options.InjectFault = func(operation FileOperation) error {
		assert.True(t, operation != FileSync || hasOtherRun)
		return nil
	}
	s.background.Go(s.committer.run)
	waiter, start := NewWaiter(), time.Now()
	other.Run(func() {
		assert.NoError(t, s.Submit("key", testPartition, newCommit(1), nil, waiter))
		other.Wait()
		hasOtherRun = true
	})
	require.NoError(t, waiter.Wait(nil))
	require.GreaterOrEqual(t, time.Since(start), delay)
}

func TestFailedGroupOnTheSyncThreadIsNeitherAcknowledgedNorReplayed(t *testing.T) {
	for _, failure := range []struct {
		operation FileOperation
		errno     syscall.Errno
	}{{FileWrite, syscall.ENOSPC}, {FileSync, syscall.EIO}} {
		t.Run(fmt.Sprint(failure.errno), func(t *testing.T) {
			var failsOnce atomic.Bool
			options := newLoopOptions(diskio.DefaultFS)
			options.Directory = t.TempDir()
			s := openStoppedStore(t, options)
			require.NoError(t, s.checkpointer.writeCheckpoint())
			// After Open, this affects only the writes of the sync thread.
			s.options.InjectFault = func(operation FileOperation) error {
				if operation == failure.operation && failsOnce.Swap(false) {
					return failure.errno
				}
				return nil
			}
			s.background.Go(s.committer.run)
			require.NoError(t, s.Apply("before", testPartition, newCommit(1), nil))
			require.NotNil(t, s.committer.syncThread)
			failsOnce.Store(true)
			require.ErrorIs(t, s.Apply("failed", testPartition, newCommit(2), nil), failure.errno)
			require.NoError(t, s.Apply("after", testPartition, newCommit(3), nil))

			// This is Close without its checkpoint.
			s.isClosed.Store(true)
			s.queue.close()
			s.background.Wait()
			s.closeFiles()
			require.NoError(t, s.locks.release())
			replayed := openStore(t, options)
			require.Equal(t, Recovery{ReplayedRecordCount: 2}, replayed.GetRecovery())
			for key, expected := range map[string]protocol.StateID{"before": newStateID(1), "failed": {}, "after": newStateID(3)} {
				require.Equal(t, expected, getState(t, replayed, key).State.ID, "key=%q", key)
			}
		})
	}
}

// A segment that grows makes a flash tier delete free files, and wait for a deletion or a measurement in progress.
func TestStalledFlashDelaysNoOtherStoreOfItsLoop(t *testing.T) {
	var isStalled atomic.Bool
	entered, release := make(chan struct{}), make(chan struct{})
	enter := sync.OnceFunc(func() { close(entered) })
	options := newFlashOptions(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isStalled.Load() && operation.Kind == errorfs.OpRemove {
			enter()
			<-release
		}
		return nil
	})))
	options.FlashQuotaBytes = testQuotaBytes
	stalled := openStoppedStore(t, options)
	stalled.background.Go(stalled.committer.run)
	require.NoError(t, stalled.Apply("first", testPartition, newCommit(1), nil))
	file, err := stalled.fs.Create(stalled.primary.getPath(1), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	stalled.mutex.Lock()
	stalled.primary.free = []freeFile{{id: 1, fileBytes: testQuotaBytes}}
	stalled.mutex.Unlock()
	isStalled.Store(true)
	waiter := NewWaiter()
	require.NoError(t, stalled.Submit("key", testPartition, newLand(1, 0), &protocol.Upload{Data: make([]byte, smallFragmentBytes)}, waiter))
	<-entered
	writeVersion(t, openStore(t, newLoopOptions(vfs.NewMem())), "key", 1, 100)
	close(release)
	require.NoError(t, waiter.Wait(nil))
}

func TestOnlyASequentialWriterLeavesTheLoop(t *testing.T) {
	s := openStoppedStore(t, newManualOptions(vfs.NewMem()))
	completions := loopRecorder{&s.committer, make(chan bool, 2)}
	for _, key := range []string{"first", "second"} {
		require.NoError(t, s.Submit(key, testPartition, newCommit(1), nil, completions))
	}
	s.background.Go(s.committer.run)
	actual := []bool{<-completions.wasOnLoop, <-completions.wasOnLoop}
	for _, key := range []string{"third", "fourth"} {
		require.NoError(t, s.Submit(key, testPartition, newCommit(1), nil, completions))
		actual = append(actual, <-completions.wasOnLoop)
	}
	require.Equal(t, []bool{true, true, true, false}, actual)
}

// loopRecorder is a Completion that reports where it runs.
type loopRecorder struct {
	committer *committer
	wasOnLoop chan bool
}

func (r loopRecorder) Complete(*protocol.KeyState, error) Flusher {
	r.wasOnLoop <- r.committer.task.IsOnLoop()
	return nil
}
