package member

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/control/catalogdb"
	"ecstore/internal/control/client"
	"ecstore/internal/control/controltest"
	"ecstore/internal/control/operator"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

// damagedStore has records whose markers remain, and whose contents fail with an error until they are overwritten.
type damagedStore struct {
	object.Store
	readErrors sync.Map
}

// isUnresolved reports whether key also fails the reads of its marker.
func (s *damagedStore) isUnresolved(key string) bool {
	err, _ := s.readErrors.Load(key)
	return err == protocol.ErrUncommitted || err == protocol.ErrDeadline
}

func (s *damagedStore) List(request object.ListRequest) (object.ListPage, error) {
	request.Limit = 1
	page, err := s.Store.List(request)
	if len(page.Entries) > 0 && s.isUnresolved(page.Entries[0].Key) {
		return object.ListPage{}, &object.UnresolvedKeyError{Key: page.Entries[0].Key, Err: protocol.ErrUncommitted}
	}
	return page, err
}

func (s *damagedStore) Get(request object.GetRequest) (object.Object, error) {
	if err, isDamaged := s.readErrors.Load(request.Key); isDamaged && (!request.MetadataOnly || s.isUnresolved(request.Key)) {
		return object.Object{}, fmt.Errorf("%w: %w", object.ErrUnavailable, err.(error))
	}
	return s.Store.Get(request)
}

func (s *damagedStore) Put(request object.PutRequest) (object.Info, error) {
	info, err := s.Store.Put(request)
	if err == nil {
		s.readErrors.Delete(request.Key)
	}
	return info, err
}

// lossTest is a cluster with a backup that has the bucket "tiles" and its lifecycle rules.
type lossTest struct {
	*testCluster
	damaged *damagedStore
	backup  string
	// backupSequence is the LogSequence of backup.
	backupSequence int64
}

func startLossTest(t *testing.T) *lossTest {
	c := &lossTest{testCluster: startLoggingCluster(t)}
	c.damaged = &damagedStore{Store: c.Store}
	c.Log = mirror.NewLog(c.damaged, controltest.Credentials)
	c.insertBucket(catalog.Bucket{Name: "tiles", Lifecycle: "rules"})
	c.backup, c.backupSequence = c.takeBackup(), c.readContents().LogSequence
	return c
}

// failEntries makes the reads of the entries with the given offsets from the backup fail with err.
func (c *lossTest) failEntries(err error, offsets ...int64) {
	for _, offset := range offsets {
		c.damaged.readErrors.Store(object.FormatLogKey(c.backupSequence+offset), err)
	}
}

// acceptLoss runs the catalog's steps of `repair accept-loss`.
func (c *lossTest) acceptLoss(loss *operator.Loss) error {
	require.NoError(c.t, c.FindCatalogLoss(c.t.Context(), c.Log, loss))
	require.NoError(c.t, c.HoldReplay(c.t.Context(), loss))
	return c.ReplaceHiddenRecords(c.t.Context(), c.damaged, c.Log, loss)
}

func (c *lossTest) requireSkippedEntries(expected ...mirror.SequenceRange) {
	loss := new(operator.Loss)
	require.NoError(c.t, c.acceptLoss(loss))
	require.NotNil(c.t, loss.Catalog, "the replay has needed no accepted loss")
	require.Equal(c.t, expected, loss.Catalog.SkippedEntries)
	current, err := c.ReadCurrentContents(c.t.Context())
	require.NoError(c.t, err)
	require.Empty(c.t, current.Buckets["tiles"].Lifecycle)
	c.requireLogMatchesCatalog()
}

