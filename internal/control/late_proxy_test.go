package control

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/security"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
)

func TestUploadWithoutASecretDoesNotEndTheWaitForIt(t *testing.T) {
	c, ctx := startLoggingCluster(t), t.Context()
	backup, key, staleContents := c.takeBackup(), GenerateAccessKey("newer"), c.readContents()
	require.NoError(t, c.CreateAccessKey(ctx, c.log, key))
	expected := c.readContents()
	c.log = mirror.NewLog(c.store, security.GenerateCredentials())
	require.NoError(t, c.log.UpdateContents(&staleContents))
	c.restoreBackup(backup)
	require.ErrorContains(t, c.ReplayCatalogLog(ctx, c.log, false), key.ID)
	require.ErrorContains(t, c.replayWithReplica(ctx, c.log, staleContents), key.ID)
	require.NoError(t, c.replayWithReplica(ctx, c.log, expected))
	require.Equal(t, expected, c.readContents())
}

func TestResumeWithoutAPauseNeedsTheServers(t *testing.T) {
	c, ctx := startLoggingCluster(t), t.Context()
	require.NoError(t, c.ResumeMembership(ctx, testCredentials, false))
	c.servers[0].stop()
	require.ErrorContains(t, c.ResumeMembership(ctx, testCredentials, false), "storage-0")
	require.NoError(t, c.ResumeMembership(ctx, testCredentials, true))
	c.servers[1].client.Store(c.newClientWithMapVersion(7))
	require.ErrorContains(t, c.ResumeMembership(ctx, testCredentials, true), "map_version=7")
}

func TestCacheWithoutASecretGrantsAndRestoresNothing(t *testing.T) {
	c, path := startLoggingCluster(t), filepath.Join(t.TempDir(), CacheFileName)
	cached := c.connect(t.TempDir(), true).state.Load().clone()
	cached.catalog.ApplyChange(&catalog.Change{Contents: catalog.Contents{AccessKeys: map[string]*catalog.AccessKey{"undecrypted": {}}}})
	require.NoError(t, writeSnapshot(path, cached))
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	assert.NotContains(t, string(data), `"secret":""`, "an older release would accept signatures with that secret")
	assert.ErrorContains(t, c.Restore(t.Context(), path), "[undecrypted]")
}
