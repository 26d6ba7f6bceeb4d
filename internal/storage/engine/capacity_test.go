package engine

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/logrecord"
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

func TestFullDiskAcceptsTheStampedMarkerOfAnObject(t *testing.T) {
	d := newSmallDisk(t)
	for d.writeKey(len(d.versions)) == nil {
	}
	require.ErrorIs(t, landInPieces(d.Store, "absent", 1, 0, MaxPieceBytes), ErrNoSpace)
	marker := newCommit(d.lastVersion + 1)
	marker.State.Marker = &protocol.Marker{Attributes: protocol.Envelope{IsHidden: true, Stamp: "stamp"}.Wrap("")}
	require.NoError(t, landInPieces(d.Store, "key0", d.lastVersion+1, 0, MaxPieceBytes))
	commitAndConfirm(t, d.Store, "key0", marker)
	require.Zero(t, d.fileSystem.RefusedWriteCount.Load())

	proposal := &protocol.Mutation{Kind: protocol.MutationBallot, Consensus: &protocol.Consensus{
		Promise: protocol.Ballot{Round: protocol.NewDataTimestamp(1)}, Proposal: &protocol.Proposal{State: marker.State}}}
	for _, mutation := range []*protocol.Mutation{proposal, marker} {
		o := &operation{entry: new(entry)}
		o.Kind, o.Mutation, o.entry.summary.Matches[FilterAll] = logrecord.KindMutation, *mutation, true
		require.Equal(t, classRelease, o.getSpaceClass())
	}
}

func TestFullDiskAcceptsRecordsOfTheCatalog(t *testing.T) {
	d := newSmallDisk(t)
	for d.writeKey(len(d.versions)) == nil {
	}
	for sequence := range int64(20) {
		var err error
		waitUntil(t, "compaction", func() bool {
			key := object.FormatLogKey(sequence)
			err = landInPieces(d.Store, key, 1, 100, MaxPieceBytes)
			if err == nil {
				err = d.Apply(key, testPartition, newCommit(1), nil)
			}
			return !errors.Is(err, ErrOverloaded) || !strings.Contains(err.Error(), "until compaction has freed a segment")
		})
		require.NoError(t, err)
		require.NoError(t, d.Apply(object.FormatLogKey(sequence), testPartition, newConfirm(1), nil))
	}
	require.Zero(t, d.fileSystem.RefusedWriteCount.Load())
}

func TestLargeEntriesOfTheCatalogLeaveTheReserveOfUpdates(t *testing.T) {
	for _, key := range []string{object.FormatLogKey(1), object.LogSnapshotKey} {
		o := new(operation)
		o.Kind, o.Key, o.encoded = logrecord.KindFragment, key, make([]byte, 6000)
		require.Less(t, o.getSpaceClass(), classUpdate)
		o.encoded = o.encoded[:300]
		require.Equal(t, classRequired, o.getSpaceClass())
	}
}

func TestOnlyReservationOfDeletionUsesReleaseSpace(t *testing.T) {
	existing := new(entry)
	existing.summary.Matches[FilterAll] = true
	for isDeletion, expected := range map[bool]spaceClass{false: classUpdate, true: classRelease} {
		request := protocol.Request{Kind: protocol.RequestReserve, IsDeletion: isDeletion}
		request.Consensus = &protocol.Consensus{Reserved: protocol.Reservation{Write: newDelete(1).State.ID}}
		o := &operation{entry: existing}
		o.Kind, o.Mutation = logrecord.KindMutation, request.GetMutation(nil, protocol.Instant{})
		require.Equal(t, expected, o.getSpaceClass(), "is_deletion=%t", isDeletion)
	}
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
	// The first checkpoint runs in the background, and CheckWrites knows only of a finished one.
	waitUntil(t, "a failed checkpoint", d.checkpointer.isFailing.Load)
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
		require.NoError(t, d.writeKey(index))
		if index%stride == 0 {
			retired[index] = d.lastVersion
			require.NoError(t, d.writeKey(index))
		}
	}
	for index, version := range retired {
		fragments := findFragments(t, d.Store, fmt.Sprint("key", index), version)
		require.NoError(t, d.VerifyFragment(fmt.Sprint("key", index), &fragments[0]))
	}
}

// newTagUpdate returns a commit that gives the version of a key tagBytes of tags.
func newTagUpdate(version, number uint64, tagBytes int) *protocol.Mutation {
	update := newCommit(version)
	update.State.ID.Metadata[protocol.RegisterTags] = protocol.NewMetadataTimestamp(number, 1)
	update.State.Values[protocol.RegisterTags] = strings.Repeat("t", tagBytes)
	return update
}

