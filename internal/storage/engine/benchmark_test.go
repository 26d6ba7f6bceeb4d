//go:build unix

package engine

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/heap"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

// The peak load of one server among 14, per millisecond.
const (
	overwritesPerTick = 12
	tagUpdatesPerTick = 20

	loadPartitionCount = 256
)

var atlasKeyCount = flag.Int("atlas-keys", 3_000_000, "number of keys of BenchmarkPeakLoad/atlas")

// loadDriver offers the load open-loop. Completions submit the next step of a write themselves.
type loadDriver struct {
	target   *Store
	keyCount int
	// versions has the number of the latest version of each key, after fill. BulkLoad gives a key its index plus 1.
	versions []uint32
	view     ViewBuffer
	data     []byte
	holders  [protocol.SlotCount]protocol.Holder
	clock    uint64
	inFlight atomic.Int64
	failure  atomic.Pointer[error]
	// latency is recorded only for lands, whose completions all run on the committer.
	latency *hdrhistogram.Histogram
	buffer  []byte
}

type loadWrite struct {
	driver   *loadDriver
	keyIndex int
	started  time.Time
	state    protocol.State
	isLanded bool
}

func newLoadDriver(target *Store, keyCount, fragmentBytes int) *loadDriver {
	d := &loadDriver{
		target: target, keyCount: keyCount, latency: hdrhistogram.New(1, 60e6, 2),
		data: generateBytes(protocol.VersionID{}, 0, int64(fragmentBytes)),
	}
	for slot := range d.holders {
		d.holders[slot] = protocol.Holder{Slot: protocol.Slot(slot), Boot: protocol.BootID(rand.Uint64())}
	}
	return d
}

// getKey keeps no key in memory, so that the heap is that of the store.
func (d *loadDriver) getKey(index int) string {
	key := strconv.AppendInt(append(make([]byte, 0, 32), "tiles/satellite/17/"...), 100_000_000+int64(index), 10)
	return string(append(key, ".jpg"...))
}

func (d *loadDriver) submit(keyIndex int, mutation *protocol.Mutation, upload *protocol.Upload, completion Completion) {
	key := d.getKey(keyIndex)
	d.noteError(d.target.Submit(key, getLoadPartition(key), mutation, upload, completion))
}

func getLoadPartition(key string) protocol.PartitionID {
	return protocol.PartitionID(object.GetPartitionIndex(key, loadPartitionCount))
}

func (d *loadDriver) noteError(err error) {
	if err != nil {
		failure := err
		d.failure.Store(&failure)
	}
}

func (d *loadDriver) newState(number uint64) protocol.State {
	return protocol.State{
		ID:     newStateID(number),
		Marker: &protocol.Marker{Size: 23_000, Checksum: rand.Uint64(), Seed: rand.Uint64(), Attributes: "0123456789abcdef", Holders: d.holders},
		Values: [protocol.RegisterCount]string{"content-type:image/jpeg", "layer=satellite"},
	}
}

func (d *loadDriver) startOverwrite(keyIndex int) {
	d.clock++
	d.inFlight.Add(1)
	write := &loadWrite{driver: d, keyIndex: keyIndex, started: time.Now(), state: d.newState(d.clock)}
	if d.versions != nil {
		d.versions[keyIndex] = uint32(d.clock)
	}
	d.submit(keyIndex, newLand(d.clock, 0), &protocol.Upload{Data: d.data}, write)
}

func (d *loadDriver) startTagUpdate(keyIndex int) {
	d.clock++
	d.inFlight.Add(1)
	write := &loadWrite{driver: d, keyIndex: keyIndex, isLanded: true}
	version := uint64(keyIndex + 1)
	if d.versions != nil {
		version = uint64(d.versions[keyIndex])
	}
	write.state.ID, write.state.Values[protocol.RegisterTags] = newStateID(version), "layer=terrain"
	write.state.ID.Metadata[protocol.RegisterTags] = protocol.NewMetadataTimestamp(d.clock, 1)
	d.submit(keyIndex, &protocol.Mutation{Kind: protocol.MutationCommit, State: write.state}, nil, write)
}

