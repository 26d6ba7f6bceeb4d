package admission

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A tenant gets more only while it holds at most tenantFactor times what is free. One tenant can thus hold
	// 7/8 of the capacity or of a priority's share, and two 14/15. One that holds little finds room even if the
	// others never release.
	tenantFactor = 7
	// Tenants are counted in a count-min sketch with two rows. One pair in a million collides in both, and has one share.
	tenantCounterCount = 1024
	// maxSweepInterval bounds how late a waiter learns of its deadline.
	maxSweepInterval = 50 * time.Millisecond
)

// Config configures a Semaphore. Policy and Timeout are not needed for TryAcquire.
type Config struct {
	Policy
	// Capacity bounds the total cost of the holders. A request that costs more runs alone.
	Capacity int64
	// Timeout, if not 0, bounds the wait of a request without a deadline.
	Timeout time.Duration
	// Shares has the fraction of the capacity at which a priority gets no more. 0 means no bound.
	Shares [PriorityCount]float64
}

// Semaphore is a weighted semaphore whose waiters are in a Queue. While nothing waits, it takes no lock.
type Semaphore struct {
	config                Config
	capacity, waiterCount atomic.Int64
	total                 usage
	// byPriority counts only the priorities that have a share.
	byPriority [PriorityCount]usage

	mutex            sync.Mutex
	waiters          *Queue[chan error]
	isSweepScheduled bool
}

// usage is the cost that the holders have of one capacity or share.
type usage struct {
	used     atomic.Int64
	byTenant [2][tenantCounterCount]atomic.Int64
}

func (u *usage) getCounters(tenant Tenant) (first, second *atomic.Int64) {
	return &u.byTenant[0][tenant%tenantCounterCount], &u.byTenant[1][tenant/tenantCounterCount%tenantCounterCount]
}

func (u *usage) getTenantCost(tenant Tenant) int64 {
	first, second := u.getCounters(tenant)
	return min(first.Load(), second.Load())
}

func (u *usage) addTenantCost(tenant Tenant, cost int64) {
	first, second := u.getCounters(tenant)
	first.Add(cost)
	second.Add(cost)
}

func (u *usage) hasCapacity(tenant Tenant, limit int64) bool {
	return u.getTenantCost(tenant) < tenantFactor*(limit-u.used.Load())
}

// NewSemaphore returns a Semaphore of which nothing is held.
func NewSemaphore(config Config) *Semaphore {
	s := &Semaphore{config: config, waiters: NewQueue(config.Policy, func(result chan error, reason error) { result <- reason })}
	s.capacity.Store(config.Capacity)
	return s
}

// Acquire waits for the cost of request, or returns ErrExpired, ErrShed or ErrFull.
func (s *Semaphore) Acquire(request Request) error {
	if !request.Deadline.IsZero() && request.isExpired(time.Now()) {
		return ErrExpired
	}
	if s.TryAcquire(request) {
		return nil
	}
	result := make(chan error, 1)
	s.mutex.Lock()
	now := time.Now()
	if request.Deadline.IsZero() && s.config.Timeout > 0 {
		request.Deadline = now.Add(s.config.Timeout)
	}
	err := s.waiters.Push(request, result, now)
	s.dispatchAndUnlock(now)
	if err != nil {
		return err
	}
	return <-result
}

// TryAcquire takes the cost of request if that needs no wait and passes no waiter.
func (s *Semaphore) TryAcquire(request Request) bool {
	return s.waiterCount.Load() == 0 && s.isWithinShares(&request) && s.takeCapacity(&request)
}

// Release returns the cost of request, to the tenant and the priority that acquired it.
func (s *Semaphore) Release(request Request) {
	s.addToShares(&request, -request.getCost())
	s.total.used.Add(-request.getCost())
	s.dispatchIfWaiting()
}

