package proxy

import (
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"ecstore/internal/object"
)

const (
	// maxActive bounds the memory of operations in progress.
	maxActive = 8192
	// sustainedActivePerProcessor is about 15 ms of work.
	sustainedActivePerProcessor = 128
	// burstDuration is how long the sustained limit may be exceeded, so that a pause of a disk or of
	// this process causes no refusal.
	burstDuration = time.Second
	// Even during a backlog, the sustained limit is admitted once per period. A backlog that
	// persists at so low a rate waits for lagging servers, and new operations may not need those.
	// A write costs about four reads.
	readRatePeriod, writeRatePeriod = 100 * time.Millisecond, 400 * time.Millisecond
	// Shedding lowers the limit to 1/sheddingDivisor, because a refusal waits in the same run queue as
	// the admitted operations. It ends sheddingDuration after its last refusal.
	sheddingDivisor  = 3
	sheddingDuration = 100 * time.Millisecond
	// burstCooldown is how long after shedding no burst is absorbed. Otherwise reads and writes would take
	// turns at building a backlog, since the clients of one send less while they wait for the other.
	burstCooldown = 5 * time.Second
)

// admission refuses operations at once while a backlog persists, which keeps the latency of the
// admitted ones low. Reads and writes have one each, so that writes that wait for slow disks cannot
// shut out reads. Writes are shed with reads, since they would otherwise take most of the processors.
type admission struct {
	sustainedLimit int64
	minRate        *rate.Limiter
	// getUptime returns a positive monotonic time.
	getUptime      func() time.Duration
	reportOverload func(time.Duration)
	// superior, if not nil, makes this admission shed whenever it does.
	superior *admission

	active atomic.Int64
	// backlogStart is when active exceeded sustainedLimit, or 0 once it has fallen to a quarter.
	backlogStart atomic.Int64
	sheddingEnd  atomic.Int64
}

func newAdmission(minRatePeriod time.Duration, reportOverload func(time.Duration)) *admission {
	started := time.Now()
	sustainedLimit := min(max(runtime.GOMAXPROCS(0), 8)*sustainedActivePerProcessor, maxActive)
	return newAdmissionWithLimit(sustainedLimit, minRatePeriod, func() time.Duration { return time.Since(started) + 1 }, reportOverload)
}

func newAdmissionWithLimit(sustainedLimit int, minRatePeriod time.Duration, getUptime func() time.Duration, reportOverload func(time.Duration)) *admission {
	minRate := rate.NewLimiter(rate.Every(minRatePeriod/time.Duration(sustainedLimit)), sustainedLimit/4)
	return &admission{sustainedLimit: int64(sustainedLimit), minRate: minRate, getUptime: getUptime, reportOverload: reportOverload}
}

// acquire must be followed by release if it succeeds.
func (a *admission) acquire() error {
	active := a.active.Add(1)
	if a.isLightlyLoaded(active) {
		return nil
	}
	now := a.getUptime()
	if active > a.sustainedLimit {
		a.backlogStart.CompareAndSwap(0, int64(now))
	}
	if a.shouldShed(active, now) && !a.minRate.AllowN(time.Unix(0, int64(now)), 1) {
		a.extendShedding(now)
	} else if active <= maxActive {
		return nil
	}
	a.release()
	return object.ErrOverloaded
}

// shedEarly refuses an operation that acquire would shed, before any work was spent on it.
func (a *admission) shedEarly() bool {
	active := a.active.Load() + 1
	if a.isLightlyLoaded(active) {
		return false
	}
	now := a.getUptime()
	isShed := a.shouldShed(active, now) && a.minRate.TokensAt(time.Unix(0, int64(now))) < 1
	if isShed {
		a.extendShedding(now)
	}
	return isShed
}

func (a *admission) isLightlyLoaded(active int64) bool {
	return active <= a.sustainedLimit/sheddingDivisor && (a.superior == nil || a.superior.isLightlyLoaded(a.superior.active.Load()+1))
}

// extendShedding writes at most once per millisecond, because every request reads the same cache line.
func (a *admission) extendShedding(now time.Duration) {
	if end := now + sheddingDuration; end-time.Duration(a.sheddingEnd.Load()) >= time.Millisecond {
		a.sheddingEnd.Store(int64(end))
		a.reportOverload(sheddingDuration)
	}
}

func (a *admission) shouldShed(active int64, now time.Duration) bool {
	if a.superior != nil && a.superior.shouldShed(a.superior.active.Load()+1, now) {
		return true
	}
	start, sheddingEnd := time.Duration(a.backlogStart.Load()), time.Duration(a.sheddingEnd.Load())
	isLasting := start != 0 && now-start > burstDuration
	isCoolingDown := sheddingEnd != 0 && now-sheddingEnd < burstCooldown
	return now < sheddingEnd && active > a.sustainedLimit/sheddingDivisor || active > a.sustainedLimit && (isLasting || isCoolingDown)
}

func (a *admission) release() {
	if a.active.Add(-1) <= a.sustainedLimit/4 && a.backlogStart.Load() != 0 {
		a.backlogStart.Store(0)
	}
}
