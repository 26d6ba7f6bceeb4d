package s3_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/proxy/s3"
	"ecstore/internal/storage/engine"
	"ecstore/internal/storage/storagetest"
)

func TestFullDisksRefuseOnlyPuts(t *testing.T) {
	cluster := storagetest.StartCluster(t, protocol.SlotCount, 1)
	f, data := newClusterFixture(t, cluster, time.Now), generateBytes(1, 1000)
	f.putObject("tile", data)
	for _, node := range cluster.Nodes {
		node.FS.(*storagetest.MemoryFS).TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 20, TotalBytes: 1 << 30})
		require.ErrorIs(t, node.GetStore().CheckWrites(), engine.ErrNoSpace)
	}
	const target = "/tiles/tile"
	for _, size := range []int{1000, 3 << 20} {
		f.requireError(http.StatusInsufficientStorage, "InsufficientStorage", f.sendSigned(http.MethodPut, target, strings.Repeat("x", size)))
	}
	f.requireContent("tile", data)
	f.requireStatus(http.StatusNoContent, f.sendSigned(http.MethodDelete, target, ""))
}

func TestFullDisksAcceptTheDeletionOfANoncurrentVersion(t *testing.T) {
	cluster := storagetest.StartCluster(t, protocol.SlotCount, 1)
	f := newFixture(t, func(config *s3.Config) {
		config.Store, config.VersioningDelay = newProxy(cluster, time.Now), time.Nanosecond
	})
	f.requireStatus(http.StatusOK, f.sendVersioning("Enabled"))
	older := f.changeKey("PUT", "tile", "1")
	f.changeKey("PUT", "tile", "22")
	for _, node := range cluster.Nodes {
		node.FS.(*storagetest.MemoryFS).TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 20, TotalBytes: 1 << 30})
		require.ErrorIs(t, node.GetStore().CheckWrites(), engine.ErrNoSpace)
	}
	f.requireError(http.StatusInsufficientStorage, "InsufficientStorage", f.sendSigned(http.MethodDelete, "/tiles/tile", ""))
	f.changeKey("DELETE", "tile?versionId="+older, "")
	require.Equal(t, "tile:2*", f.listVersions("", 10))
}
