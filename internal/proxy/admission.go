package proxy

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"ecstore/internal/base/admission"
	"ecstore/internal/object"
)

const (
	// A refusal costs a sixth of an answer, so clients that retry at once could occupy every processor. Refusals
	// are therefore paced, beyond minRefusalRate and refusalsPerAdmission times the throughput. A reserve of refusalReserve times the
	// peak throughput lets a burst be refused at once, since whatever waits for its refusal, or in its client, prolongs the burst.
	refusalsPerAdmission = 2
	minRefusalRate       = 2000
	maxRefusalDelay      = time.Second
	minRefusalReserve    = 32
	refusalReserve       = 32 * time.Second
)

// operationPolicy absorbs a pause of a second. Its Memory spans the time that the backlog of one overload spends at other proxies.
var operationPolicy = admission.Policy{Target: 10 * time.Millisecond, Interval: 750 * time.Millisecond, Memory: 4 * time.Second, MinLength: 512}

// operationLimiter admits the operations of a proxy. It lowers their number while the cluster is congested.
// That moves the backlog from run queues and sockets into its own queues, which are fair and can shed.
// Before its queue, an operation passes the limit of its flow.
type operationLimiter struct {
	// Writes have a semaphore of their own, so that no read waits for a permit that a write holds. reads also admits
	// the start of listings and large uploads.
	reads, writes   *admission.Semaphore
	flows           admission.Isolator
	getReplyLatency func() time.Duration
	reportOverload  func(time.Duration)
	refusalRate     *rate.Limiter
	// isAdjusting is set while runAdjustments runs, which resets hasRefused for each loadSample.
	isAdjusting, hasRefused atomic.Bool
}

// operationPermit is what an operation holds while it runs.
type operationPermit struct {
	request admission.Request
	ticket  admission.Ticket
}

func newOperationLimiter(getReplyLatency func() time.Duration, reportOverload func(time.Duration)) *operationLimiter {
	config := admission.Config{
		Policy: operationPolicy, Capacity: maxCapacity, Timeout: 5 * time.Second,
		Shares: [...]float64{admission.PriorityWrite: 0.75, admission.PriorityBackground: 0.5},
	}
	return &operationLimiter{
		getReplyLatency: getReplyLatency, reportOverload: reportOverload, refusalRate: rate.NewLimiter(minRefusalRate, minRefusalReserve),
		reads: admission.NewSemaphore(config), writes: admission.NewSemaphore(config),
	}
}

// isWritePriority reports whether priority is a result of Proxy.chooseWritePriority.
func isWritePriority(priority admission.Priority) bool {
	return priority == admission.PriorityWrite || priority == admission.PriorityBackground
}

func (l *operationLimiter) chooseSemaphore(priority admission.Priority) *admission.Semaphore {
	if isWritePriority(priority) {
		return l.writes
	}
	return l.reads
}

func (l *operationLimiter) getUsed() int64 { return l.reads.GetUsed() + l.writes.GetUsed() }

func (l *operationLimiter) getWaiterCount() int64 {
	return l.reads.GetWaiterCount() + l.writes.GetWaiterCount()
}

// acquire admits a read or a small change. It must be followed by release if it succeeds.
func (l *operationLimiter) acquire(request admission.Request) (operationPermit, error) {
	ticket, err := l.enterInteractiveFlow(request.Tenant, request.Cost)
	if err == nil {
		if err = l.acquireCapacity(request); err != nil {
			ticket.Cancel()
		}
	}
	return operationPermit{request, ticket}, err
}

func (l *operationLimiter) release(permit operationPermit) {
	l.releaseCapacity(permit.request)
	permit.ticket.Finish()
}

// acquireCapacity must be followed by releaseCapacity if it succeeds.
func (l *operationLimiter) acquireCapacity(request admission.Request) error {
	l.startAdjustments()
	if l.chooseSemaphore(request.Priority).Acquire(request) != nil {
		return l.refuseOperation()
	}
	return nil
}

func (l *operationLimiter) releaseCapacity(request admission.Request) {
	l.chooseSemaphore(request.Priority).Release(request)
}

// shedEarly returns object.ErrOverloaded if acquireCapacity would now refuse request without a wait.
func (l *operationLimiter) shedEarly(request admission.Request) error {
	if !l.chooseSemaphore(request.Priority).ShouldShed(request) {
		return nil
	}
	return l.refuseOperation()
}