func TestSkippedEntriesLeaveNoBucketWithOutdatedVersioning(t *testing.T) {
	c := startLossTest(t)
	c.insertBucket(catalog.Bucket{Name: "plain"})
	c.insertBucket(catalog.Bucket{Name: "suspended", Versioning: catalog.Versioning{Status: catalog.VersioningSuspended}})
	c.insertBucket(catalog.Bucket{Name: "interval", Versioning: catalog.Versioning{Status: catalog.VersioningEnabled, IntervalSeconds: 60}})
	c.backup, c.backupSequence = c.takeBackup(), c.readContents().LogSequence
	// The bucket "tiles" has the record that a lost PutBucketVersioning has written.
	_, err := c.Store.Put(object.PutRequest{
		Key: object.FormatExpiryKey(c.readContents().Buckets["tiles"].FormatKey("")), Body: strings.NewReader(""),
		Finish: func(uint64) (string, error) { return "", nil },
	})
	require.NoError(t, err)
	require.NoError(t, c.RevokeAccessKey(t.Context(), c.Log, c.accessKey.ID))
	c.failEntries(protocol.ErrUncommitted, 1)
	c.restoreBackup(c.backup)
	c.requireSkippedEntries(mirror.SequenceRange{First: c.backupSequence + 1, Last: c.backupSequence + 1})
	for name, bucket := range c.readContents().Buckets {
		expected := catalog.Versioning{Status: catalog.VersioningEnabled}
		if name == "plain" {
			expected = catalog.Versioning{}
		}
		require.Equal(t, expected, bucket.Versioning, name)
	}
}

func TestForcedResumeSkipsNoEntry(t *testing.T) {
	c, ctx := startLossTest(t), t.Context()
	require.NoError(t, c.RevokeAccessKey(ctx, c.Log, c.accessKey.ID))
	expected := c.readContents()
	c.failEntries(protocol.ErrUncommitted, 1, 2)
	for range 2 {
		c.restoreBackup(c.backup)
		require.ErrorIs(t, c.ReplayCatalogLog(ctx, c.Log, true), object.ErrUnavailable)
		require.NoError(t, c.ResumeMembership(ctx, controltest.Credentials, true))
		require.ErrorIs(t, c.CommitRevocation(ctx, c.accessKey.ID), catalogdb.ErrReplayPending)
	}
	c.damaged.readErrors.Clear()
	c.waitForContents(c.connect(t.TempDir(), true), expected)
}

func TestRepeatedRestoreKeepsTheCopyOfARestartedProxy(t *testing.T) {
	c, ctx, directory := startLossTest(t), t.Context(), t.TempDir()
	require.NoError(t, c.RevokeAccessKey(ctx, c.Log, c.accessKey.ID))
	expected := c.readContents()
	require.NoError(t, c.connect(directory, true).Close())
	c.IsUnavailable.Store(true)
	for range 2 {
		c.restoreBackup(c.backup)
		require.ErrorIs(t, c.ReplayCatalogLog(ctx, c.Log, true), object.ErrUnavailable)
		proxy := c.connect(directory, true)
		waitUntil(t, "the upload", func() bool { return c.readContents().LogSequence == expected.LogSequence })
		require.NoError(t, proxy.Close())
		require.Equal(t, expected, c.readContents())
	}
}

func TestAcceptedLossKeepsARevocationWithOneReadableEntry(t *testing.T) {
	for _, offset := range []int64{1, 2} {
		t.Run(fmt.Sprint("lost_offset=", offset), func(t *testing.T) {
			c := startLossTest(t)
			require.NoError(t, c.RevokeAccessKey(t.Context(), c.Log, c.accessKey.ID))
			c.failEntries(protocol.ErrUncommitted, offset)
			c.restoreBackup(c.backup)
			c.requireSkippedEntries(mirror.SequenceRange{First: c.backupSequence + offset, Last: c.backupSequence + offset})
			require.Empty(t, c.readContents().AccessKeys)
		})
	}
}

func TestRestoreDoesNotEndAtAMissingEntry(t *testing.T) {
	c := startLossTest(t)
	c.loseEntryBeforeRevocation()
	c.restoreBackup(c.backup)
	require.ErrorContains(t, c.ReplayCatalogLog(t.Context(), c.Log, true), "entry 3 of the catalog's log is lost")
	c.requireSkippedEntries(mirror.SequenceRange{First: 3, Last: 3})
	require.Empty(t, c.readContents().AccessKeys)
}