func (w *loadWrite) Complete(_ *protocol.KeyState, err error) Flusher {
	d := w.driver
	d.noteError(err)
	if !w.isLanded {
		w.isLanded = true
		d.noteError(d.latency.RecordValue(time.Since(w.started).Microseconds()))
		d.submit(w.keyIndex, &protocol.Mutation{Kind: protocol.MutationCommit, State: w.state}, nil, w)
		return nil
	}
	d.submit(w.keyIndex, &protocol.Mutation{Kind: protocol.MutationConfirm, Confirmed: w.state.ID, Complete: true}, nil, nil)
	d.inFlight.Add(-1)
	return nil
}

// read looks a key up, and with shouldFetch also reads and checks its fragment.
func (d *loadDriver) read(keyIndex int, shouldFetch bool) {
	var fragment protocol.Fragment
	key := d.getKey(keyIndex)
	err := d.target.ViewState(new(d.target.ResolveKey(key)), &d.view, ViewMayBlock)
	if err == nil {
		fragment = d.view.State.Fragments[0]
	}
	if err == nil && shouldFetch {
		if d.buffer, err = d.target.TryReadFragment(d.buffer[:0], key, &fragment); err != nil {
			d.buffer, err = d.target.ReadFragment(d.buffer, key, &fragment)
		}
		if err == nil && string(d.buffer) != string(d.data[:fragment.Size]) {
			err = errors.New("the fragment has the wrong bytes")
		}
	}
	d.noteError(err)
}

func (d *loadDriver) waitForInFlight(b *testing.B, limit int64) {
	for d.inFlight.Load() > limit && d.failure.Load() == nil {
		time.Sleep(time.Millisecond)
	}
	if failure := d.failure.Load(); failure != nil {
		b.Fatal(*failure)
	}
}

func (d *loadDriver) fill(b *testing.B) {
	d.versions = make([]uint32, d.keyCount)
	for index := range d.keyCount {
		d.waitForInFlight(b, 4000)
		d.startOverwrite(index * 7919 % d.keyCount)
	}
	d.waitForInFlight(b, 0)
	d.latency.Reset()
}

func getResourceUsage(b *testing.B) (cpu time.Duration, writtenBytes int64) {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), usage.Oublock * 512
}

// loadShape is the load of one server among 14 at 112,000 client operations per second.
type loadShape struct {
	keyCount, fragmentBytes int
	// The skews are Zipf exponents below 1.
	readSkew, writeSkew, tagSkew float64
	// The counts are per millisecond.
	fragmentReadCount, stateReadCount, digestCount int
}