// waitForAdmission admits work that has its own limit, and that may wait for its client.
func (l *operationLimiter) waitForAdmission(key string, priority admission.Priority, cost int64) error {
	request := admission.Request{Tenant: object.GetTenant(key), Priority: priority, Cost: cost}
	err := l.acquireCapacity(request)
	if err == nil {
		l.releaseCapacity(request)
	}
	return err
}

func (l *operationLimiter) refuseOperation() error {
	if !l.hasRefused.Load() {
		l.hasRefused.Store(true)
	}
	return object.ErrOverloaded
}

func (l *operationLimiter) paceRefusal() {
	now := time.Now()
	reservation := l.refusalRate.ReserveN(now, 1)
	delay := reservation.DelayFrom(now)
	if delay > maxRefusalDelay {
		reservation.CancelAt(now)
		// With equal delays, requests that arrived together would keep returning together.
		delay = maxRefusalDelay + rand.N(maxRefusalDelay)
	}
	time.Sleep(delay)
}

func (l *operationLimiter) startAdjustments() {
	if !l.isAdjusting.Load() && !l.isAdjusting.Swap(true) {
		go l.runAdjustments()
	}
}

// runAdjustments returns once the proxy is idle and every limit is lifted.
func (l *operationLimiter) runAdjustments() {
	const idleDuration = 4 * time.Second
	defer l.isAdjusting.Store(false)
	controller := limitController{capacity: maxCapacity}
	for idleTime := time.Duration(0); idleTime < idleDuration; idleTime += adjustmentInterval {
		sample := l.adjustFlowsForOneSample()
		controller.adjustLimits(&sample)
		// Writes that started under a higher capacity still delay every read. The capacity for reads falls only once
		// those writes have ended, because reads would otherwise be shed for a backlog that they did not cause.
		if l.writes.GetUsed() <= controller.capacity || controller.capacity > l.reads.GetCapacity() {
			l.reads.SetCapacity(controller.capacity)
		}
		l.writes.SetCapacity(controller.capacity)
		l.adjustRefusalRate(&controller)
		if sample.hasRefused {
			l.reportOverload(2 * adjustmentInterval)
		}
		if controller.capacity < maxCapacity || sample.hasBacklog() || sample.throughput > 0 {
			idleTime = 0
		}
	}
}

// adjustFlowsForOneSample runs the quicker control loop of the flows for one adjustmentInterval.
func (l *operationLimiter) adjustFlowsForOneSample() loadSample {
	start, elapsed, finishedCount := time.Now(), time.Duration(0), int64(0)
	for elapsed < adjustmentInterval {
		time.Sleep(admission.AdjustmentInterval)
		duration := time.Since(start) - elapsed
		elapsed, finishedCount = elapsed+duration, finishedCount+l.flows.AdjustLimits(duration, l.getReplyLatency())
	}
	return loadSample{
		replyLatency: l.getReplyLatency(), used: l.getUsed(), waiterCount: l.getWaiterCount(),
		hasRefused: l.hasRefused.Swap(false), throughput: float64(finishedCount) / elapsed.Seconds(),
	}
}

func (l *operationLimiter) adjustRefusalRate(controller *limitController) {
	l.refusalRate.SetLimit(rate.Limit(minRefusalRate + refusalsPerAdmission*controller.throughput))
	l.refusalRate.SetBurst(minRefusalReserve + int(controller.peakThroughput*refusalReserve.Seconds()))
}

// ShedEarly returns object.ErrOverloaded if a read, or a write, in the named bucket would now be shed.
func (p *Proxy) ShedEarly(bucketName string, isWrite bool) error {
	if p.operations.getWaiterCount() == 0 {
		return nil
	}
	request := admission.Request{Tenant: object.GetTenant(bucketName)}
	if isWrite {
		request.Priority = admission.PriorityWrite
	}
	return p.operations.shedEarly(request)
}

// PaceRefusal returns when a client may be told of object.ErrOverloaded.
func (p *Proxy) PaceRefusal() { p.operations.paceRefusal() }

// admitWrite must be followed by a release of its result, if it succeeds.
func (p *Proxy) admitWrite(key string) (operationPermit, error) {
	return p.operations.acquire(p.buildWriteRequest(key))
}

func (p *Proxy) buildWriteRequest(key string) admission.Request {
	return admission.Request{Tenant: object.GetTenant(key), Priority: p.chooseWritePriority(key), Cost: writeCost}
}

// chooseWritePriority gives the writes that will wait for lagging servers a share of their own.
func (p *Proxy) chooseWritePriority(key string) admission.Priority {
	if p.cluster.IsLagging(key) {
		return admission.PriorityBackground
	}
	return admission.PriorityWrite
}
