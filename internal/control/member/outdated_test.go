package member

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/base/security"
	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/control/catalogdb"
	"ecstore/internal/control/client"
	"ecstore/internal/control/controltest"
	"ecstore/internal/control/operator"
	"ecstore/internal/object"
	"ecstore/internal/object/objecttest"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

// startLoggingCluster returns a cluster whose log has started.
func startLoggingCluster(t *testing.T) *testCluster {
	t.Parallel()
	c := startTestCluster(t, 1, protocol.SlotCount)
	require.NoError(t, c.FlushOutbox(t.Context(), c.Log))
	return c
}

// copyMemberDirectory returns a function that restarts the only member on its present state.
func (c *testCluster) copyMemberDirectory() (rollBack func()) {
	member, directory := c.members[0], c.t.TempDir()
	restart := func() {
		member.start(c.t)
		waitUntil(c.t, "the reconnection", func() bool { _, err := c.ReadMap(c.t.Context()); return err == nil })
	}
	member.stop()
	require.NoError(c.t, os.CopyFS(directory, os.DirFS(member.options.Directory)))
	restart()
	return func() {
		member.stop()
		member.options.Directory = directory
		restart()
	}
}

// cacheUnloggedBuckets returns the directory of a stopped proxy that knows buckets which the log lacks.
func (c *testCluster) cacheUnloggedBuckets(names ...string) (directory string) {
	directory = c.t.TempDir()
	c.IsUnavailable.Store(true)
	defer c.IsUnavailable.Store(false)
	for _, name := range names {
		require.NoError(c.t, c.putInOutbox(catalog.Bucket{Name: name}))
	}
	require.NoError(c.t, c.connect(directory, true).Close())
	return directory
}

func (c *testCluster) waitForContents(proxy *client.Client, expected catalog.Contents) {
	waitUntil(c.t, "the proxy's lease", func() bool { return proxy.HasLease() && proxy.State.Load().CatalogRevision != 0 })
	require.Equal(c.t, expected, proxy.State.Load().Catalog)
	require.Equal(c.t, expected, c.readContents())
}

func (c *testCluster) requireLogMatchesCatalog() {
	require.NoError(c.t, c.FlushOutbox(c.t.Context(), c.Log))
	replayed := catalog.NewContents()
	require.NoError(c.t, c.Log.UpdateContents(&replayed))
	require.Equal(c.t, c.readContents(), replayed)
}

func TestRestoreWaitsForTheProxiesUploads(t *testing.T) {
	c := startLoggingCluster(t)
	c.restoreBackup(c.takeBackup())
	require.NoError(t, c.ReplayCatalogLog(t.Context(), c.Log, false))
	response, err := c.ReadKeys(t.Context(), control.UploadPeriodKey)
	require.NoError(t, err)
	require.Zero(t, response.Count)
}

func TestLateProxyRestoresTheChangesThatTheLogLacks(t *testing.T) {
	c := startLoggingCluster(t)
	backup, directory, expected := c.takeBackup(), c.cacheUnloggedBuckets("unlogged"), c.readContents()
	c.restoreBackup(backup)
	require.NoError(t, c.ReplayCatalogLog(t.Context(), c.Log, false))
	c.waitForContents(c.connect(directory, true), expected)
	c.requireLogMatchesCatalog()
}

func TestLateProxyUndoesNoChangeSinceTheRestore(t *testing.T) {
	c := startLoggingCluster(t)
	backup, directory := c.takeBackup(), c.cacheUnloggedBuckets("a", "b")
	c.restoreBackup(backup)
	require.NoError(t, c.RevokeAccessKey(t.Context(), c.Log, c.accessKey.ID))
	expected := c.readContents()
	c.waitForContents(c.connect(directory, true), expected)
}

func TestRolledBackControlPlaneIsUpdatedByAProxy(t *testing.T) {
	for name, hasCache := range map[string]bool{"cache": true, "log": false} {
		t.Run(name, func(t *testing.T) {
			c, directory := startLoggingCluster(t), t.TempDir()
			rollBack := c.copyMemberDirectory()
			require.NoError(t, c.RevokeAccessKey(t.Context(), c.Log, c.accessKey.ID))
			if hasCache {
				require.NoError(t, c.connect(directory, true).Close())
			}
			expected := c.readContents()
			rollBack()
			proxy := c.connect(directory, true)
			waitUntil(t, "the replay", func() bool { return c.readContents().LogSequence == expected.LogSequence })
			c.waitForContents(proxy, expected)
			require.True(t, proxy.GetSettings().MembershipPaused)
		})
	}
}

