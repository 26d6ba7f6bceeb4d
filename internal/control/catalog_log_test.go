package control

import (
	"fmt"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"ecstore/internal/base/format"
	"ecstore/internal/base/security"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/object"
	"ecstore/internal/object/objecttest"
)

// testLog is a catalog log in memory.
type testLog struct {
	log           *mirror.Log
	store         *objecttest.Store
	callCount     atomic.Int64
	isUnavailable atomic.Bool
	lostKey       atomic.Value
}

func newTestLog() *testLog {
	l := &testLog{store: objecttest.NewStore()}
	l.log = mirror.NewLog(l.store, testCredentials)
	l.store.InjectError = func(_, key string) error {
		l.callCount.Add(1)
		if l.isUnavailable.Load() || l.lostKey.Load() == key {
			return object.ErrUnavailable
		}
		return nil
	}
	return l
}

func (c *testCluster) takeBackup() string {
	path := filepath.Join(c.t.TempDir(), "backup.json")
	require.NoError(c.t, c.Backup(c.t.Context(), path))
	return path
}

func (c *testCluster) restoreBackup(path string) {
	c.followControlPlane()
	for _, member := range c.members {
		member.stop()
		member.options.Directory = c.t.TempDir()
	}
	c.startMembers()
	waitUntil(c.t, "restore", func() bool { return c.Restore(c.t.Context(), path) == nil })
}

func (c *testCluster) readContents() catalog.Contents {
	s, err := c.readCatalog(c.t.Context())
	require.NoError(c.t, err)
	return s.catalog
}

// insertBucket is CreateBucket without a proxy.
func (c *testCluster) insertBucket(bucket catalog.Bucket) {
	_, err := c.changeCatalog(c.t.Context(), c.log, newInsertion(bucket))
	require.NoError(c.t, err)
}

// putInOutbox commits a change of buckets as cluster version 2 did, which leaves its entry in the outbox.
func (c *testCluster) putInOutbox(buckets ...catalog.Bucket) error {
	change := catalog.Change{Contents: catalog.NewContents()}
	for _, bucket := range buckets {
		change.Buckets[bucket.Name] = &bucket
	}
	_, err := c.commit(c.t.Context(), nil, append(putEntries(change.Contents, format.Version2), incrementLogSequence(), putOutboxEntry(change), touchCatalog())...)
	return err
}

// storeVersion1Record stores a record as cluster version 1 did.
func (l *testLog) storeVersion1Record(t *testing.T, key, content string) {
	_, err := l.store.Put(object.PutRequest{Key: key, Body: strings.NewReader(content), Size: int64(len(content)), Finish: func(uint64) (string, error) { return "", nil }})
	require.NoError(t, err)
}

func TestRestoreKeepsTheChangesSinceTheBackup(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, 14), t.Context()
	public, recreated := catalog.Bucket{Name: "public", Policy: "open"}, catalog.Bucket{Name: "recreated", ID: "OLD"}
	require.NoError(t, c.InsertBucket(ctx, public))
	backupWithoutLog := c.takeBackup()
	proxy := c.connect(t.TempDir(), true)
	require.NoError(t, proxy.CreateBucket(ctx, recreated))
	backupWithLog := c.takeBackup()

	require.NoError(t, c.CreateAccessKey(ctx, c.log, GenerateAccessKey("newer")))
	require.NoError(t, c.RevokeAccessKey(ctx, c.log, c.accessKey.ID))
	require.NoError(t, proxy.UpdateBucket(ctx, &public, func(bucket *catalog.Bucket) { bucket.Policy = "" }))
	require.NoError(t, proxy.DeleteBucket(ctx, &recreated))
	require.NoError(t, proxy.CreateBucket(ctx, catalog.Bucket{Name: "recreated", ID: "NEW"}))
	require.ErrorIs(t, proxy.UpdateBucket(ctx, &recreated, func(*catalog.Bucket) {}), catalog.ErrNoSuchBucket)
	expected := c.readContents()

	for _, path := range []string{backupWithLog, backupWithoutLog} {
		c.isUnavailable.Store(true)
		c.restoreBackup(path)
		waitUntil(t, "the proxy sees the restore", func() bool { return proxy.state.Load().isReplayPending })
		newProxy := c.connect(t.TempDir(), true)
		require.Equal(t, expected, proxy.state.Load().catalog)
		require.Equal(t, catalog.NewContents(), newProxy.state.Load().catalog)
		require.ErrorIs(t, proxy.CreateBucket(ctx, catalog.Bucket{Name: "early"}), errReplayPending)

		c.isUnavailable.Store(false)
		for _, client := range []*Client{proxy, newProxy} {
			waitUntil(t, "replay", func() bool { return !client.state.Load().isReplayPending })
			require.Equal(t, expected, client.state.Load().catalog)
		}
		require.Equal(t, expected, c.readContents())
		require.NoError(t, newProxy.Close())
	}
}

