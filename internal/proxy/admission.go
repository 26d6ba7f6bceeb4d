package proxy

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"ecstore/internal/base/admission"
	"ecstore/internal/object"
)

// Costs and capacities are in units of one read.
const (
	writeCost   = 4
	listingCost = 32
	// An upload costs one unit per bytesPerCost, up to maxUploadCost.
	bytesPerCost, maxUploadCost = 64 << 10, 64

	// maxCapacity bounds the memory of operations in progress. minCapacity still fills the batches.
	minCapacity, maxCapacity = 128, 16384
	// congestionThreshold is the least cost in progress to which slow replies are attributed.
	congestionThreshold = 512
)

const (
	adjustmentInterval = 50 * time.Millisecond
	// The cluster is congested once the reply latency has exceeded twice its base by targetQueueingDelay
	// throughout congestionDuration.
	targetQueueingDelay = 3 * time.Millisecond
	congestionDuration  = 500 * time.Millisecond

	// A refusal costs a sixth of an answer, so clients that retry at once could occupy every processor. Refusals
	// are therefore paced, beyond refusalsPerAdmission times the admitted rate plus minRefusalRate.
	refusalsPerAdmission = 2
	minRefusalRate       = 5000
	maxRefusalDelay      = time.Second
)

// operationConfig absorbs a pause of a second, and refuses nothing while fewer than MinLength operations wait.
var operationConfig = admission.Config{
	Policy:   admission.Policy{Target: 5 * time.Millisecond, Interval: 500 * time.Millisecond, MinLength: 768},
	Capacity: maxCapacity, Timeout: 5 * time.Second,
	Shares: [...]float64{admission.PriorityWrite: 0.75, admission.PriorityBackground: 0.5},
}

// operationLimiter admits the operations of a proxy. It lowers their number while the cluster is congested.
// That moves the backlog from run queues and sockets into its own queue, which is fair and can shed.
type operationLimiter struct {
	*admission.Semaphore
	getReplyLatency func() time.Duration
	reportOverload  func(time.Duration)
	refusalRate     *rate.Limiter

	// isAdjusting is set while runAdjustments runs, which resets the two fields below.
	isAdjusting, hasRefused atomic.Bool
	completionCount         atomic.Int64
}

func newOperationLimiter(getReplyLatency func() time.Duration, reportOverload func(time.Duration)) *operationLimiter {
	return &operationLimiter{
		Semaphore: admission.NewSemaphore(operationConfig), getReplyLatency: getReplyLatency, reportOverload: reportOverload,
		refusalRate: rate.NewLimiter(minRefusalRate, minCapacity),
	}
}

// acquire must be followed by release if it succeeds.
func (l *operationLimiter) acquire(request admission.Request) error {
	if l.Acquire(request) != nil {
		return l.refuseOperation()
	}
	if l.GetUsed() > congestionThreshold && !l.isAdjusting.Load() && !l.isAdjusting.Swap(true) {
		go l.runAdjustments()
	}
	return nil
}

func (l *operationLimiter) release(request admission.Request) {
	if l.Release(request); l.isAdjusting.Load() {
		l.completionCount.Add(1)
	}
}

// waitForTurn admits work that has its own limit, and that may wait for its client.
func (l *operationLimiter) waitForTurn(key string, cost int64) error {
	request := admission.Request{Tenant: object.GetTenant(key), Priority: admission.PriorityBulk, Cost: cost}
	err := l.acquire(request)
	if err == nil {
		l.release(request)
	}
	return err
}

func (l *operationLimiter) refuseOperation() error {
	if !l.hasRefused.Load() {
		l.hasRefused.Store(true)
	}
	reservation := l.refusalRate.Reserve()
	delay := reservation.Delay()
	if delay > maxRefusalDelay {
		reservation.Cancel()
	}
	time.Sleep(min(delay, maxRefusalDelay))
	return object.ErrOverloaded
}

// runAdjustments returns once the load is light.
func (l *operationLimiter) runAdjustments() {
	defer l.isAdjusting.Store(false)
	controller := capacityController{capacity: maxCapacity}
	for controller.capacity < maxCapacity || l.GetUsed() > congestionThreshold/2 {
		start := time.Now()
		time.Sleep(adjustmentInterval)
		sample := loadSample{
			replyLatency: l.getReplyLatency(), used: l.GetUsed(),
			throughput: float64(l.completionCount.Swap(0)) / time.Since(start).Seconds(),
		}
		if l.hasRefused.Swap(false) {
			l.reportOverload(2 * adjustmentInterval)
		}
		l.refusalRate.SetLimit(rate.Limit(minRefusalRate + refusalsPerAdmission*sample.throughput))
		l.SetCapacity(controller.adjustCapacity(sample))
	}
}

// loadSample describes one adjustmentInterval.
type loadSample struct {
	replyLatency time.Duration
	used         int64
	throughput   float64
}

// capacityController seeks the capacity at which the cluster is busy and its queues are short.
type capacityController struct {
	capacity int64
	// baseLatency is the part of the reply latency that a lower capacity has failed to remove.
	baseLatency time.Duration
	// delayedDuration and meanThroughput cover the consecutive slow samples that precede a reduction from maxCapacity.
	delayedDuration time.Duration
	meanThroughput  float64
	// recentThroughput is smoothed over a few samples.
	recentThroughput float64
}

func (c *capacityController) adjustCapacity(sample loadSample) int64 {
	c.baseLatency = min(c.baseLatency, sample.replyLatency)
	c.recentThroughput += (sample.throughput - c.recentThroughput) / 4
	isDelayed := sample.replyLatency > 2*c.baseLatency+targetQueueingDelay
	switch {
	case !isDelayed:
		c.capacity, c.delayedDuration = min(c.capacity+c.capacity/8, maxCapacity), 0
	case c.capacity == maxCapacity && c.delayedDuration < congestionDuration:
		c.delayedDuration += adjustmentInterval
		c.meanThroughput += (sample.throughput - c.meanThroughput) / float64(c.delayedDuration/adjustmentInterval)
	case c.recentThroughput < max(c.meanThroughput/2, 1):
		// Throughput fell with the capacity, so the latency is that of disks, distance or lag, not of a queue.
		c.baseLatency, c.capacity, c.delayedDuration = sample.replyLatency, maxCapacity, 0
	default:
		c.capacity = max(min(c.capacity, 2*sample.used)*3/4, minCapacity)
	}
	return c.capacity
}

// ShedEarly returns object.ErrOverloaded if a read, or a write, in the named bucket would now be shed.
func (p *Proxy) ShedEarly(bucketName string, isWrite bool) error {
	if p.operations.GetWaiterCount() == 0 {
		return nil
	}
	request := admission.Request{Tenant: object.GetTenant(bucketName)}
	if isWrite {
		request.Priority = admission.PriorityWrite
	}
	if p.operations.ShouldShed(request) {
		return p.operations.refuseOperation()
	}
	return nil
}

// admitWrite must be followed by a release of its result, if it succeeds.
func (p *Proxy) admitWrite(key string) (admission.Request, error) {
	request := admission.Request{Tenant: object.GetTenant(key), Priority: p.chooseWritePriority(key), Cost: writeCost}
	return request, p.operations.acquire(request)
}

// chooseWritePriority gives the writes that will wait for lagging servers a share of their own.
func (p *Proxy) chooseWritePriority(key string) admission.Priority {
	if p.cluster.IsLagging(key) {
		return admission.PriorityBackground
	}
	return admission.PriorityWrite
}
