package engine

import (
	"math"
	"sync/atomic"
	"time"

	"ecstore/internal/base/cpuload"
)

const (
	// The commit interval is halfLoadInterval while the processors are half busy, and grows as their idle time shrinks. A
	// store below fullLoadRate changes per second waits proportionally less, because its syncs are a small part of that load.
	halfLoadInterval = 600 * time.Microsecond
	fullLoadRate     = 10_000
	rateWindow       = 100 * time.Millisecond
	// Options.SharedCommitInterval applies in full from a utilization of 1/(1+sharedLoadFactor).
	sharedLoadFactor = 3

	// It is also slowSyncFactor times what a small group takes beyond fastSyncDuration, which leaves the
	// operations of a slow, shared or saturated disk to reads.
	fastSyncDuration = 1500 * time.Microsecond
	slowSyncFactor   = 4
	// syncSampleCount syncs make up the mean, so that a single stall changes little.
	syncSampleCount = 32
	// maxSyncSample still counts most of the stall with which a rate-limited disk ends each burst.
	maxSyncSample = 50 * time.Millisecond
	// slowSyncWindow is long, because pacing itself makes the syncs fast again.
	slowSyncWindow = 10 * time.Second

	// While small reads take more than fastReadDuration on average, they queue for the disk. The interval is
	// then slowReadFactor times the excess, up to slowReadLimit times its other maximum.
	fastReadDuration = time.Millisecond
	slowReadFactor   = 32
	slowReadLimit    = 4
	readSampleCount  = 256
	slowReadWindow   = time.Minute
	// From minCongestedInterval on, the disk counts as congested.
	minCongestedInterval = 2 * time.Millisecond

	// maxSampleBytes excludes the reads and groups that are slow because of their size.
	maxSampleBytes = 64 << 10
)

// commitPacer spaces group commits under load, because an fsync costs more CPU than 50 records, and
// at least two disk operations.
type commitPacer struct {
	minInterval, maxInterval time.Duration
	// rate is an exponential moving average of the changes per second.
	rate      float64
	lastStart time.Duration
	lastCount int
	// meanSync is an exponential moving average. diskInterval follows it up at once, and down slowly.
	meanSync, diskInterval time.Duration
	// meanRead and readInterval are the same for reads. Any goroutine may update meanRead.
	meanRead     atomic.Int64
	readInterval time.Duration
	// lastMeanRead is meanRead at the previous group. Without a read since then, readInterval only decays.
	lastMeanRead int64
	// isCongested makes the reads for changes queue in the store, so that those for clients overtake them.
	isCongested atomic.Bool
}

// observeRead takes the time of a read that may have waited for the disk. A race loses one sample.
//
// The read has also waited for a processor, which takes about as long as the commit interval at that utilization. Counted as the time of
// the disk, that would slow the commits for a minute after each overload.
func (p *commitPacer) observeRead(duration time.Duration, byteCount int, utilization float64) {
	duration = max(duration-cpuload.ScaleInterval(utilization, halfLoadInterval, p.maxInterval), 0)
	if mean := p.meanRead.Load(); byteCount <= maxSampleBytes {
		p.meanRead.Store(mean + (int64(min(duration, maxSyncSample))-mean)/readSampleCount)
	}
}

func (p *commitPacer) observe(start time.Duration, changeCount int) {
	decay := math.Exp(-float64(start-p.lastStart) / float64(rateWindow))
	p.rate = p.rate*decay + float64(changeCount)/rateWindow.Seconds()
	p.diskInterval = time.Duration(float64(p.diskInterval) * math.Exp(-float64(start-p.lastStart)/float64(slowSyncWindow)))
	p.readInterval = time.Duration(float64(p.readInterval) * math.Exp(-float64(start-p.lastStart)/float64(slowReadWindow)))
	if mean := p.meanRead.Load(); mean != p.lastMeanRead {
		p.lastMeanRead = mean
		p.readInterval = min(slowReadLimit*p.maxInterval, max(p.readInterval, slowReadFactor*(time.Duration(mean)-fastReadDuration)))
	}
	p.isCongested.Store(p.readInterval >= minCongestedInterval)
	p.lastStart, p.lastCount = start, changeCount
}

// observeSync takes the time of writing and syncing one group.
func (p *commitPacer) observeSync(duration time.Duration, byteCount int) {
	if byteCount <= maxSampleBytes {
		p.meanSync += (min(duration, maxSyncSample) - p.meanSync) / syncSampleCount
		p.diskInterval = min(p.maxInterval, max(p.diskInterval, slowSyncFactor*(p.meanSync-fastSyncDuration)))
	}
}

// getNextStart returns the earliest start of the next group, at a result of cpuload.GetUtilization. A single sequential writer never waits.
func (p *commitPacer) getNextStart(utilization float64) time.Duration {
	if p.lastCount <= 1 {
		return p.lastStart
	}
	loadInterval := time.Duration(float64(cpuload.ScaleInterval(utilization, halfLoadInterval, p.maxInterval)) * min(p.rate/fullLoadRate, 1))
	sharedInterval := cpuload.ScaleInterval(utilization, sharedLoadFactor*p.minInterval, min(p.minInterval, p.maxInterval))
	return p.lastStart + max(loadInterval, sharedInterval, p.diskInterval, p.readInterval)
}