func TestLogHasNoGapAfterFailedFlushesAndARestore(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, 14), t.Context()
	require.NoError(t, c.flushOutbox(ctx, c.log))
	for _, name := range []string{"a", "b", "c"} {
		require.NoError(t, c.putInOutbox(catalog.Bucket{Name: name}))
	}
	c.restoreBackup(c.takeBackup())
	require.NoError(t, c.ReplayCatalogLog(ctx, c.log, false))

	var writers errgroup.Group
	writers.SetLimit(8)
	for index := range catalogBatchSize + 20 {
		writers.Go(func() error {
			if err := c.putInOutbox(catalog.Bucket{Name: fmt.Sprint(index)}); err != nil || index < catalogBatchSize+10 {
				return err
			}
			return c.flushOutbox(ctx, c.log)
		})
	}
	require.NoError(t, writers.Wait())
	require.NoError(t, c.flushOutbox(ctx, c.log))
	replayed := catalog.NewContents()
	require.NoError(t, c.log.UpdateContents(&replayed))
	require.Equal(t, c.readContents(), replayed)
}

func TestTrimmedLogRestoresAnOlderBackup(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, 14), t.Context()
	require.NoError(t, c.flushOutbox(ctx, c.log))
	path, disconnected := c.takeBackup(), newDisconnectedClient(c.log, c.readContents())
	require.NoError(t, c.RevokeAccessKey(ctx, c.log, c.accessKey.ID))
	insertBuckets := func(prefix string, bucketCount int) (entryCount int) {
		var writers errgroup.Group
		writers.SetLimit(16)
		for index := range bucketCount {
			writers.Go(func() error { return c.putInOutbox(catalog.Bucket{Name: fmt.Sprint(prefix, index)}) })
		}
		require.NoError(t, writers.Wait())
		require.NoError(t, c.flushOutbox(ctx, c.log))
		for sequence := range c.readContents().LogSequence {
			if _, err := c.store.Get(object.GetRequest{Key: object.FormatLogKey(sequence + 1), MetadataOnly: true}); err == nil {
				entryCount++
			}
		}
		return entryCount
	}
	c.lostKey.Store(object.LogSnapshotKey)
	require.Equal(t, mirror.RetainedEntryCount+3, insertBuckets("a", mirror.RetainedEntryCount), "no entry is deleted without a snapshot")
	c.lostKey.Store("")
	require.Equal(t, mirror.RetainedEntryCount, insertBuckets("b", 1))
	require.Equal(t, mirror.RetainedEntryCount, insertBuckets("c", mirror.RetainedEntryCount+1))
	require.Equal(t, mirror.RetainedEntryCount, insertBuckets("d", 1))

	expected := c.readContents()
	require.NoError(t, disconnected.applyLog())
	require.Equal(t, expected, disconnected.state.Load().catalog)
	c.restoreBackup(path)
	c.lostKey.Store(object.LogSnapshotKey)
	require.ErrorIs(t, c.ReplayCatalogLog(ctx, c.log, false), object.ErrUnavailable)
	c.lostKey.Store("")
	require.NoError(t, c.ReplayCatalogLog(ctx, c.log, false))
	require.Equal(t, expected, c.readContents())
}

func TestPollCostFollowsTheChanges(t *testing.T) {
	l, contents := newTestLog(), catalog.NewContents()
	contents.LogSequence = 7
	for index := range 5000 {
		contents.Buckets[fmt.Sprint(index)], contents.AccessKeys[fmt.Sprint(index/2)] = &catalog.Bucket{}, &catalog.AccessKey{}
	}
	client := newDisconnectedClient(l.log, contents)
	require.NoError(t, client.applyLog())
	require.EqualValues(t, 2, l.callCount.Load())

	require.NoError(t, l.log.StoreChange(8, catalog.Change{Contents: catalog.Contents{AccessKeys: map[string]*catalog.AccessKey{"3": nil}, LogSequence: 8}}))
	l.callCount.Store(0)
	require.NoError(t, client.applyLog())
	require.EqualValues(t, 3, l.callCount.Load())
	_, err := client.GetAccessKey(t.Context(), "3")
	require.ErrorIs(t, err, errNoLease)
}

func TestUnknownNamesAreAnsweredFromTheCopy(t *testing.T) {
	client := newDisconnectedClient(nil, catalog.NewContents())
	_, err := client.GetBucket(t.Context(), "favicon.ico")
	require.ErrorIs(t, err, errNoLease)
	client.leaseEnd.Store(&clockPair{time.Second, time.Second})
	_, err = client.GetBucket(t.Context(), "favicon.ico")
	require.ErrorIs(t, err, catalog.ErrNoSuchBucket)
	_, err = client.GetAccessKey(t.Context(), "unknown")
	require.ErrorIs(t, err, catalog.ErrNoSuchAccessKey)
}