func TestRolledBackControlPlaneExpiresNothing(t *testing.T) {
	c, ctx, bucket := startLoggingCluster(t), t.Context(), catalog.Bucket{Name: "tiles", Lifecycle: "rules"}
	c.insertBucket(bucket)
	rollBack, proxy := c.copyMemberDirectory(), c.connect(t.TempDir(), true)
	source := client.RuleSource{Client: c.connect(t.TempDir(), false), GetLog: func() *mirror.Log { return c.Log }}
	_, err := source.ReadCurrentBucket(ctx, bucket.Name)
	require.NoError(t, err)
	require.NoError(t, proxy.UpdateBucket(ctx, &bucket, func(bucket *catalog.Bucket) { bucket.Lifecycle = "" }))
	require.NoError(t, proxy.Close())
	rollBack()
	_, err = client.RuleSource{Client: c.connect(t.TempDir(), false), GetLog: func() *mirror.Log { return c.Log }}.ReadCurrentBucket(ctx, bucket.Name)
	require.ErrorIs(t, err, catalogdb.ErrReplayPending)
}

func TestRestoredRulesApplyOnlyAfterTheResume(t *testing.T) {
	c, ctx := startLoggingCluster(t), t.Context()
	c.insertBucket(catalog.Bucket{Name: "tiles", Lifecycle: "rules"})
	c.restoreBackup(c.takeBackup())
	require.NoError(t, c.ReplayCatalogLog(ctx, c.Log, false))
	source := client.RuleSource{Client: c.connect(t.TempDir(), false), GetLog: func() *mirror.Log { return c.Log }}
	_, err := source.ReadCurrentBucket(ctx, "tiles")
	require.ErrorIs(t, err, control.ErrMembershipPaused)
	proxy := c.connect(t.TempDir(), true)
	waitForProxyResult := func(expected error) {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			_, err := proxy.GetBucketForExpiry(ctx, "tiles")
			require.ErrorIs(t, err, expected)
		}, time.Minute, 10*time.Millisecond)
	}
	waitForProxyResult(control.ErrMembershipPaused)
	require.NoError(t, c.ResumeMembership(ctx, controltest.Credentials, true))
	_, err = source.ReadCurrentBucket(ctx, "tiles")
	require.NoError(t, err)
	waitForProxyResult(nil)
}

func TestSecondControlPlaneOverwritesNoEntry(t *testing.T) {
	c, ctx := startLoggingCluster(t), t.Context()
	rollBack := c.copyMemberDirectory()
	require.NoError(t, c.RevokeAccessKey(ctx, c.Log, c.accessKey.ID))
	rollBack()
	for _, name := range []string{"a", "b"} {
		require.NoError(t, c.putInOutbox(catalog.Bucket{Name: name}))
	}
	divergedSequence := c.readContents().LogSequence
	require.ErrorIs(t, c.FlushOutbox(ctx, c.Log), catalogdb.ErrReplayPending)
	require.NoError(t, c.ReplayCatalogLog(ctx, c.Log, false))
	require.Empty(t, c.readContents().AccessKeys)
	require.Greater(t, c.readContents().LogSequence, divergedSequence)
	c.requireLogMatchesCatalog()
}

func TestCopyWithoutOldSecretsDeletesNoKey(t *testing.T) {
	c, ctx := startLoggingCluster(t), t.Context()
	c.Log = mirror.NewLog(c.Store, security.GenerateCredentials())
	backup := c.takeBackup()
	require.NoError(t, c.CreateAccessKey(ctx, c.Log, operator.GenerateAccessKey("newer")))
	expected, proxy := c.readContents(), client.NewDisconnected(c.Log, catalog.NewContents())
	require.NoError(t, proxy.ApplyLog())
	require.Len(t, proxy.State.Load().Catalog.AccessKeys, 1)
	cached, path := proxy.State.Load(), filepath.Join(t.TempDir(), client.CacheFileName)
	var err error
	cached.ClusterMap, err = c.ReadMap(ctx)
	require.NoError(t, err)
	require.NoError(t, control.WriteSnapshot(path, cached))
	cached, err = control.ReadSnapshot(path)
	require.NoError(t, err)

	c.restoreBackup(backup)
	waitUntil(t, "the replay", func() bool { return c.ReplayWithReplica(ctx, c.Log, cached.Catalog) == nil })
	require.Equal(t, expected, c.readContents())
}

func TestForcedResumeKeepsANewerMap(t *testing.T) {
	c := startLoggingCluster(t)
	c.restoreBackup(c.takeBackup())
	c.servers[0].client.Store(c.newClientWithMapVersion(7))
	require.ErrorContains(t, c.ResumeMembership(t.Context(), controltest.Credentials, true), "map_version=7")
}

