package member

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/client"
	"ecstore/internal/control/operator"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

func TestRevocationTakesEffectWhileTheLogRefusesWrites(t *testing.T) {
	for name, complete := range map[string]func(*testCluster){
		"repeated command": func(c *testCluster) {
			require.NoError(c.t, c.RevokeAccessKey(c.t.Context(), c.Log, c.accessKey.ID))
			require.NoError(c.t, c.RevokeAccessKey(c.t.Context(), c.Log, c.accessKey.ID))
		},
		"next change": func(c *testCluster) {
			require.NoError(c.t, c.CreateAccessKey(c.t.Context(), c.Log, operator.GenerateAccessKey("later")))
			require.NotContains(c.t, c.readContents().AccessKeys, c.accessKey.ID)
			require.NoError(c.t, c.RevokeAccessKey(c.t.Context(), c.Log, c.accessKey.ID))
		},
		"idle proxy": func(c *testCluster) {
			c.connect(c.t.TempDir(), true)
			waitUntil(c.t, "the entry of the revocation", func() bool {
				current, err := c.ReadCatalog(c.t.Context())
				return err == nil && len(current.UnloggedRevocations) == 0
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, ctx := startLoggingCluster(t), t.Context()
			proxy := c.connect(t.TempDir(), true)
			c.IsUnavailable.Store(true)
			require.ErrorIs(t, proxy.CreateBucket(ctx, catalog.Bucket{Name: "reserved"}), object.ErrUnavailable)
			require.ErrorIs(t, c.RevokeAccessKey(ctx, c.Log, c.accessKey.ID), object.ErrUnavailable)
			_, err := proxy.GetAccessKey(ctx, c.accessKey.ID)
			require.Error(t, err)
			require.NoError(t, proxy.Close())
			c.IsUnavailable.Store(false)
			complete(c)
			require.NotContains(t, c.readContents().AccessKeys, c.accessKey.ID)
			c.requireNoReplay()
		})
	}
}

func TestRevocationDuringTheFlushOfACheckpointIsNoConflict(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, protocol.SlotCount), t.Context()
	require.NoError(t, c.StartLog(ctx))
	require.NoError(t, c.Log.StoreChange(1, c.readContents().BuildCheckpoint()))
	require.NoError(t, c.RevokeAccessKey(ctx, c.Log, c.accessKey.ID))
	require.NoError(t, c.FlushOutbox(ctx, c.Log))
	c.requireNoReplay()
}

func (c *testCluster) requireLoggedRevocation() {
	require.NoError(c.t, c.FlushChanges(c.t.Context(), c.Log))
	logged := catalog.NewContents()
	require.NoError(c.t, c.Log.UpdateContents(&logged))
	require.NotContains(c.t, logged.AccessKeys, c.accessKey.ID)
}

func TestRestoreKeepsAnUnloggedRevocation(t *testing.T) {
	for _, source := range []string{"backup", "cache", "upload"} {
		t.Run(source, func(t *testing.T) {
			c, ctx, directory := startLoggingCluster(t), t.Context(), t.TempDir()
			proxy, backupPath := c.connect(directory, true), c.takeBackup()
			require.NoError(t, proxy.CreateBucket(ctx, catalog.Bucket{Name: "newer"}))
			c.IsUnavailable.Store(true)
			require.ErrorIs(t, c.RevokeAccessKey(ctx, c.Log, c.accessKey.ID), object.ErrUnavailable)
			require.NoError(t, proxy.Close())
			c.restoreBackup(map[string]string{"backup": c.takeBackup(), "cache": filepath.Join(directory, client.CacheFileName), "upload": backupPath}[source])
			if source == "upload" {
				c.connect(directory, true)
				waitUntil(t, "the upload", func() bool { return c.readContents().Buckets["newer"] != nil })
			}
			c.IsUnavailable.Store(false)
			require.NoError(t, c.ReplayCatalogLog(ctx, c.Log, false))
			c.requireLoggedRevocation()
		})
	}
}

func TestRevocationOfAnUnknownKeyReachesTheLog(t *testing.T) {
	c, ctx := startLoggingCluster(t), t.Context()
	_, err := c.Commit(ctx, nil, clientv3.OpDelete(control.AccessKeyPrefix+c.accessKey.ID))
	require.NoError(t, err)
	for _, id := range []string{c.accessKey.ID, c.accessKey.ID, "", "\xff"} {
		require.ErrorIs(t, c.RevokeAccessKey(ctx, c.Log, id), catalog.ErrNoSuchAccessKey)
	}
	c.requireLoggedRevocation()
}

func TestProxyUploadsAnUnloggedRevocationAfterTheRestoreOfACurrentBackup(t *testing.T) {
	for name, isLate := range map[string]bool{"during the replay": false, "after the replay": true} {
		t.Run(name, func(t *testing.T) {
			c, ctx, directory := startLoggingCluster(t), t.Context(), t.TempDir()
			backupPath := c.takeBackup()
			require.NoError(t, c.CommitRevocation(ctx, c.accessKey.ID))
			c.IsUnavailable.Store(true)
			require.NoError(t, c.connect(directory, true).Close())
			c.IsUnavailable.Store(false)
			c.restoreBackup(backupPath)
			if isLate {
				require.NoError(t, c.ReplayCatalogLog(ctx, c.Log, false))
			}
			waitUntil(t, "the proxy's lease", c.connect(directory, true).HasLease)
			require.Empty(t, c.readContents().AccessKeys)
		})
	}
}
