package admission

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

// limitedConfig absorbs a pause of a second. Its Memory spans the time that the backlog of one overload spends at other proxies.
var limitedConfig = Config{
	Policy:   Policy{Target: 10 * time.Millisecond, Interval: 750 * time.Millisecond, Memory: 4 * time.Second, MinLength: 512},
	Capacity: MaxCapacity, Timeout: 5 * time.Second, Shares: [...]float64{PriorityWrite: 0.75, PriorityBackground: 0.5},
}

// Limiter admits the operations of a proxy, so that reads keep their usual latency. A flow is the requests of one tenant at one
// priority. Reads normally start at once and are only counted. Writes are limited: they share a Semaphore, whose capacity follows
// the latency of reads. That moves their backlog from run queues and sockets into a queue that is fair and can shed.
// Bulk work has no bounded duration, so its rate is limited instead. journal/write-limit.md has the measurements.
type Limiter struct {
	// flows maps the key of a flowID to a *flowState.
	flows    sync.Map
	limited  *Semaphore
	sampler  latencySampler
	refusals *pacer
	// refusalReserve is the credit of refusals, as a time.Duration.
	refusalReserve atomic.Int64

	// mutex guards controller, which runs while it has flows.
	mutex      sync.Mutex
	controller controller
}

// NewLimiter returns a Limiter. It calls reportOverload while it sheds and protects no viewers, so that for the given
// duration throughput matters more than latency.
func NewLimiter(reportOverload func(time.Duration)) *Limiter {
	l := &Limiter{limited: NewSemaphore(limitedConfig), sampler: latencySampler{epoch: time.Now()}}
	l.controller = controller{limiter: l, reportOverload: reportOverload, capacity: MaxCapacity}
	l.refusals = newPacer()
	l.refusals.nextStart.Store(int64(-time.Second))
	return l
}

// Ticket stands for an operation that a Limiter has admitted.
type Ticket struct {
	flow     *flowState
	counters *flowCounters
	// startTime is 0 unless the latency of this read is sampled.
	startTime time.Duration
	isLimited bool
}

// Admit returns at once unless the flow of tenant and priority is limited. It then waits, or fails as Semaphore.Acquire
// does. If it succeeds, the caller must call Ticket.Finish.
func (l *Limiter) Admit(tenant Tenant, priority Priority) (Ticket, error) {
	f, random := l.getOrCreateFlow(flowID{tenant: tenant, priority: priority}), rand.Uint64()
	ticket := Ticket{flow: f, counters: &f.stripes[random%stripeCount], isLimited: f.isLimited.Load()}
	ticket.counters.arrived.Add(1)
	if ticket.isLimited {
		if err := l.limited.Acquire(f.request); err != nil {
			ticket.counters.refused.Add(1)
			return Ticket{}, err
		}
	}
	ticket.startTime = f.startSample(uint32(random >> 32))
	return ticket, nil
}

// startSample returns the startTime of a Ticket. random has a uniform distribution.
func (f *flowState) startSample(random uint32) time.Duration {
	if random < f.sampleThreshold.Load() {
		return f.limiter.sampler.getUptime()
	}
	return 0
}

// Finish ends the operation.
func (t Ticket) Finish() {
	t.counters.served.Add(1)
	if t.startTime != 0 {
		t.flow.limiter.sampler.addSample(t.startTime)
	}
	if t.isLimited {
		t.flow.limiter.limited.Release(t.flow.request)
	}
}

// AddCost charges the operation for its bytes, in units of one small read.
func (t Ticket) AddCost(cost int64) {
	if cost > 0 {
		t.counters.addedCost.Add(cost)
	}
}

// CountViewer marks the operation as a read whose latency is to be protected.
func (t Ticket) CountViewer() { t.counters.viewed.Add(1) }

// ShouldShed reports whether Admit would return ErrShed at once. If so, the caller must refuse the operation.
func (l *Limiter) ShouldShed(tenant Tenant, priority Priority) bool {
	if !l.limited.ShouldShed(Request{Tenant: tenant, Priority: priority}) {
		return false
	}
	f := l.getOrCreateFlow(flowID{tenant: tenant, priority: priority})
	if !f.isLimited.Load() {
		return false
	}
	counters := &f.stripes[rand.Uint32()%stripeCount]
	counters.arrived.Add(1)
	counters.refused.Add(1)
	return true
}

// Client is the sender of a request.
type Client interface{ IsCanceled() bool }

// Pace waits until the rate limit of its flow allows request, which has PriorityBulk or PriorityListing. It fails only if client, which
// may be nil, leaves meanwhile. Beside viewers, a flow begins at its guaranteed rate, unless request.HasStarted is set.
func (l *Limiter) Pace(request Request, client Client) error {
	f := l.getOrCreateFlow(request.getFlowID())
	cost, counters := request.getCost()+f.deferredCost.Swap(0), &f.stripes[0]
	counters.arrived.Add(cost)
	defer counters.served.Add(cost)
	return f.pacer.waitForAdmission(cost, client)
}

// DeferCost adds request.Cost, which was unknown to Pace, to the cost of the next request of its flow.
func (l *Limiter) DeferCost(request Request) {
	l.getOrCreateFlow(request.getFlowID()).deferredCost.Add(request.Cost)
}

// GetCapacity returns the limit on the cost of the limited operations that run.
func (l *Limiter) GetCapacity() int64 { return l.limited.GetCapacity() }

// GetWaiterCount returns the number of operations that wait in Admit.
func (l *Limiter) GetWaiterCount() int64 { return l.limited.GetWaiterCount() }

// CountPending returns the number of operations that wait in Admit or hold a Ticket.
func (l *Limiter) CountPending() (count int64) {
	for _, value := range l.flows.Range {
		if f := value.(*flowState); f.pacer == nil {
			count += f.sumCounters().getPending()
		}
	}
	return count
}

func (l *Limiter) getOrCreateFlow(id flowID) *flowState {
	key := id.getKey()
	if value, found := l.flows.Load(key); found {
		return value.(*flowState)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	f := newFlowState(l, id)
	value, found := l.flows.LoadOrStore(key, f)
	if !found {
		l.controller.addFlow(f)
	}
	return value.(*flowState)
}

// getKey returns an integer, which a sync.Map hashes faster than the struct.
func (id flowID) getKey() Tenant {
	if id.hasStarted {
		return id.tenant + Tenant(PriorityCount+id.priority)
	}
	return id.tenant + Tenant(id.priority)
}
