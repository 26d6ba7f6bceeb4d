package proxy

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"ecstore/internal/base/admission"
	"ecstore/internal/object"
)

const initialFetchLimit = 4

var errSaturatedFetches = fmt.Errorf("%w: fetched fragments queue for longer than the deadline", object.ErrOverloaded)

// fetchLimiter bounds the reads without cached bytes by the number that completes in a target time. A saturated link would otherwise
// carry nothing but replies to reads that have timed out. It applies only after such a timeout, so it limits no load that succeeds.
type fetchLimiter struct {
	running  *admission.Semaphore
	deadline time.Duration
	// lastUse is nil until the first call of markActive.
	lastUse atomic.Pointer[time.Time]

	// mutex also serializes the changes of the capacity.
	mutex sync.Mutex
	// baseDuration is that of the last read that started alone, or a lower one since.
	baseDuration time.Duration
}

func newFetchLimiter(deadline time.Duration) *fetchLimiter {
	config := admission.Config{Policy: admission.Policy{Target: 2 * deadline}, Capacity: initialFetchLimit, Timeout: 2 * deadline}
	return &fetchLimiter{running: admission.NewSemaphore(config), deadline: deadline}
}

func (l *fetchLimiter) markActive() { l.lastUse.Store(new(time.Now())) }

func (l *fetchLimiter) isActive() bool {
	lastUse := l.lastUse.Load()
	return lastUse != nil && time.Since(*lastUse) < 2*l.deadline
}

// acquirePermit must be followed by a call of releasePermit, if it succeeds.
func (l *fetchLimiter) acquirePermit(key string) (releasePermit func(), _ error) {
	request := admission.Request{Tenant: object.GetTenant(key)}
	if l.running.Acquire(request) != nil {
		return nil, errSaturatedFetches
	}
	l.markActive()
	start, runningCount := time.Now(), l.running.GetUsed()
	return func() {
		l.adjustLimit(runningCount, time.Since(start))
		l.running.Release(request)
	}, nil
}

// adjustLimit follows a read that has taken duration, and was one of runningCount at its start.
func (l *fetchLimiter) adjustLimit(runningCount int64, duration time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if runningCount == 1 || duration < l.baseDuration {
		l.baseDuration = duration
	}
	// The target exceeds baseDuration and two round trips with a lag below 1 s, which no lower limit would shorten.
	target := min(max(l.deadline*2/5, l.baseDuration*3/2), l.deadline*9/10)
	limit, sustainableCount := l.running.GetCapacity(), runningCount*int64(target)/max(int64(duration), 1)
	if duration > target {
		l.running.SetCapacity(max(min(limit, sustainableCount), 1))
	} else if limit <= sustainableCount*5/4 && l.running.GetWaiterCount() > 0 { // One bucket can use only 7/8 of limit.
		l.running.SetCapacity(limit + 1)
	}
}