func TestLogEncryptsSecrets(t *testing.T) {
	l, key := newTestLog(), GenerateAccessKey("")
	contents := catalog.Contents{AccessKeys: map[string]*catalog.AccessKey{key.ID: &key, "newer": {Secret: "secret"}}, LogSequence: 1}
	require.NoError(t, l.log.StoreChange(1, catalog.Change{Contents: contents, IsCheckpoint: true}))
	stored, err := l.store.Get(object.GetRequest{Key: object.FormatLogKey(1)})
	require.NoError(t, err)
	defer stored.Close()
	require.Contains(t, string(stored.Bytes.GetBytes()), key.ID)
	require.NotContains(t, string(stored.Bytes.GetBytes()), key.Secret)

	backup := catalog.Contents{AccessKeys: map[string]*catalog.AccessKey{key.ID: &key, "revoked": {}}}
	require.NoError(t, mirror.NewLog(l.store, security.GenerateCredentials()).UpdateContents(&backup))
	require.Equal(t, map[string]*catalog.AccessKey{key.ID: &key}, backup.AccessKeys)
}

func TestRestoreAtVersion1WithdrawsAccess(t *testing.T) {
	l := newTestLog()
	contents := catalog.Contents{
		Buckets:    map[string]*catalog.Bucket{"closed": {Name: "closed", Policy: "open"}, "deleted": {Name: "deleted", Policy: "open", PublicRead: true}},
		AccessKeys: map[string]*catalog.AccessKey{"revoked": {}, "valid": {}},
	}
	closed := &catalog.Bucket{Name: "closed", ConfigurationVersion: 1}
	l.storeVersion1Record(t, object.FormatRevocationKey("revoked"), "")
	l.storeVersion1Record(t, object.FormatConfigurationKey(closed.Name, closed.Created), encodeJSON(closed))
	require.NoError(t, mirror.StoreFences(l.store, &catalog.Bucket{Name: "deleted", DeletionCount: 2}))
	require.NoError(t, recoverContents(t.Context(), l.log, &contents))
	require.Equal(t, catalog.Contents{
		Buckets:    map[string]*catalog.Bucket{"closed": closed, "deleted": {Name: "deleted", ConfigurationVersion: 2, DeletionCount: 2}},
		AccessKeys: map[string]*catalog.AccessKey{"valid": {}},
	}, contents)
}

func TestProxyCompletesARestoreWhoseLogEntriesAreLost(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, 14), t.Context()
	proxy, backup := c.connect(t.TempDir(), true), c.takeBackup()
	require.NoError(t, c.RevokeAccessKey(ctx, c.log, c.accessKey.ID))
	require.NoError(t, proxy.CreateBucket(ctx, catalog.Bucket{Name: "newer"}))
	expected := c.readContents()
	c.lostKey.Store(object.FormatLogKey(1))
	c.restoreBackup(backup)
	waitUntil(t, "replay", func() bool { return c.ReplayCatalogLog(ctx, c.log, false) == nil })
	require.Equal(t, expected, c.readContents())
}

func TestBucketIsInsertedDirectlyOnlyBeforeTheLogStarts(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, 14), t.Context()
	require.NoError(t, c.InsertBucket(ctx, catalog.Bucket{Name: "first"}))
	require.ErrorIs(t, c.InsertBucket(ctx, catalog.Bucket{Name: "first"}), catalog.ErrBucketExists)
	c.requireLogMatchesCatalog()
	require.ErrorContains(t, c.InsertBucket(ctx, catalog.Bucket{Name: "second"}), "log has started")
	require.Len(t, c.readContents().Buckets, 1)
}

// versionedStore is a store in a cluster at clusterVersion.
type versionedStore struct {
	object.Store
	clusterVersion format.Version
}

func (s versionedStore) GetClusterVersion() format.Version { return s.clusterVersion }

func (l *testLog) openAtVersion(clusterVersion format.Version) *mirror.Log {
	return mirror.NewLog(versionedStore{l.store, clusterVersion}, testCredentials)
}

func TestCatalogNeitherChangesNorReplaysBelowVersion3(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, 14), t.Context()
	log, expected := c.openAtVersion(format.Version2), c.readContents()
	require.ErrorIs(t, c.CreateAccessKey(ctx, log, GenerateAccessKey("refused")), format.ErrUpgradePending)
	require.ErrorIs(t, c.RevokeAccessKey(ctx, log, c.accessKey.ID), format.ErrUpgradePending)
	c.restoreBackup(c.takeBackup())
	require.ErrorIs(t, c.ReplayCatalogLog(ctx, log, false), format.ErrUpgradePending)
	require.Equal(t, expected, c.readContents())
	require.Zero(t, c.callCount.Load())
}