func TestEntryThatMayRecoverIsNotSkipped(t *testing.T) {
	for expectedError, prepare := range map[string]func(*lossTest, *operator.Loss){
		"a server is slow":    func(c *lossTest, _ *operator.Loss) { c.failEntries(protocol.ErrDeadline, 1) },
		"waits for storage-3": func(c *lossTest, _ *operator.Loss) { c.servers[3].stop() },
		"because of a partition": func(_ *lossTest, loss *operator.Loss) {
			loss.SkippedPartitions, loss.SkipReason = []protocol.PartitionID{1}, "of a partition"
		},
	} {
		t.Run(expectedError, func(t *testing.T) {
			c, loss := startLossTest(t), new(operator.Loss)
			c.insertBucket(catalog.Bucket{Name: "newer"})
			expected := c.readContents()
			c.failEntries(protocol.ErrUncommitted, 1)
			c.restoreBackup(c.backup)
			prepare(c, loss)
			require.ErrorContains(t, c.acceptLoss(loss), expectedError)
			c.damaged.readErrors.Clear()
			require.NoError(t, c.ReplayCatalogLog(t.Context(), c.Log, false))
			require.Equal(t, expected, c.readContents())
		})
	}
}

func TestRevocationAfterSeveralAcceptedLossesReachesEveryCopy(t *testing.T) {
	c, ctx := startLossTest(t), t.Context()
	var proxies []*client.Client
	for index := range 3 {
		c.insertBucket(catalog.Bucket{Name: fmt.Sprint("lost-", index)})
		lostSequence := c.readContents().LogSequence
		proxies = append(proxies, client.NewDisconnected(c.Log, c.readContents()))
		c.failEntries(protocol.ErrUncommitted, lostSequence-c.backupSequence)
		c.restoreBackup(c.backup)
		c.requireSkippedEntries(mirror.SequenceRange{First: lostSequence, Last: lostSequence})
	}
	require.NoError(t, c.RevokeAccessKey(ctx, c.Log, c.accessKey.ID))
	expected := c.readContents()
	for _, proxy := range proxies {
		require.NoError(t, proxy.ProbeLog())
		require.Equal(t, expected, proxy.State.Load().Catalog)
	}
	c.restoreBackup(c.backup)
	require.NoError(t, c.ReplayCatalogLog(ctx, c.Log, false))
	require.Equal(t, expected, c.readContents())
}

func TestEntryThatOnlyLostDisksKnewGetsNoSecondChange(t *testing.T) {
	c, ctx := startLossTest(t), t.Context()
	c.insertBucket(catalog.Bucket{Name: "lost"})
	stoppedProxy, lostKey := client.NewDisconnected(c.Log, c.readContents()), object.FormatLogKey(c.backupSequence+1)
	c.LostKey.Store(lostKey)
	c.restoreBackup(c.backup)
	loss := &operator.Loss{Partitions: []protocol.PartitionID{0}}
	require.NoError(t, c.FindCatalogLoss(ctx, c.Log, loss))
	require.NoError(t, c.HoldReplay(ctx, loss))

	// The partition has a quorum again, in which no server knows the entry. The command is interrupted here.
	c.LostKey.Store("")
	require.NoError(t, c.Store.Delete(lostKey, nil))
	require.ErrorIs(t, c.ReplayCatalogLog(ctx, c.Log, true), catalogdb.ErrReplayHeld)

	c.requireSkippedEntries()
	require.NoError(t, c.RevokeAccessKey(ctx, c.Log, c.accessKey.ID))
	require.NoError(t, stoppedProxy.ProbeLog())
	require.Equal(t, c.readContents(), stoppedProxy.State.Load().Catalog)
}

func TestAcceptedLossOfTheSnapshotKeepsTheRetainedEntries(t *testing.T) {
	const trimmedCount = 100
	for name, loseSnapshot := range map[string]func(*lossTest){
		"fragments": func(c *lossTest) { c.damaged.readErrors.Store(object.LogSnapshotKey, protocol.ErrFewFragments) },
		"marker":    func(c *lossTest) { c.damaged.readErrors.Store(object.LogSnapshotKey, protocol.ErrUncommitted) },
		"all disks": func(c *lossTest) {
			require.NoError(c.t, c.HoldReplay(c.t.Context(), &operator.Loss{Partitions: []protocol.PartitionID{0}}))
			require.NoError(c.t, c.Store.Delete(object.LogSnapshotKey, nil))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startLossTest(t)
			for index := range mirror.RetainedEntryCount + trimmedCount {
				require.NoError(t, c.putInOutbox(catalog.Bucket{Name: fmt.Sprint("bucket-", index)}))
			}
			require.NoError(t, c.FlushOutbox(t.Context(), c.Log))
			c.restoreBackup(c.backup)
			loseSnapshot(c)
			c.requireSkippedEntries(mirror.SequenceRange{First: c.backupSequence + 1, Last: c.backupSequence + trimmedCount})
			require.Len(t, c.readContents().Buckets, 1+mirror.RetainedEntryCount)
		})
	}
}