// ShouldShed reports whether Acquire would return ErrShed at once. If so, the caller must refuse request.
func (s *Semaphore) ShouldShed(request Request) bool {
	if s.waiterCount.Load() == 0 {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.waiters.ShouldShed(request, time.Now())
}

// admitBeyondCapacity admits up to count waiters with priority, whatever the capacity is.
func (s *Semaphore) admitBeyondCapacity(priority Priority, count int) {
	s.mutex.Lock()
	now := time.Now()
	defer s.dispatchAndUnlock(now)
	for range count {
		if f := s.waiters.selectFlow(now, func(request *Request) bool { return request.Priority == priority }); f != nil {
			request := &f.entries[0].request
			s.total.used.Add(request.getCost())
			s.addToShares(request, request.getCost())
			s.waiters.serveFlow(f) <- nil
		}
	}
}

// postponeShedding keeps all flows from being shed before startTime.
func (s *Semaphore) postponeShedding(startTime time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if startTime.After(s.waiters.sheddingStart) {
		s.waiters.sheddingStart = startTime
	}
}

// SetCapacity replaces Config.Capacity. Holders keep what they have.
func (s *Semaphore) SetCapacity(capacity int64) {
	s.capacity.Store(capacity)
	s.dispatchIfWaiting()
}

// GetCapacity returns the current capacity.
func (s *Semaphore) GetCapacity() int64 { return s.capacity.Load() }

// GetUsed returns the total cost of the holders.
func (s *Semaphore) GetUsed() int64 { return s.total.used.Load() }

// GetWaiterCount returns the number of waiting requests.
func (s *Semaphore) GetWaiterCount() int64 { return s.waiterCount.Load() }

// isWithinShares ignores the cost of request, since cheap requests would otherwise starve the others.
func (s *Semaphore) isWithinShares(request *Request) bool {
	capacity := s.capacity.Load()
	if share := s.config.Shares[request.Priority]; share > 0 && !s.byPriority[request.Priority].hasCapacity(request.Tenant, int64(share*float64(capacity))) {
		return false
	}
	return s.total.hasCapacity(request.Tenant, capacity)
}

func (s *Semaphore) takeCapacity(request *Request) bool {
	for cost := request.getCost(); ; {
		used := s.total.used.Load()
		if used > 0 && used+cost > s.capacity.Load() {
			return false
		}
		if s.total.used.CompareAndSwap(used, used+cost) {
			s.addToShares(request, cost)
			return true
		}
	}
}

func (s *Semaphore) addToShares(request *Request, cost int64) {
	s.total.addTenantCost(request.Tenant, cost)
	if s.config.Shares[request.Priority] > 0 {
		s.byPriority[request.Priority].used.Add(cost)
		s.byPriority[request.Priority].addTenantCost(request.Tenant, cost)
	}
}

func (s *Semaphore) dispatchIfWaiting() {
	if s.waiterCount.Load() > 0 {
		s.mutex.Lock()
		s.dispatchAndUnlock(time.Now())
	}
}

// dispatchAndUnlock admits waiters until the next one does not fit.
func (s *Semaphore) dispatchAndUnlock(now time.Time) {
	defer s.mutex.Unlock()
	// A concurrent Release either sees this count, or has freed its capacity before the loop looks.
	s.waiterCount.Store(int64(s.waiters.GetLength()))
	for {
		f := s.waiters.selectFlow(now, s.isWithinShares)
		if f == nil || !s.takeCapacity(&f.entries[0].request) {
			break
		}
		s.waiters.serveFlow(f) <- nil
	}
	s.waiterCount.Store(int64(s.waiters.GetLength()))
	if s.waiters.GetLength() > 0 && !s.isSweepScheduled {
		s.isSweepScheduled = true
		time.AfterFunc(min(max(s.config.Target, time.Millisecond), maxSweepInterval), s.sweepWaiters)
	}
}

func (s *Semaphore) sweepWaiters() {
	s.mutex.Lock()
	now := time.Now()
	s.isSweepScheduled = false
	s.waiters.DropOverdue(now)
	s.dispatchAndUnlock(now)
}
