package harddisk

import (
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/stretchr/testify/require"
)

// createFile writes and syncs 2 MB in two calls.
func createFile(t *testing.T, disk *Disk, directory string) vfs.File {
	fileSystem := disk.Wrap(vfs.NewMem(), "/disk")
	require.NoError(t, fileSystem.MkdirAll(directory, 0o700))
	file, err := fileSystem.OpenReadWrite(directory+"/file", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	for range 2 {
		_, err = file.Write(make([]byte, 1e6))
		require.NoError(t, err)
	}
	require.NoError(t, file.SyncData())
	return file
}

func TestOnlyDiscontiguousAccessesSeek(t *testing.T) {
	disk := &Disk{SkipsDelays: true}
	file := createFile(t, disk, "/disk")
	require.Equal(t, Counters{WriteSeekCount: 2, WrittenBytes: 2e6, BusyDuration: 26 * time.Millisecond}, disk.GetCounters())
	require.NoError(t, file.SyncData())
	_, err := file.WriteAt(make([]byte, 1000), 0)
	require.NoError(t, err)
	require.NoError(t, file.SyncData())
	require.EqualValues(t, 3, disk.GetCounters().WriteSeekCount, "an overwrite needs no journal, and a clean file no write")

	for _, read := range []struct{ offset, expectedSeekCount int64 }{{1000, 1}, {2000, 1}, {100_000, 1}, {1e6, 2}, {1e6, 3}} {
		_, err := file.ReadAt(make([]byte, 1000), read.offset)
		require.NoError(t, err)
		require.Equal(t, read.expectedSeekCount, disk.GetCounters().ReadSeekCount, "offset=%d", read.offset)
	}

	registry, response := prometheus.NewRegistry(), httptest.NewRecorder()
	registry.MustRegister(disk)
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(response, httptest.NewRequest("GET", "/metrics", nil))
	require.Equal(t, disk.GetCounters(), ParseCounters(response.Body.String()))
}

func TestOtherDirectoriesAreNotEmulated(t *testing.T) {
	disk := new(Disk)
	createFile(t, disk, "/disk2")
	require.Zero(t, disk.GetCounters())
}

func TestConcurrentReadsQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := createFile(t, new(Disk), "/disk")
		start := time.Now()
		var readers sync.WaitGroup
		for range 10 {
			readers.Go(func() { _, _ = file.ReadAt(make([]byte, 200_000), 0) })
		}
		readers.Wait()
		require.Equal(t, 90*time.Millisecond, time.Since(start))
	})
}