// An interrupted `repair accept-loss` leaves the snapshot's partition with a quorum in which no server knows the snapshot.
func TestMissingSnapshotDoesNotEndTheLogAtAnOldCopy(t *testing.T) {
	const trimmedCount = 100
	c, ctx := startLossTest(t), t.Context()
	oldProxy := client.NewDisconnected(c.Log, c.readContents())
	for index := range mirror.RetainedEntryCount + trimmedCount - 2 {
		require.NoError(t, c.putInOutbox(catalog.Bucket{Name: fmt.Sprint("bucket-", index)}))
	}
	require.NoError(t, c.RevokeAccessKey(ctx, c.Log, c.accessKey.ID))
	currentProxy := client.NewDisconnected(c.Log, c.readContents())
	require.NoError(t, c.Store.Delete(object.LogSnapshotKey, nil))

	require.ErrorIs(t, oldProxy.ProbeLog(), mirror.ErrLostSnapshot)
	require.False(t, c.Log.EndsAtOrBefore(c.backupSequence+1))
	require.NoError(t, currentProxy.ProbeLog())
	c.restoreBackup(c.backup)
	require.ErrorIs(t, c.ReplayCatalogLog(ctx, c.Log, true), mirror.ErrLostSnapshot)
	c.requireSkippedEntries(mirror.SequenceRange{First: c.backupSequence + 1, Last: c.backupSequence + trimmedCount})
	require.NoError(t, oldProxy.ProbeLog())
	require.NotContains(t, oldProxy.State.Load().Catalog.AccessKeys, c.accessKey.ID)
}

func TestLossOfTheWholeLogCanBeAccepted(t *testing.T) {
	c := startLossTest(t)
	for sequence := range c.backupSequence {
		require.NoError(t, c.Store.Delete(object.FormatLogKey(sequence+1), nil))
	}
	c.restoreBackup(c.backup)
	c.requireSkippedEntries()
}

func TestSmallEntryOutlastsItsFragments(t *testing.T) {
	c, ctx := startLossTest(t), t.Context()
	require.NoError(t, c.RevokeAccessKey(ctx, c.Log, c.accessKey.ID))
	require.NoError(t, c.CreateAccessKey(ctx, c.Log, operator.GenerateAccessKey("newer")))
	c.insertBucket(catalog.Bucket{Name: "newer"})
	expected := c.readContents()
	c.failEntries(protocol.ErrFewFragments, 1, 2, 3, 4)
	c.restoreBackup(c.backup)
	require.NoError(t, c.ReplayCatalogLog(ctx, c.Log, false))
	require.Equal(t, expected, c.readContents())

	c.insertBucket(catalog.Bucket{Name: "large", Policy: strings.Repeat("x", 1024)})
	c.failEntries(protocol.ErrFewFragments, 5)
	c.restoreBackup(c.backup)
	c.requireSkippedEntries(mirror.SequenceRange{First: c.backupSequence + 5, Last: c.backupSequence + 5})
}

func TestSkippedEntriesAreKeptUntilTheyAreReported(t *testing.T) {
	c := startLossTest(t)
	c.insertBucket(catalog.Bucket{Name: "lost"})
	c.failEntries(protocol.ErrUncommitted, 1)
	c.restoreBackup(c.backup)
	// The first run is interrupted after this step, before it prints the skipped entries.
	c.requireSkippedEntries(mirror.SequenceRange{First: c.backupSequence + 1, Last: c.backupSequence + 1})

	require.NoError(t, c.acceptLoss(new(operator.Loss)))
	skipped, err := c.ReadSkippedEntries(t.Context())
	require.NoError(t, err)
	require.Equal(t, []mirror.SequenceRange{{First: c.backupSequence + 1, Last: c.backupSequence + 1}}, skipped.SkippedEntries)
	require.NoError(t, c.ForgetSkippedEntries(t.Context()))
	skipped, err = c.ReadSkippedEntries(t.Context())
	require.NoError(t, err)
	require.Nil(t, skipped)
}
