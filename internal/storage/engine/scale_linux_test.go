package engine

import (
	"cmp"
	"errors"
	"flag"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ecstore/internal/base/heap"
	"ecstore/internal/protocol"
)

// outageChangeCount is one minute of the peak overwrites and tag updates of one server among 600.
const outageChangeCount = 45_000

var largeStoreDirectory = flag.String("large-store", "", "directory in which BenchmarkLargeStore keeps its store for later runs")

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

// BenchmarkLargeStore takes the number of keys from -benchtime, such as 47000000x, and needs 350
// bytes of disk for each. It changes random keys, crashes, restarts with an empty page cache, reads
// the change feed as a catching-up peer would, and then serves the load of one server among 600.
func BenchmarkLargeStore(b *testing.B) {
	if b.N < outageChangeCount {
		return
	}
	var hasCrashed atomic.Bool
	options := Options{Directory: cmp.Or(*largeStoreDirectory, b.TempDir()), PartitionCount: loadPartitionCount, InjectFault: func(FileOperation) error {
		if hasCrashed.Load() {
			return syscall.EIO
		}
		return nil
	}}
	d := newLoadDriver(nil, b.N, 16)
	if _, err := os.Stat(filepath.Join(options.Directory, formatFileName)); err != nil {
		require.NoError(b, BulkLoad(options, BulkSource{Count: b.N, GetKey: d.getKey, GetObject: func(_ int, key string) BulkObject {
			d.clock++
			return BulkObject{Partition: getLoadPartition(key), State: d.newState(d.clock), Data: d.data}
		}}))
	}
	d.clock = uint64(time.Now().UnixNano())
	heap.Configure(448 << 20)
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

	start := time.Now()
	s = openStore(b, Options{Directory: options.Directory, PartitionCount: loadPartitionCount})
	b.ReportMetric(time.Since(start).Seconds(), "restart-s")
	b.ReportMetric(float64(s.GetRecovery().ReplayedRecordCount), "replayed-records")
	require.EqualValues(b, b.N, s.GetStats().KeyCount)
	d.target = s
	measureFeed(b, s, position)
	measureShare(b, d)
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

// measureShare offers the messages of one server among 600 at the peak, for uniformly random keys.
func measureShare(b *testing.B, d *loadDriver) {
	const seconds = 30
	var reads sync.WaitGroup
	var mutex sync.Mutex
	s, latency := d.target, hdrhistogram.New(1, 600e6, 2)
	startRead := func(keyIndex int, shouldFetch bool) {
		started := time.Now()
		reads.Go(func() {
			reader := loadDriver{target: s, data: d.data}
			if reader.read(keyIndex, shouldFetch); reader.failure.Load() != nil {
				d.failure.Store(reader.failure.Load())
			}
			mutex.Lock()
			defer mutex.Unlock()
			d.noteError(latency.RecordValue(time.Since(started).Microseconds()))
		})
	}
	const fetchRate = 133
	streams := []struct {
		rate float64
		run  func(keyIndex int)
	}{
		{280, d.startOverwrite}, {467, d.startTagUpdate},
		{fetchRate, func(index int) { startRead(index, true) }}, {33, func(index int) { startRead(index, false) }},
		{667, func(index int) { s.TryGetDigest(d.getKey(index)) }},
	}
	d.latency.Reset()
	start, startStats := time.Now(), s.GetStats()
	for tick := range seconds * 1000 {
		time.Sleep(time.Until(start.Add(time.Duration(tick) * time.Millisecond)))
		for _, stream := range streams {
			if rand.Float64() < stream.rate/1000 {
				stream.run(rand.IntN(d.keyCount))
			}
		}
	}
	reads.Wait()
	d.waitForInFlight(b, 0)
	stats := s.GetStats()
	b.ReportMetric(float64(stats.CacheMissCount-startStats.CacheMissCount)/seconds+fetchRate, "reads/s")
	b.ReportMetric(float64(stats.CommitCount-startStats.CommitCount)/seconds, "syncs/s")
	b.ReportMetric(float64(latency.ValueAtQuantile(50)), "read-p50-us")
	b.ReportMetric(float64(latency.ValueAtQuantile(99)), "read-p99-us")
	b.ReportMetric(float64(d.latency.ValueAtQuantile(99)), "land-p99-us")
}
