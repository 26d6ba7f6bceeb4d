package store

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// A paced compaction rests for pacedRest after each pacedWork. At full speed it takes a processor from
// the requests for a second, and several at once saturate a machine (journal/cold-keys.md).
const pacedWork, pacedRest = time.Millisecond, 3 * time.Millisecond

// compactionScheduler runs one compaction at a time. Unlike the default one, it has no ticker.
type compactionScheduler struct {
	fenced    context.Context
	db        pebble.DBForCompaction
	isRunning atomic.Bool
	// isPostponed and isPaced are the latest result of assessUrgency, which TrySchedule cannot call under the lock of Pebble.
	assessUrgency func() (shouldPostpone, shouldPace bool)
	isPostponed   atomic.Bool
	isPaced       atomic.Bool
	// workStart belongs to the goroutine of the running compaction.
	workStart time.Time

	// mutex is held while reschedule starts a compaction.
	mutex          sync.Mutex
	isUnregistered bool
}

func (c *compactionScheduler) Register(_ int, db pebble.DBForCompaction) { c.db = db }

func (c *compactionScheduler) Unregister() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isUnregistered = true
	c.isPaced.Store(false)
}

func (c *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	return c.fenced.Err() == nil && !c.isPostponed.Load() && c.isRunning.CompareAndSwap(false, true), c
}

func (c *compactionScheduler) Done() { c.reschedule(true) }

// reschedule starts the compaction that TrySchedule has refused in the meantime, if it is due.
func (c *compactionScheduler) reschedule(hasCompactionEnded bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isUnregistered {
		shouldPostpone, shouldPace := c.assessUrgency()
		c.isPostponed.Store(shouldPostpone)
		c.isPaced.Store(shouldPace)
	}
	if hasCompactionEnded {
		c.isRunning.Store(false)
	}
	for !c.isUnregistered {
		if isWaiting, _ := c.db.GetWaitingCompaction(); !isWaiting {
			return
		}
		if isGranted, _ := c.TrySchedule(); !isGranted || c.db.Schedule(c) {
			return
		}
		c.isRunning.Store(false)
	}
}

// CumulativeStats is called after every 128 keys, and may block.
func (c *compactionScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {
	if c.isPaced.Load() && time.Since(c.workStart) >= pacedWork {
		time.Sleep(pacedRest)
		c.workStart = time.Now()
	}
}

func (*compactionScheduler) UpdateGetAllowedWithoutPermission()        {}
func (*compactionScheduler) Started()                                  {}
func (*compactionScheduler) MeasureCPU(pebble.CompactionGoroutineKind) {}