func (c *testCluster) newClientWithMapVersion(version uint64) *client.Client {
	client, m := new(client.Client), c.lastMap.Load().Clone()
	m.Version = version
	client.State.Store(&control.State{ClusterMap: m})
	return client
}

func TestMemberThatMissedARestoreStops(t *testing.T) {
	for name, showGeneration := range map[string]func(*testCluster){
		"client": func(c *testCluster) {
			m, err := c.ReadMap(c.t.Context())
			require.NoError(c.t, err)
			access := c.access
			m.Version += placement.VersionsPerGeneration
			access.GetMap = func() *placement.Map { return m }
			operator, err := operator.New(access)
			require.NoError(c.t, err)
			defer operator.Close()
			_, err = operator.ReadMap(c.t.Context())
			require.Error(c.t, err)
		},
		"probe": func(c *testCluster) {
			c.servers[0].client.Store(c.newClientWithMapVersion(1 + placement.VersionsPerGeneration))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startLoggingCluster(t)
			member := c.members[0]
			showGeneration(c)
			waitUntil(t, "the stop of the member", func() bool { return control.IsClosed(member.server.etcd.Server.StopNotify()) })
			member.stop()
			_, err := StartServer(t.Context(), member.options)
			require.ErrorContains(t, err, "has missed a restore")
		})
	}
}

func TestBackupOfAnotherClusterStopsNoProcess(t *testing.T) {
	c, other := startLoggingCluster(t), startTestCluster(t, 1, protocol.SlotCount)
	directory := t.TempDir()
	require.NoError(t, c.connect(directory, true).Close())
	c.restoreBackup(other.takeBackup())
	proxy := c.connect(directory, true)
	_, err := proxy.LoadState()
	require.ErrorContains(t, err, "the backup of another cluster")
	require.Empty(t, proxy.Mismatches)
	_, err = proxy.GetAccessKey(t.Context(), c.accessKey.ID)
	require.NoError(t, err)
}

func TestRestoreKeepsTheIncarnations(t *testing.T) {
	c, ctx, directory := startLoggingCluster(t), t.Context(), t.TempDir()
	proxy := c.connect(directory, true)
	proxy.PublishIncarnation(ctx, 1, 10)
	backup := c.takeBackup()
	proxy.PublishIncarnation(ctx, 2, 20)
	waitUntil(t, "the delivery", func() bool { return proxy.GetIncarnations()[2] == 20 })
	require.NoError(t, proxy.Close())
	c.restoreBackup(backup)
	server := c.connect(t.TempDir(), false)
	require.EqualValues(t, 10, server.GetIncarnations()[1])
	c.connect(directory, true)
	waitUntil(t, "the proxy's upload", func() bool { return server.GetIncarnations()[2] == 20 })
}

func TestServerStoresItsMapBeforeItUsesANewEpoch(t *testing.T) {
	c := startLoggingCluster(t)
	previous, client := control.NewState(), &client.Client{Options: client.Options{Directory: t.TempDir(), Name: "storage-0"}}
	var err error
	previous.ClusterMap, err = c.ReadMap(t.Context())
	require.NoError(t, err)
	client.State.Store(previous)
	next := previous.Clone()
	next.ClusterMap = previous.ClusterMap.Clone()
	next.ClusterMap.Partitions[3].Epoch++
	require.NoError(t, client.ReplaceState(previous, next))
	cached, err := control.ReadSnapshot(client.GetCachePath())
	require.NoError(t, err)
	require.Equal(t, next.ClusterMap.Partitions[3].Epoch, cached.ClusterMap.Partitions[3].Epoch)
}

func TestAbandonedChangeUndoesNoLaterOne(t *testing.T) {
	c, ctx, bucket := startLoggingCluster(t), t.Context(), catalog.Bucket{Name: "tiles", ID: "A"}
	proxy, abandoningProxy := c.connect(t.TempDir(), true), c.connect(t.TempDir(), true)
	// The client leaves directly after the first check, and laterChange precedes the commit.
	leaveBefore := func(laterChange func()) context.Context {
		hasLeft := false
		return catalog.WithClient(ctx, func() bool {
			if hasLeft {
				return true
			}
			hasLeft = true
			laterChange()
			return false
		})
	}
	require.ErrorIs(t, abandoningProxy.CreateBucket(leaveBefore(func() {
		require.NoError(t, proxy.CreateBucket(ctx, bucket))
		require.NoError(t, proxy.DeleteBucket(ctx, &bucket))
	}), bucket), object.ErrAbandoned)
	require.NoError(t, proxy.CreateBucket(ctx, bucket))
	require.ErrorIs(t, abandoningProxy.UpdateBucket(leaveBefore(func() {
		require.NoError(t, proxy.UpdateBucket(ctx, &bucket, func(bucket *catalog.Bucket) { bucket.Policy = "" }))
	}), &bucket, func(bucket *catalog.Bucket) { bucket.Policy = "open" }), object.ErrAbandoned)
	require.Empty(t, c.readContents().Buckets[bucket.Name].Policy)
}

