package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/placement"
)

func TestProxyOfARehearsalUploadsNoMapAfterARealRestore(t *testing.T) {
	c, ctx, directory := startLoggingCluster(t), t.Context(), t.TempDir()
	backup := c.takeBackup()
	restoreAndResume := func() {
		c.restoreBackup(backup)
		require.NoError(t, c.ReplayCatalogLog(ctx, c.log, false))
		require.NoError(t, c.ResumeMembership(ctx, testCredentials, true))
	}
	restoreAndResume()
	rehearsalSecond := time.Now().Unix()
	_, err := c.updateMap(ctx, func(m *placement.Map) error { m.Nodes[0].State = placement.StateRemoved; return nil })
	require.NoError(t, err)
	require.NoError(t, c.connect(directory, true).Close())
	waitUntil(t, "the next second", func() bool { return time.Now().Unix() > rehearsalSecond })
	restoreAndResume()
	proxy := c.connect(directory, true)
	waitUntil(t, "the proxy's lease", proxy.HasLease)
	require.Equal(t, placement.StateActive, proxy.GetMap().Nodes[0].State)
	settings, err := c.readSettings(ctx)
	require.NoError(t, err)
	require.False(t, settings.MembershipPaused)
}

func TestDivergedMapsKeepTheProgressOfBoth(t *testing.T) {
	for name, extraVersions := range map[string]uint64{"lower version": 0, "equal version": 1, "higher version": 2} {
		t.Run(name, func(t *testing.T) {
			c, ctx := startLoggingCluster(t), t.Context()
			pause, err := c.pauseMembership(ctx)
			require.NoError(t, err)
			_, err = c.commit(ctx, nil, pause)
			require.NoError(t, err)
			rollBack := c.copyMemberDirectory()
			original, err := c.updateMap(ctx, func(m *placement.Map) error {
				m.Version, m.Nodes[0].State = m.Version+1, placement.StateRemoved
				m.Nodes = append(m.Nodes, placement.Node{ID: 15, Name: "added", Weight: 1})
				m.Partitions[3].Epoch++
				return nil
			})
			require.NoError(t, err)
			// The server stays up across the rollback.
			server := &Client{database: c.database, lifetime: ctx, options: ClientOptions{Directory: t.TempDir()}}
			for range 2 {
				_, err = server.loadState()
				require.NoError(t, err)
			}
			rollBack()
			_, err = c.updateMap(ctx, func(m *placement.Map) error {
				m.Version += extraVersions
				m.Partitions[4].Epoch++
				return nil
			})
			require.NoError(t, err)
			_, err = server.loadState()
			require.NoError(t, err)
			merged, err := c.readMap(ctx)
			require.NoError(t, err)
			require.Equal(t, original.Nodes, merged.Nodes)
			require.EqualValues(t, 2, merged.Partitions[3].Epoch)
			require.EqualValues(t, 2, merged.Partitions[4].Epoch)
			require.True(t, merged.HasSameContent(server.GetMap()))
		})
	}
}
