package engine

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/testutil/faultfs"
)

const smallDiskBytes, smallDiskFragmentBytes = 32 << 20, 20_000

// smallDisk is a store with the default segment size and checkpoint interval on smallDiskBytes.
type smallDisk struct {
	*Store
	t          *testing.T
	fileSystem *faultfs.FS
	// versions has the current version of each key.
	versions    []uint64
	lastVersion uint64
}

func newSmallDisk(t *testing.T) *smallDisk {
	t.Parallel()
	d := &smallDisk{t: t, fileSystem: faultfs.New()}
	d.fileSystem.CapacityBytes.Store(smallDiskBytes)
	d.openStore()
	return d
}

func (d *smallDisk) openStore() {
	options := newTestOptions(d.fileSystem)
	options.CacheBytes, options.SegmentBytes, options.CheckpointInterval = 64<<20, 0, 0
	d.Store = openStore(d.t, options)
}

// writeKey repeats a landing while compaction is behind.
func (d *smallDisk) writeKey(index int) (err error) {
	d.lastVersion++
	isLanded := func() bool {
		err = landInPieces(d.Store, fmt.Sprint("key", index), d.lastVersion, smallDiskFragmentBytes, MaxPieceBytes)
		return !errors.Is(err, ErrOverloaded)
	}
	if !isLanded() {
		waitUntil(d.t, "compaction", isLanded)
	}
	if err == nil {
		commitAndConfirm(d.t, d.Store, fmt.Sprint("key", index), newCommit(d.lastVersion))
		d.versions = append(d.versions, make([]uint64, max(0, index+1-len(d.versions)))...)
		d.versions[index] = d.lastVersion
	}
	return err
}

func (d *smallDisk) requireKeys() {
	for index, version := range d.versions {
		requireVersion(d.t, d.Store, fmt.Sprint("key", index), version, smallDiskFragmentBytes)
	}
}

func TestOverwritesContinueAt85PercentLiveData(t *testing.T) {
	const keyCount = smallDiskBytes * 85 / 100 / smallDiskFragmentBytes
	d, random := newSmallDisk(t), rand.New(rand.NewPCG(1, 1))
	for index := range keyCount {
		require.NoError(t, d.writeKey(index))
	}
	// These overwrites write twice the free space.
	for range keyCount / 3 {
		require.NoError(t, d.writeKey(random.IntN(keyCount)))
	}
	d.requireKeys()
	require.Zero(t, d.fileSystem.RefusedWriteCount.Load())
	require.True(t, d.GetStats().IsNearFull)
}

func TestFullDiskRestartsAndDeletes(t *testing.T) {
	d := newSmallDisk(t)
	require.NoError(t, d.CheckWrites())
	require.False(t, d.GetStats().IsNearFull)
	var err error
	for err == nil {
		err = d.writeKey(len(d.versions))
	}
	require.ErrorIs(t, err, ErrNoSpace)
	require.NoError(t, d.Close())
	d.openStore()
	d.requireKeys()
	const deletedCount = 200
	for index := range deletedCount {
		d.lastVersion++
		commitAndConfirm(t, d.Store, fmt.Sprint("key", 5*index), newDelete(d.lastVersion))
	}
	waitUntil(t, "free space", func() bool { return !d.GetStats().IsFull })
	for index := range deletedCount / 2 {
		require.NoError(t, d.writeKey(5*index))
	}
	require.Zero(t, d.fileSystem.RefusedWriteCount.Load())
}

func TestStoreOpensWithoutFreeSpace(t *testing.T) {
	d := newSmallDisk(t)
	require.NoError(t, errors.Join(d.writeKey(0), d.Close()))
	segments := listFiles(t, d.fileSystem, segmentDirectoryName)
	d.fileSystem.CapacityBytes.Store(1)
	d.openStore()
	d.requireKeys()
	require.ErrorIs(t, d.writeKey(1), ErrNoSpace)
	for range 10 {
		require.Error(t, d.Apply("key0", testPartition, newDelete(100), nil))
	}
	require.True(t, d.GetStats().AreWritesFailing)
	require.Equal(t, segments, listFiles(t, d.fileSystem, segmentDirectoryName))

	d.fileSystem.CapacityBytes.Store(smallDiskBytes)
	waitUntil(t, "a checkpoint", func() bool { return d.CheckWrites() == nil })
	require.NoError(t, d.writeKey(1))
	require.False(t, d.GetStats().AreWritesFailing)
}

func TestRetiredFragmentsSurviveCompactionOfAFullDisk(t *testing.T) {
	const keyCount, stride = smallDiskBytes * 80 / 100 / smallDiskFragmentBytes, 20
	d := newSmallDisk(t)
	require.NoError(t, d.Close())
	d.Store = openStore(t, newManualOptions(d.fileSystem))
	retired := make(map[int]uint64)
	// The padding of the groups exceeds the free space, so segments are freed within the grace period.
	for index := range keyCount {
		if require.NoError(t, d.writeKey(index)); index%stride == 0 {
			retired[index] = d.lastVersion
			require.NoError(t, d.writeKey(index))
		}
	}
	for index, version := range retired {
		fragments := findFragments(t, d.Store, fmt.Sprint("key", index), version)
		require.NoError(t, d.VerifyFragment(fmt.Sprint("key", index), &fragments[0]))
	}
}