func TestRevocationWaitsForTheProxies(t *testing.T) {
	c := startLoggingCluster(t)
	_, err := c.Commit(t.Context(), nil, clientv3.OpPut(control.ReplicaPrefix+"cut-off", "1"))
	require.NoError(t, err)
	require.NoError(t, c.RevokeAccessKey(t.Context(), c.Log, c.accessKey.ID))
	response, err := c.ReadKeys(t.Context(), control.ReplicaPrefix, clientv3.WithPrefix())
	require.NoError(t, err)
	require.Zero(t, response.Count, "the report is deleted when the wait has outlasted the lease")
}

func TestRolledBackControlPlaneReusesNoTrimmedEntry(t *testing.T) {
	c, ctx := startLoggingCluster(t), t.Context()
	rollBack := c.copyMemberDirectory()
	for index := range mirror.RetainedEntryCount + 10 {
		require.NoError(t, c.putInOutbox(catalog.Bucket{Name: fmt.Sprint("bucket-", index)}))
	}
	require.NoError(t, c.FlushOutbox(ctx, c.Log))
	rollBack()
	require.NoError(t, c.putInOutbox(catalog.Bucket{Name: "other"}))
	require.ErrorIs(t, c.FlushOutbox(ctx, c.Log), catalogdb.ErrReplayPending)
}

func TestUndecidedWriteOfAnEntryIsRepeated(t *testing.T) {
	store, putCount := objecttest.NewStore(), 0
	store.InjectError = func(method, _ string) error {
		putCount++
		if method == "Put" && putCount == 1 {
			return object.ErrUndecided
		}
		return nil
	}
	require.NoError(t, mirror.NewLog(store, security.GenerateCredentials()).StoreChange(1, catalog.Change{}))
}

func TestRestoreWaitsForASecretThatItCannotDecrypt(t *testing.T) {
	for name, hasProxy := range map[string]bool{"proxy": true, "force": false} {
		t.Run(name, func(t *testing.T) {
			c, ctx, directory := startLoggingCluster(t), t.Context(), t.TempDir()
			backup, key := c.takeBackup(), operator.GenerateAccessKey("newer")
			require.NoError(t, c.CreateAccessKey(ctx, c.Log, key))
			require.NoError(t, c.connect(directory, true).Close())
			expected := c.readContents()
			c.Log = mirror.NewLog(c.Store, security.GenerateCredentials())
			c.restoreBackup(backup)
			require.ErrorContains(t, c.ReplayCatalogLog(ctx, c.Log, false), key.ID)
			if hasProxy {
				c.waitForContents(c.connect(directory, true), expected)
				return
			}
			require.NoError(t, c.ReplayCatalogLog(ctx, c.Log, true))
			disconnected := client.NewDisconnected(c.Log, expected.Clone())
			delete(expected.AccessKeys, key.ID)
			expected.LogSequence += 2
			require.Equal(t, expected, c.readContents())
			require.NoError(t, disconnected.ApplyLog())
			require.Equal(t, expected, disconnected.State.Load().Catalog, "the revocation reaches a proxy that has the secret")
		})
	}
}

func TestCommandsOnARolledBackControlPlaneUndoNoEpoch(t *testing.T) {
	for name, extraVersions := range map[string]uint64{"equal version": 0, "higher version": 3} {
		t.Run(name, func(t *testing.T) {
			c, ctx, directory := startLoggingCluster(t), t.Context(), t.TempDir()
			rollBack := c.copyMemberDirectory()
			expected, err := c.UpdateMap(ctx, func(m *placement.Map) error { m.Partitions[3].Epoch++; return nil })
			require.NoError(t, err)
			require.NoError(t, c.connect(directory, false).Close())
			rollBack()
			_, err = c.UpdateMap(ctx, func(m *placement.Map) error {
				m.Version, m.Nodes[0].Rack = m.Version+extraVersions, "other"
				return nil
			})
			require.NoError(t, err)
			require.Equal(t, expected.Partitions, c.connect(directory, false).GetMap().Partitions)
			uploaded, err := c.ReadMap(ctx)
			require.NoError(t, err)
			require.Equal(t, expected.Partitions, uploaded.Partitions)
			_, err = c.ChangeNodes(ctx, operator.NodeChanges{Add: c.createServers(1)})
			require.ErrorIs(t, err, control.ErrMembershipPaused)
		})
	}
}
