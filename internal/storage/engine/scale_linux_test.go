package engine

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ecstore/internal/protocol"
)

const (
	// outageChangeCount is one minute of the peak overwrites and tag updates of one server among 600.
	outageChangeCount = 45_000
	scaleReadCount    = 100_000
)

// readCountingFS counts the reads of files, and those that miss the page cache.
type readCountingFS struct {
	vfs.FS
	readCount, diskReadCount atomic.Int64
}

type readCountingFile struct {
	vfs.File
	counters *readCountingFS
}

func (c *readCountingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.Open(name, options...)
	return readCountingFile{file, c}, err
}

func (f readCountingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.counters.readCount.Add(1); readCached(&f.File, f.Fd(), buffer, offset) == len(buffer) {
		return len(buffer), nil
	}
	f.counters.diskReadCount.Add(1)
	return f.File.ReadAt(buffer, offset)
}

func evictFromPageCache(b *testing.B, directory string) {
	require.NoError(b, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		file, openErr := os.Open(path)
		if err != nil || openErr != nil {
			return errors.Join(err, openErr)
		}
		return errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
	}))
}

func getPeakResidentMiB(b *testing.B) float64 {
	status, err := os.ReadFile("/proc/self/status")
	require.NoError(b, err)
	kibibytes, err := strconv.ParseFloat(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]), 64)
	require.NoError(b, err)
	return kibibytes / 1024
}

// BenchmarkLargeStore takes the number of keys from -benchtime, such as 47000000x, and needs 250
// bytes of disk for each. It changes random keys, crashes, restarts with an empty page cache, reads
// the change feed as a catching-up peer would, and then reads random keys.
func BenchmarkLargeStore(b *testing.B) {
	if b.N < outageChangeCount {
		return
	}
	var hasCrashed atomic.Bool
	options := Options{Directory: b.TempDir(), PartitionCount: loadPartitionCount, InjectFault: func(FileOperation) error {
		if hasCrashed.Load() {
			return syscall.EIO
		}
		return nil
	}}
	d := newLoadDriver(nil, b.N, 16)
	require.NoError(b, BulkLoad(options, BulkSource{Count: b.N, GetKey: d.getKey, GetObject: func(_ int, key string) BulkObject {
		d.clock++
		return BulkObject{Partition: getLoadPartition(key), State: d.newState(d.clock), Data: d.data}
	}}))
	debug.FreeOSMemory()
	require.NoError(b, os.WriteFile("/proc/self/clear_refs", []byte("5"), 0), "reset the peak resident size")

	s := openStore(b, options)
	d.target = s
	position := s.GetPosition()
	for change := range outageChangeCount {
		d.waitForInFlight(b, 2000)
		d.startOverwrite(change * 1_000_003 % b.N)
	}
	d.waitForInFlight(b, 0)
	hasCrashed.Store(true)
	require.ErrorIs(b, s.Close(), syscall.EIO)
	evictFromPageCache(b, options.Directory)

	counting, start := &readCountingFS{FS: vfs.Default}, time.Now()
	s = openStore(b, Options{Directory: options.Directory, FS: counting, PartitionCount: loadPartitionCount})
	b.ReportMetric(time.Since(start).Seconds(), "restart-s")
	b.ReportMetric(float64(s.GetRecovery().ReplayedRecordCount), "replayed-records")
	require.EqualValues(b, b.N, s.GetStats().KeyCount)
	d.target = s
	measureFeed(b, s, position)
	for _, phase := range []string{"first", "later"} {
		measureReads(b, d, counting, phase)
	}
	b.ReportMetric(getPeakResidentMiB(b), "peak-RSS-MiB")
	b.ReportMetric(float64(s.counters.indexBytes.Load())/float64(b.N), "index-B/key")
}

func measureFeed(b *testing.B, s *Store, position Position) {
	startCPU, _ := getResourceUsage(b)
	start, keyCount := time.Now(), 0
	for partition := range protocol.PartitionID(loadPartitionCount) {
		keys, _ := scanKeys(b, s, partition, FilterAll, position, 512)
		keyCount += len(keys)
	}
	endCPU, _ := getResourceUsage(b)
	require.Equal(b, outageChangeCount, keyCount)
	b.ReportMetric(time.Since(start).Seconds(), "feed-s")
	b.ReportMetric((endCPU - startCPU).Seconds(), "feed-CPU-s")
}

func measureReads(b *testing.B, d *loadDriver, counting *readCountingFS, phase string) {
	counting.readCount.Store(0)
	counting.diskReadCount.Store(0)
	for range scaleReadCount {
		d.read(rand.IntN(d.keyCount), true)
	}
	d.waitForInFlight(b, 0)
	b.ReportMetric(float64(counting.readCount.Load())/scaleReadCount, fmt.Sprint(phase, "-preads/read"))
	b.ReportMetric(float64(counting.diskReadCount.Load())/scaleReadCount, fmt.Sprint(phase, "-disk-reads/read"))
}
