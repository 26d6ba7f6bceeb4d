package member

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control/client"
	"ecstore/internal/placement"
)

func TestDivergedMapsKeepTheProgressOfBoth(t *testing.T) {
	for name, extraVersions := range map[string]uint64{"lower version": 0, "equal version": 1, "higher version": 2} {
		t.Run(name, func(t *testing.T) {
			c, ctx := startLoggingCluster(t), t.Context()
			pause, err := c.PauseMembership(ctx)
			require.NoError(t, err)
			_, err = c.Commit(ctx, nil, pause)
			require.NoError(t, err)
			rollBack := c.copyMemberDirectory()
			original, err := c.UpdateMap(ctx, func(m *placement.Map) error {
				m.Version, m.Nodes[0].State = m.Version+1, placement.StateRemoved
				m.Nodes = append(m.Nodes, placement.Node{ID: 15, Name: "added", Weight: 1})
				m.Partitions[3].Epoch++
				return nil
			})
			require.NoError(t, err)
			// The server stays up across the rollback.
			server := &client.Client{DB: c.DB, Lifetime: ctx, Options: client.Options{Directory: t.TempDir()}}
			for range 2 {
				_, err = server.LoadState()
				require.NoError(t, err)
			}
			rollBack()
			_, err = c.UpdateMap(ctx, func(m *placement.Map) error {
				m.Version += extraVersions
				m.Partitions[4].Epoch++
				return nil
			})
			require.NoError(t, err)
			_, err = server.LoadState()
			require.NoError(t, err)
			merged, err := c.ReadMap(ctx)
			require.NoError(t, err)
			require.Equal(t, original.Nodes, merged.Nodes)
			require.EqualValues(t, 2, merged.Partitions[3].Epoch)
			require.EqualValues(t, 2, merged.Partitions[4].Epoch)
			require.True(t, merged.HasSameContent(server.GetMap()))
		})
	}
}