// runPeakLoad offers one millisecond of load per iteration.
func runPeakLoad(b *testing.B, shape loadShape) {
	const clientOperationsPerTick = 112
	heap.Configure(416 << 20)
	target := openStore(b, Options{Directory: b.TempDir(), PartitionCount: loadPartitionCount})
	d := newLoadDriver(target, shape.keyCount, shape.fragmentBytes)
	fillCPU, _ := getResourceUsage(b)
	d.fill(b)
	random := rand.New(rand.NewPCG(1, 1))
	drawKey := func(skew float64) int {
		return int(math.Pow(random.Float64()*(math.Pow(float64(shape.keyCount), 1-skew)-1)+1, 1/(1-skew))) - 1
	}
	// runRequests prefetches for a batch, as the reader of a connection does.
	runRequests := func(count int, skew float64, isChange bool, run func(keyIndex int)) {
		var indexes [64]int
		var hints [len(indexes)]PrefetchHint
		for index := range count {
			indexes[index] = drawKey(skew)
			key := d.getKey(indexes[index])
			hints[index] = PrefetchHint{Key: target.ResolveKey(key), NeedsState: isChange}
		}
		target.Prefetch(hints[:count])
		for _, keyIndex := range indexes[:count] {
			run(keyIndex)
		}
	}
	startCPU, startWritten := getResourceUsage(b)
	start, startStats, peakDiskBytes := time.Now(), target.GetStats(), int64(0)
	for tick := 0; b.Loop(); tick++ {
		time.Sleep(time.Until(start.Add(time.Duration(tick) * time.Millisecond)))
		d.waitForInFlight(b, 10_000)
		runRequests(overwritesPerTick, shape.writeSkew, true, d.startOverwrite)
		runRequests(tagUpdatesPerTick, shape.tagSkew, true, d.startTagUpdate)
		runRequests(shape.fragmentReadCount, shape.readSkew, false, func(index int) { d.read(index, true) })
		runRequests(shape.stateReadCount, shape.readSkew, false, func(index int) { d.read(index, false) })
		runRequests(shape.digestCount, shape.readSkew, false, func(index int) { target.TryGetDigest(new(target.ResolveKey(d.getKey(index)))) })
		if tick%1000 == 999 {
			peakDiskBytes = max(peakDiskBytes, target.GetStats().DiskBytes)
		}
	}
	d.waitForInFlight(b, 0)
	endCPU, endWritten := getResourceUsage(b)
	seconds := time.Since(start).Seconds()
	b.ReportMetric((endCPU-startCPU).Seconds()/seconds, "cores")
	b.ReportMetric(float64((endCPU-startCPU).Microseconds())*protocol.SlotCount/clientOperationsPerTick/float64(b.N), "cluster-CPU-us/operation")
	b.ReportMetric(float64((startCPU-fillCPU).Microseconds())*protocol.SlotCount/float64(shape.keyCount), "cluster-CPU-us/loaded-key")
	b.ReportMetric(float64(target.GetStats().CompactedBytes-startStats.CompactedBytes)/1e6/seconds, "compacted-MB/s")
	b.ReportMetric(float64(target.GetStats().CommitCount-startStats.CommitCount)/seconds, "syncs/s")
	b.ReportMetric(float64(endWritten-startWritten)/1e6/seconds, "written-MB/s")
	b.ReportMetric(float64(target.GetStats().CommitBytes-startStats.CommitBytes)/1e6/seconds, "log-MB/s")
	b.ReportMetric(float64(peakDiskBytes)/1e6, "peak-disk-MB")
	b.ReportMetric(float64(d.latency.ValueAtQuantile(50)), "land-p50-us")
	b.ReportMetric(float64(d.latency.ValueAtQuantile(99)), "land-p99-us")
}

// BenchmarkPeakLoad needs a fixed duration, such as -benchtime 30000x for 30 seconds.
func BenchmarkPeakLoad(b *testing.B) {
	for name, shape := range map[string]loadShape{
		"tiles":         {20_000, 2300, 0.99, 0, 0.6, 12, 33, 0},
		"atlas":         {*atlasKeyCount, 300, 0.9, 0.5, 0.6, 20, 29, 0},
		"atlas-digests": {*atlasKeyCount, 480, 0.9, 0.5, 0.6, 2, 2, 32},
	} {
		b.Run(name, func(b *testing.B) { runPeakLoad(b, shape) })
	}
}

// BenchmarkLargePieces lands pieces of 1 MiB, 16 at a time. Compare it with BenchmarkRawDisk.
func BenchmarkLargePieces(b *testing.B) {
	s := openStore(b, Options{Directory: b.TempDir()})
	upload := protocol.Upload{Data: generateBytes(protocol.VersionID{}, 0, 1<<20)}
	b.SetBytes(int64(len(upload.Data)))
	results := make(Waiter, 16)
	for range cap(results) {
		results <- nil
	}
	for piece := 0; b.Loop(); piece++ {
		upload.Offset, upload.More = int64(piece%64)<<20, piece%64 != 63
		require.NoError(b, errors.Join(<-results, s.Submit(fmt.Sprint("key", piece/64), 0, newLand(1, 0), &upload, results)))
	}
}

// BenchmarkRawDisk appends 16 MiB per fsync.
func BenchmarkRawDisk(b *testing.B) {
	file, err := os.Create(b.TempDir() + "/file")
	require.NoError(b, err)
	defer file.Close()
	data := generateBytes(protocol.VersionID{}, 0, 1<<20)
	b.SetBytes(int64(len(data)))
	for piece := 0; b.Loop(); piece++ {
		_, err = file.Write(data)
		if err == nil && piece%16 == 15 {
			err = file.Sync()
		}
		require.NoError(b, err)
	}
}
