package member

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/base/security"
	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/control/controltest"
	"ecstore/internal/object"
	"ecstore/internal/testutil/knownissue"
)

// importSecret imports the first key of the cluster as it was exported, except for its secret.
func (c *testCluster) importSecret(secret string) error {
	key := c.accessKey
	key.Secret = secret
	_, err := c.ImportAccessKeys(c.t.Context(), c.Log, []catalog.AccessKey{key})
	return err
}

func (c *testCluster) requireSecret(expected string) {
	c.t.Helper()
	keys := c.readContents().AccessKeys
	require.Contains(c.t, keys, c.accessKey.ID)
	require.Equal(c.t, expected, keys[c.accessKey.ID].Secret)
}

func TestRestoreAfterARotationRevivesNoReplacedSecret(t *testing.T) {
	for _, source := range []string{"entry", "entry after a revocation", "snapshot"} {
		t.Run(source, func(t *testing.T) {
			c, ctx := startLoggingCluster(t), t.Context()
			backup, replica := c.takeBackup(), c.readContents()
			if source == "entry after a revocation" {
				require.NoError(t, c.RevokeAccessKey(ctx, c.Log, c.accessKey.ID))
			}
			require.NoError(t, c.importSecret("replaced"))
			if source == "snapshot" {
				require.NoError(t, c.Log.StoreSnapshot(c.readContents()))
				require.NoError(t, c.Store.Delete(object.FormatLogKey(replica.LogSequence+1), nil))
			}
			c.Log = mirror.NewLog(c.Store, security.GenerateCredentials())
			require.NoError(t, c.Log.UpdateContents(&replica))
			require.Empty(t, replica.AccessKeys, "a proxy without the control plane")
			c.restoreBackup(backup)
			require.ErrorContains(t, c.ReplayCatalogLog(ctx, c.Log, false), c.accessKey.ID)
			require.ErrorContains(t, c.ReplayWithReplica(ctx, c.Log, replica), c.accessKey.ID)
			require.NoError(t, c.ReplayCatalogLog(ctx, mirror.NewLog(c.Store, controltest.Credentials), false))
			c.requireSecret("replaced")
		})
	}
}

func TestImportsOfTwoSecretsAreDifferentChanges(t *testing.T) {
	c := startLoggingCluster(t)
	first := c.readContents().BuildCheckpoint()
	require.NoError(t, c.importSecret("replaced"))
	second := c.readContents().BuildCheckpoint()
	second.LogSequence = first.LogSequence
	require.False(t, mirror.IsSameChange(first, second))

	exported, err := c.ListAccessKeys(t.Context())
	require.NoError(t, err)
	require.Equal(t, c.accessKey.Created, exported[0].Created)
	changedIDs, err := c.ImportAccessKeys(t.Context(), c.Log, []catalog.AccessKey{*exported[0]})
	require.NoError(t, err)
	require.Empty(t, changedIDs)
}

func TestEarlierRevocationDoesNotUndoAnImport(t *testing.T) {
	c, directory := startLoggingCluster(t), t.TempDir()
	require.NoError(t, c.CommitRevocation(t.Context(), c.accessKey.ID))
	c.IsUnavailable.Store(true)
	require.NoError(t, c.connect(directory, true).Close())
	c.IsUnavailable.Store(false)
	require.NoError(t, c.importSecret("replaced"))
	c.requireSecret("replaced")
	// The cache file of the proxy still has the revocation.
	waitUntil(t, "the proxy's lease", c.connect(directory, true).HasLease)
	c.requireSecret("replaced")
}

// interruptImport leaves an import whose entry is stored, and whose reservation no process holds.
func (c *testCluster) interruptImport(secret string) control.WriteIntent {
	key := c.accessKey
	key.Secret, key.Created = secret, key.Created.Add(1)
	change := catalog.Change{Contents: catalog.Contents{AccessKeys: map[string]*catalog.AccessKey{key.ID: &key}, LogSequence: c.readContents().LogSequence + 1}}
	intent := control.WriteIntent{Change: change, IsCanceled: true, IsReleased: true}
	response, err := c.Commit(c.t.Context(), nil, clientv3.OpPut(control.ReservationKey, control.EncodeJSON(intent)))
	require.NoError(c.t, err)
	require.NoError(c.t, c.Log.StoreChange(change.LogSequence, change))
	intent.CreateRevision, intent.ModRevision = response.Header.Revision, response.Header.Revision
	return intent
}

func TestInterruptedImportDoesNotUndoARevocation(t *testing.T) {
	c := startLoggingCluster(t)
	intent := c.interruptImport("replaced")
	require.NoError(t, c.CommitRevocation(t.Context(), c.accessKey.ID))
	require.NoError(t, c.TakeOverReservation(t.Context(), c.Log, intent))
	require.Empty(t, c.readContents().AccessKeys)
	c.requireLoggedRevocation()
}

func TestKnownIssueRestoredRevocationRemovesALaterImport(t *testing.T) {
	c := startLoggingCluster(t)
	c.insertBucket(catalog.Bucket{Name: "tiles"})
	require.NoError(t, c.CommitRevocation(t.Context(), c.accessKey.ID))
	backup := c.takeBackup()
	require.NoError(t, c.importSecret("replaced"))
	c.restoreBackup(backup)
	require.NoError(t, c.ReplayCatalogLog(t.Context(), c.Log, false))
	keys := c.readContents().AccessKeys
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Contains(t, keys, c.accessKey.ID) })
}
