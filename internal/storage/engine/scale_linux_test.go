package engine

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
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
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"ecstore/internal/base/heap"
	"ecstore/internal/protocol"
)

// outageChangeCount is one minute of the peak overwrites and tag updates of one server among 600.
const outageChangeCount = 45_000

// shareFragmentBytes is what an overwrite of a tile lands on average, whole copies included.
const shareFragmentBytes = 3600

var (
	largeStoreDirectory = flag.String("large-store", "", "directory in which BenchmarkLargeStore keeps its store for later runs")
	agingChangeCount    = flag.Int("aging-changes", 0, "tag updates of random keys with which BenchmarkLargeStore begins")
	diskOperationRate   = flag.Float64("disk-operations", 0, "reads and writes per second, together, of the disk that BenchmarkLargeStore emulates")
	shareSeconds        = flag.Int("share-seconds", 60, "duration of the last load of BenchmarkLargeStore")
)

func evictFromPageCache(directory string) error {
	return filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		file, openErr := os.Open(path)
		err = errors.Join(err, openErr)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		return errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
	})
}

// getDeviceOperations returns the counters of the block device of directory. Writes include cache flushes.
func getDeviceOperations(b *testing.B, directory string) (readCount, writeCount float64) {
	var status unix.Stat_t
	require.NoError(b, unix.Stat(directory, &status))
	counters, err := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(status.Dev), unix.Minor(status.Dev)))
	require.NoError(b, err)
	_, err = fmt.Sscan(string(counters), &readCount, new(int64), new(int64), new(int64), &writeCount)
	require.NoError(b, err)
	return readCount, writeCount
}

// sharedLimit is a token bucket for the reads and writes of a device together, which control groups limit
// only apart. It charges what the device has done, and delays the store's blocking calls while it is in debt.
type sharedLimit struct {
	mutex sync.Mutex
	// getOperationCount is nil until the limit begins.
	getOperationCount func() float64
	chargedCount      float64
	limiter           *rate.Limiter
}

func (l *sharedLimit) begin(b *testing.B, directory string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.getOperationCount = func() float64 {
		readCount, writeCount := getDeviceOperations(b, directory)
		return readCount + writeCount
	}
	l.chargedCount, l.limiter = l.getOperationCount(), rate.NewLimiter(rate.Limit(*diskOperationRate), int(*diskOperationRate/10))
}

func (l *sharedLimit) delayOperation(operation errorfs.Op) error {
	l.mutex.Lock()
	var delay time.Duration
	if l.getOperationCount != nil && (operation.Kind == errorfs.OpFileReadAt || operation.Kind == errorfs.OpFileSyncData) {
		for count := l.getOperationCount(); l.chargedCount < count; l.chargedCount++ {
			l.limiter.Reserve()
		}
		delay = time.Duration(-l.limiter.Tokens() / *diskOperationRate * float64(time.Second))
	}
	l.mutex.Unlock()
	time.Sleep(delay)
	return nil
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
	heap.Configure(416 << 20)
	require.NoError(b, os.WriteFile("/proc/self/clear_refs", []byte("5"), 0), "reset the peak resident size")

	start := time.Now()
	s := openStore(b, options)
	b.ReportMetric(time.Since(start).Seconds(), "first-open-s")
	d.target = s
	for range *agingChangeCount {
		d.waitForInFlight(b, 4000)
		d.startTagUpdate(rand.IntN(b.N))
	}
	d.waitForInFlight(b, 0)
	d.data = generateBytes(protocol.VersionID{}, 0, shareFragmentBytes)
	position := s.GetPosition()
	for change := range outageChangeCount {
		d.waitForInFlight(b, 2000)
		d.startOverwrite(change * 1_000_003 % b.N)
	}
	d.waitForInFlight(b, 0)
	hasCrashed.Store(true)
	require.ErrorIs(b, s.Close(), syscall.EIO)
	require.NoError(b, evictFromPageCache(options.Directory))

	start = time.Now()
	var limit sharedLimit
	s = openStore(b, Options{Directory: options.Directory, PartitionCount: loadPartitionCount, FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(limit.delayOperation))})
	b.ReportMetric(time.Since(start).Seconds(), "restart-s")
	b.ReportMetric(float64(s.GetRecovery().ReplayedRecordCount), "replayed-records")
	require.EqualValues(b, b.N, s.GetStats().KeyCount)
	d.target = s
	measureFeed(b, s, position)
	if *diskOperationRate != 0 {
		limit.begin(b, options.Directory)
	}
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

// measureShare offers the messages of one server among 600 at the peak, for uniformly random keys. It
// empties the page cache every second, because the key tables leave it almost no memory.
func measureShare(b *testing.B, d *loadDriver) {
	const warmupSeconds = 15
	seconds := float64(*shareSeconds)
	var reads sync.WaitGroup
	var mutex sync.Mutex
	s, latency := d.target, hdrhistogram.New(1, 600e6, 2)
	startRead := func(keyIndex int, shouldFetch bool) {
		started := time.Now()
		reads.Go(func() {
			reader := loadDriver{target: s, data: d.data}
			reader.read(keyIndex, shouldFetch)
			if reader.failure.Load() != nil {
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
		{667, func(index int) { s.TryGetDigest(new(s.ResolveKey(d.getKey(index)))) }},
	}
	var startStats Stats
	var startReadCount, startWriteCount float64
	start := time.Now()
	for tick := range (warmupSeconds + *shareSeconds) * 1000 {
		if tick%1000 == 0 {
			reads.Go(func() { d.noteError(evictFromPageCache(s.options.Directory)) })
		}
		if tick == warmupSeconds*1000 {
			reads.Wait()
			d.waitForInFlight(b, 0)
			latency.Reset()
			d.latency.Reset()
			start, startStats = time.Now().Add(-warmupSeconds*time.Second), s.GetStats()
			startReadCount, startWriteCount = getDeviceOperations(b, s.options.Directory)
		}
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
	readCount, writeCount := getDeviceOperations(b, s.options.Directory)
	b.ReportMetric((readCount-startReadCount)/seconds, "reads/s")
	b.ReportMetric((writeCount-startWriteCount)/seconds, "writes/s")
	b.ReportMetric(float64(stats.CommitCount-startStats.CommitCount)/seconds, "syncs/s")
	b.ReportMetric(float64(stats.CompactedBytes-startStats.CompactedBytes)/1e6/seconds, "compacted-MB/s")
	b.ReportMetric(float64(latency.ValueAtQuantile(50)), "read-p50-us")
	b.ReportMetric(float64(latency.ValueAtQuantile(99)), "read-p99-us")
	b.ReportMetric(float64(d.latency.ValueAtQuantile(99)), "land-p99-us")
}
