package engine

import (
	"fmt"
	"math/rand/v2"
	"path"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/statelog"
)

// crashImage is a disk after a power loss. It must hold the model after one of the steps from
// acknowledged to acknowledged+1.
type crashImage struct {
	fileSystem   *vfs.MemFS
	acknowledged int
	operation    errorfs.Op
}

// crashRecorder takes an image before every change of the file system.
type crashRecorder struct {
	mutex        sync.Mutex
	random       *rand.Rand
	acknowledged int
	images       []crashImage
	// addsSyncedImage takes a second image each time, without any unsynced data.
	addsSyncedImage bool
}

func (r *crashRecorder) wrap(fileSystem *vfs.MemFS) vfs.FS {
	return errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			config := vfs.CrashCloneCfg{UnsyncedDataPercent: []int{0, 50, 50, 100}[r.random.IntN(4)], RNG: r.random}
			r.images = append(r.images, crashImage{fileSystem.CrashClone(config), r.acknowledged, operation})
			if r.addsSyncedImage && config.UnsyncedDataPercent != 0 {
				r.images = append(r.images, crashImage{cloneSynced(fileSystem), r.acknowledged, operation})
			}
		}
		return nil
	}))
}

// acknowledge counts one more step, and returns the images that were taken before.
func (r *crashRecorder) acknowledge() (images []crashImage) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.acknowledged++
	images, r.images = r.images, nil
	return images
}

func runStep(s *Store, next step) error {
	var batch operationBatch
	next.submit(s, &batch)
	return batch.wait()
}

func TestCrashAtEveryFileOperation(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 1))
	recorder := &crashRecorder{random: rand.New(rand.NewPCG(2, 2))}
	fileSystem := vfs.NewCrashableMem()
	bootCount := 0
	newOptions := func() Options {
		options := newTestOptions(recorder.wrap(fileSystem))
		options.SegmentBytes, options.CheckpointInterval = 32<<10, time.Hour
		// The first and the last boot use the fragment log.
		bootCount++
		options.minSeparatedCount, options.staysOnLoop = bootCount%2, bootCount%4 < 2
		return options
	}
	s, current := openStore(t, newOptions()), newModel()
	// kinds counts the operations by their kind and their file name without its number.
	kinds := make(map[errorfs.Op]int)
	var clock uint64
	var compactedBytes int64
	// The images are independent of each other and of the running store, so they are checked concurrently.
	var checks errgroup.Group
	checks.SetLimit(runtime.GOMAXPROCS(0))
	defer checks.Wait()
	for stepIndex := range 200 {
		before, next := current.normalize(), current.generateStep(random, &clock)
		current.apply(next)
		require.NoError(t, runStep(s, next))
		waitForBarrier(t, s)
		if stepIndex%20 == 19 {
			requestCheckpoint(t, s)
		}
		if stepIndex%70 == 69 {
			// The images of this restart are crashes during recovery.
			crashed := fileSystem.CrashClone(vfs.CrashCloneCfg{})
			require.NoError(t, s.Close())
			compactedBytes += s.GetStats().CompactedBytes
			fileSystem = crashed
			s = openStore(t, newOptions())
		}
		images, after := recorder.acknowledge(), current.normalize()
		for _, image := range images {
			kinds[errorfs.Op{Kind: image.operation.Kind, Path: strings.TrimLeft(path.Base(image.operation.Path), "0123456789abcdef")}]++
		}
		checks.Go(func() error {
			t.Run(fmt.Sprint("step=", stepIndex), func(t *testing.T) {
				for _, image := range images {
					requireRecovery(t, image, before, after)
				}
			})
			return nil
		})
	}
	require.NotZero(t, compactedBytes+s.GetStats().CompactedBytes, "no crash point was in a compaction")
	require.NotZero(t, kinds[errorfs.Op{Kind: errorfs.OpRename, Path: segmentSuffix}], "no crash point was in the recycling of a segment")
	require.NotZero(t, kinds[errorfs.Op{Kind: errorfs.OpRename, Path: statelog.TemporarySnapshotFileName}], "no crash point was in a snapshot")
	require.NotZero(t, kinds[errorfs.Op{Kind: errorfs.OpRemove, Path: statelog.StateFileSuffix}], "no crash point was in a compaction of the state log")
}

func requireRecovery(t *testing.T, image crashImage, candidates ...*model) {
	t.Helper()
	requireRecoveryWith(t, newManualOptions(image.fileSystem), image, candidates...)
}

func requireRecoveryWith(t *testing.T, options Options, image crashImage, candidates ...*model) {
	t.Helper()
	description := fmt.Sprintf("crash before operation=%+v in step=%d", image.operation, image.acknowledged)
	s, err := Open(options)
	require.NoError(t, err, description)
	defer func() { require.NoError(t, s.Close()) }()
	require.NoError(t, s.GetRecovery().Damage, description)
	actual := readModel(t, s)
	index := slices.IndexFunc(candidates, func(m *model) bool { return reflect.DeepEqual(m, actual) })
	require.Equal(t, candidates[max(index, 0)], actual, description)
	actual.requireScans(t, s)
}

