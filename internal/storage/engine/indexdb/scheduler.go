package indexdb

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// compactionScheduler runs one compaction at a time. Unlike the default one, it has no ticker.
type compactionScheduler struct {
	fenced    context.Context
	db        pebble.DBForCompaction
	isRunning atomic.Bool
	// isPostponed is the latest result of shouldPostpone, which TrySchedule cannot call under the lock of Pebble.
	shouldPostpone func() bool
	isPostponed    atomic.Bool

	// mutex is held while reschedule starts a compaction.
	mutex          sync.Mutex
	isUnregistered bool
}

func (c *compactionScheduler) Register(_ int, db pebble.DBForCompaction) { c.db = db }

func (c *compactionScheduler) Unregister() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isUnregistered = true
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
		c.isPostponed.Store(c.shouldPostpone())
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

func (*compactionScheduler) UpdateGetAllowedWithoutPermission()                {}
func (*compactionScheduler) Started()                                          {}
func (*compactionScheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*compactionScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
