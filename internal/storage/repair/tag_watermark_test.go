package repair

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/storage/storagetest"
	"ecstore/internal/testutil/virtualtime"
)

// crashServers stops servers, which must be idle, and undoes what they write while they stop.
func (c *testCluster) crashServers(servers ...*testServer) {
	for _, s := range servers {
		image := storagetest.NewMemoryFS()
		_, err := vfs.Clone(s.disk, image, storePath, storePath)
		require.NoError(c.t, err)
		c.stop(s)
		s.disk = image
	}
}

func TestOnlyACrashOfMostServersLeavesATagWatermark(t *testing.T) {
	for name, test := range map[string]struct {
		stop         func(c *testCluster)
		hasWatermark bool
	}{
		"planned stop of all": {func(c *testCluster) { c.stop(c.servers...) }, false},
		"crash of nine":       {func(c *testCluster) { c.crashServers(c.servers[:9]...) }, false},
		"crash of all":        {func(c *testCluster) { c.crashServers(c.servers...) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.Test(t, func(t *testing.T) {
				const key = "b/tile"
				c := startCluster(t, 1, testTiming)
				c.putObject(key, 100)
				c.retry(func() error { return c.proxy.UpdateTags(key, "a=b", nil) })
				time.Sleep(time.Minute)
				test.stop(c)
				for _, s := range c.servers {
					if s.server == nil {
						c.start(s)
					}
				}
				c.waitForVoters(c.servers...)
				for _, s := range c.servers {
					require.Equal(t, test.hasWatermark, s.server.GetPartition(0).TagWatermark != 0, s.node.Name)
				}
			})
		})
	}
}
