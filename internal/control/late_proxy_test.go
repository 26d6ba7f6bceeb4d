package control

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/base/security"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/placement"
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
	require.ErrorContains(t, c.replayCatalogLog(ctx, c.log, staleContents, false), key.ID)
	require.NoError(t, c.replayCatalogLog(ctx, c.log, expected, false))
	require.Equal(t, expected, c.readContents())
}

func TestRestoreAdoptsNothingFromTheProxyOfARehearsal(t *testing.T) {
	c, ctx, directory := startLoggingCluster(t), t.Context(), t.TempDir()
	proxy := c.connect(directory, true)
	require.NoError(t, proxy.Close())
	rehearsed := proxy.state.Load().clone()
	rehearsed.clusterMap = rehearsed.clusterMap.Clone()
	rehearsed.clusterMap.ClusterVersion = format.Version3
	rehearsed.clusterMap.Version += placement.VersionsPerGeneration
	rehearsed.catalog.LogSequence = mirror.GetNextSeriesStart(rehearsed.catalog.LogSequence)
	require.NoError(t, writeSnapshot(proxy.getCachePath(), rehearsed))

	require.NoError(t, c.CreateAccessKey(ctx, c.log, GenerateAccessKey("newer")))
	expected := c.readContents()
	c.restoreBackup(c.takeBackup())
	proxy = c.connect(directory, true)
	waitUntil(t, "the replay", func() bool { return c.replayCatalogLog(ctx, c.log, rehearsed.catalog, false) == nil })
	require.Equal(t, expected, c.readContents())
	m, err := c.readMap(ctx)
	require.NoError(t, err)
	require.Zero(t, m.GetGeneration())
	require.NoError(t, c.ResumeMembership(ctx, testCredentials, true))
	c.waitForContents(proxy, expected)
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