// applyUnlessOverloaded repeats a change while compaction is behind.
func (d *smallDisk) applyUnlessOverloaded(index int, mutation *protocol.Mutation) (err error) {
	isApplied := func() bool {
		err = d.Apply(fmt.Sprint("key", index), testPartition, mutation, nil)
		return !errors.Is(err, ErrOverloaded)
	}
	if !isApplied() {
		waitUntil(d.t, "compaction", isApplied)
	}
	return err
}

func (d *smallDisk) fill() {
	var err error
	for err == nil {
		err = d.writeKey(len(d.versions))
	}
	require.ErrorIs(d.t, err, ErrNoSpace)
}

// requireDeletesFreeSpace deletes every second key, and then writes one.
func (d *smallDisk) requireDeletesFreeSpace() {
	for index := 0; index < len(d.versions); index += 2 {
		d.lastVersion++
		require.NoError(d.t, d.applyUnlessOverloaded(index, newDelete(d.lastVersion)))
		require.NoError(d.t, d.applyUnlessOverloaded(index, newConfirm(d.lastVersion)))
	}
	waitUntil(d.t, "free space", func() bool { return !d.GetStats().IsFull })
	require.NoError(d.t, d.writeKey(0))
	for index := 1; index < len(d.versions); index += 2 {
		requireVersion(d.t, d.Store, fmt.Sprint("key", index), d.versions[index], smallDiskFragmentBytes)
	}
}

func TestTagUpdatesLeaveSpaceForDeletes(t *testing.T) {
	d := newSmallDisk(t)
	d.fill()
	var err error
	updateCount := 0
	for ; err == nil && updateCount < len(d.versions); updateCount++ {
		d.lastVersion++
		err = d.applyUnlessOverloaded(updateCount, newTagUpdate(d.versions[updateCount], d.lastVersion, 8000))
	}
	require.ErrorIs(t, err, ErrNoSpace)
	require.Greater(t, updateCount, 50, "a full store accepts tag updates")

	// Catch-up does not take the rest either.
	for index, err := len(d.versions), error(nil); !errors.Is(err, ErrNoSpace); index++ {
		waiter := NewWaiter()
		err = waiter.Wait(d.SubmitRequired(fmt.Sprint("key", index), testPartition, newTagUpdate(1, 1, 8000), waiter))
		require.Less(t, index, 2*len(d.versions))
	}
	require.ErrorIs(t, d.applyUnlessOverloaded(-1, newTagUpdate(1, 1, 8000)), ErrNoSpace)
	d.requireDeletesFreeSpace()
	require.Zero(t, d.fileSystem.RefusedWriteCount.Load())
}

func TestLandsLeaveSpaceForThePostponedCheckpoint(t *testing.T) {
	d := newSmallDisk(t)
	require.NoError(t, d.Close())
	options := newTestOptions(d.fileSystem)
	options.CacheBytes, options.SegmentBytes, options.CheckpointInterval = 256<<20, 0, time.Hour
	d.Store = openStore(t, options)
	for index := 0; ; index++ {
		err := d.writeKey(index)
		if err == nil {
			err = d.applyUnlessOverloaded(index, newTagUpdate(d.versions[index], d.lastVersion, 6000))
		}
		if err != nil {
			require.ErrorIs(t, err, ErrNoSpace)
			break
		}
	}
	d.requireDeletesFreeSpace()
	require.Zero(t, d.fileSystem.RefusedWriteCount.Load())
}

func TestRefusedUploadDoesNotKeepTheStoreFull(t *testing.T) {
	d := newSmallDisk(t)
	require.Error(t, landInPieces(d.Store, "large", 1, 2*smallDiskBytes, 100_000))
	waitUntil(t, "the release of the pieces", func() bool { return d.GetStats().LiveBytes == 0 && d.CheckWrites() == nil })
	require.NoError(t, d.writeKey(0))
}

func TestIndexOfAFullDiskIsRebuilt(t *testing.T) {
	d := newSmallDisk(t)
	d.fill()
	for index := 0; ; index++ {
		d.lastVersion++
		if err := d.applyUnlessOverloaded(index, newTagUpdate(d.versions[index], d.lastVersion, 8000)); err != nil {
			require.ErrorIs(t, err, ErrNoSpace)
			break
		}
	}
	require.NoError(t, errors.Join(d.Close(), requestRebuild(d.root, ErrCorrupt)))
	d.openStore()
	require.Error(t, d.GetRecovery().Damage)
	require.Len(t, getState(t, d.Store, "key1").State.Values[protocol.RegisterTags], 8000)
	d.requireKeys()
	d.requireDeletesFreeSpace()
	require.Zero(t, d.fileSystem.RefusedWriteCount.Load())
}
