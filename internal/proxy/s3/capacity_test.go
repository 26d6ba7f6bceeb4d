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

func newVersionedCapacityFixture(t *testing.T) (*fixture, *storagetest.Cluster) {
	cluster := storagetest.StartCluster(t, protocol.SlotCount, 1)
	f := newFixture(t, func(config *s3.Config) {
		config.Store, config.VersioningDelay = newProxy(cluster, time.Now), time.Nanosecond
	})
	f.requireStatus(http.StatusOK, f.sendVersioning("Enabled"))
	return f, cluster
}

func TestFullDisksAcceptTheDeletionOfANoncurrentVersion(t *testing.T) {
	f, cluster := newVersionedCapacityFixture(t)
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

func TestFullDisksAcceptTheDeletionOfACurrentVersion(t *testing.T) {
	f, cluster := newVersionedCapacityFixture(t)
	sole, kept, marker := f.changeKey("PUT", "sole", "1"), f.changeKey("PUT", "marked", "1"), f.changeKey("DELETE", "marked", "")
	// The reserve is two segments of 4 MiB and 1% of the disk, and its margin three quarters of that 1%. This much space lies
	// between the floor of the tag updates, at 14.4 MiB, and that of the deletion of a current version, at 12.5 MiB.
	const availableBytes = 27 << 19
	for _, node := range cluster.Nodes {
		node.FS.(*storagetest.MemoryFS).TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: availableBytes, TotalBytes: 1 << 30})
		require.ErrorIs(t, node.GetStore().CheckWrites(), engine.ErrNoSpace)
	}
	f.requireError(http.StatusInsufficientStorage, "InsufficientStorage", f.sendSigned(http.MethodDelete, "/tiles/sole", ""))
	f.changeKey("DELETE", "sole?versionId="+sole, "")

	// The preceding version cannot be copied to the head. Its own deletion finishes that of the marker.
	f.requireError(http.StatusServiceUnavailable, "ServiceUnavailable", f.sendSigned(http.MethodDelete, "/tiles/marked?versionId="+marker, ""))
	require.Equal(t, "1", f.sendSigned(http.MethodGet, "/tiles/marked?versionId="+kept, "").body)
	f.changeKey("DELETE", "marked?versionId="+kept, "")
	require.Empty(t, f.listVersions("", 10))
}
