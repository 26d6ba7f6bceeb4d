package member

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/security"
	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/control/client"
	"ecstore/internal/control/controltest"
	"ecstore/internal/control/operator"
)

func TestUploadWithoutASecretDoesNotEndTheWaitForIt(t *testing.T) {
	c, ctx := startLoggingCluster(t), t.Context()
	backup, key, staleContents := c.takeBackup(), operator.GenerateAccessKey("newer"), c.readContents()
	require.NoError(t, c.CreateAccessKey(ctx, c.Log, key))
	expected := c.readContents()
	c.Log = mirror.NewLog(c.Store, security.GenerateCredentials())
	require.NoError(t, c.Log.UpdateContents(&staleContents))
	c.restoreBackup(backup)
	require.ErrorContains(t, c.ReplayCatalogLog(ctx, c.Log, false), key.ID)
	require.ErrorContains(t, c.ReplayWithReplica(ctx, c.Log, staleContents), key.ID)
	require.NoError(t, c.ReplayWithReplica(ctx, c.Log, expected))
	require.Equal(t, expected, c.readContents())
}

func TestResumeWithoutAPauseNeedsTheServers(t *testing.T) {
	c, ctx := startLoggingCluster(t), t.Context()
	require.NoError(t, c.ResumeMembership(ctx, controltest.Credentials, false))
	c.servers[0].stop()
	require.ErrorContains(t, c.ResumeMembership(ctx, controltest.Credentials, false), "storage-0")
	require.NoError(t, c.ResumeMembership(ctx, controltest.Credentials, true))
	c.servers[1].client.Store(c.newClientWithMapVersion(7))
	require.ErrorContains(t, c.ResumeMembership(ctx, controltest.Credentials, true), "map_version=7")
}

func TestCacheWithoutASecretGrantsAndRestoresNothing(t *testing.T) {
	c, path := startLoggingCluster(t), filepath.Join(t.TempDir(), client.CacheFileName)
	cached := c.connect(t.TempDir(), true).State.Load().Clone()
	cached.Catalog.ApplyChange(&catalog.Change{Contents: catalog.Contents{AccessKeys: map[string]*catalog.AccessKey{"undecrypted": {}}}})
	require.NoError(t, control.WriteSnapshot(path, cached))
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	assert.NotContains(t, string(data), `"secret":""`, "an older release would accept signatures with that secret")
	assert.ErrorContains(t, c.Restore(t.Context(), path), "[undecrypted]")
}