func TestInjectedErrorsNeverAcknowledgeFalsely(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runWithErrors(t, seed)
		})
	}
}

func runWithErrors(t *testing.T, seed uint64) {
	random, fileSystem := rand.New(rand.NewPCG(seed, 3)), vfs.NewCrashableMem()
	var failurePeriod, operationCount atomic.Uint64
	options := newTestOptions(errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		// The multiplication scatters the failures, so that no retry fails at the same call forever.
		period, scattered := failurePeriod.Load(), (operationCount.Add(1)+seed<<20)*0x9e3779b97f4a7c15>>32
		if period != 0 && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && scattered%period == 0 {
			return syscall.ENOSPC
		}
		return nil
	})))
	options.CacheBytes, options.UploadTimeout = 1<<20, 100*time.Millisecond
	options.minSeparatedCount, options.staysOnLoop = int(seed%2), seed%3 != 0
	s, expected := openStore(t, options), newModel()
	var clock uint64
	failureCount := 0
	for round := range 12 {
		failurePeriod.Store([]uint64{40, 10, 1}[round%3])
		hasConfirms := round%2 == 0
		for range 40 {
			next := expected.generateStep(random, &clock)
			if next.isConfirm() && !hasConfirms {
				continue
			}
			if err := runStep(s, next); err == nil {
				expected.apply(next)
			} else {
				failureCount++
			}
			waitForBarrier(t, s)
		}
		require.Equal(t, expected.normalize(), readModel(t, s))
		expected.requireScans(t, s)

		failurePeriod.Store(0)
		waitUntil(t, "a write after the fault", func() bool { return putRecord(s, "probe", "1") == nil })
		if hasConfirms {
			// An acknowledged confirm whose record failed is durable only with a checkpoint.
			requestCheckpoint(t, s)
		}
		requireRecovery(t, crashImage{fileSystem: fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})}, expected.normalize())
	}
	require.NotZero(t, failureCount)
	requireNoLeak(t, s)
}

func TestFailedSyncIsNotAppliedOrReplayed(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	var isFailing atomic.Bool
	options := newManualOptions(fileSystem)
	options.InjectFault = func(operation FileOperation) error {
		if operation == FileSync && isFailing.Load() {
			return syscall.EIO
		}
		return nil
	}
	s := openStore(t, options)
	writeVersion(t, s, "key", 1, 100)
	waitForBarrier(t, s)
	isFailing.Store(true)
	require.ErrorIs(t, s.Apply("key", testPartition, newDelete(2), nil), syscall.EIO)
	requireVersion(t, s, "key", 1, 100)

	// A process crash keeps the page cache, and with it the bytes of the failed group.
	restarted := openStore(t, newManualOptions(fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})))
	require.NoError(t, restarted.GetRecovery().Damage)
	require.Equal(t, newStateID(1), getState(t, restarted, "key").State.ID)
}

func TestReserveRefusesFragmentsButNotDeletes(t *testing.T) {
	fileSystem := vfs.NewMem()
	s := openStore(t, newTestOptions(fileSystem))
	writeVersion(t, s, "key", 1, 100<<10)
	fileSystem.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1, TotalBytes: 1 << 30})
	require.ErrorIs(t, s.CheckWrites(), ErrNoSpace)
	require.ErrorIs(t, s.Apply("other", testPartition, newLand(2, 0), &protocol.Upload{}), ErrNoSpace)
	requireVersion(t, s, "key", 1, 100<<10)
	commitAndConfirm(t, s, "key", newDelete(3))
	waitUntil(t, "release of the deleted fragment", func() bool { return s.GetStats().DiskBytes < 100<<10 })

	fileSystem.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 30, TotalBytes: 1 << 30})
	waitUntil(t, "a write after space returned", func() bool { return landInPieces(s, "other", 2, 100, 100) == nil })
}

func TestCheckpointExcludesLaterChanges(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	s := openStore(t, newManualOptions(fileSystem))
	writeVersion(t, s, "key", 1, 100)
	s.checkpointer.beginCheckpoint()
	writeVersion(t, s, "key", 2, 200)
	waitForBarrier(t, s)
	require.NoError(t, s.checkpointer.finishCheckpoint())

	var record statelog.Record
	require.NoError(t, (&statelog.Reader{Log: &s.states.Log, Position: s.states.Committed.Start}).ReadRecord(&record))
	stored, _, err := statelog.DecodeKeyState(record.Value, s.states.Log.Boots)
	require.NoError(t, err)
	require.Equal(t, newStateID(1), stored.State.ID)
	restarted := openStore(t, newTestOptions(cloneSynced(fileSystem)))
	requireVersion(t, restarted, "key", 2, 200)
	requireNoLeak(t, restarted)
}
