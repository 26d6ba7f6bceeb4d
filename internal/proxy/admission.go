package proxy

import (
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"ecstore/internal/base/admission"
	"ecstore/internal/object"
)

// Costs and capacities are in units of one read.
const (
	writeCost   = 2
	listingCost = 32
	// An upload costs one unit per bytesPerCost, up to maxUploadCost.
	bytesPerCost, maxUploadCost = 64 << 10, 64
)

const (
	// A refusal costs a sixth of an answer, so clients that retry at once could occupy every processor. Refusals
	// are therefore paced, beyond minRefusalRate and, unless a flood is isolated, refusalsPerAdmission times
	// the throughput.
	refusalsPerAdmission = 2
	minRefusalRate       = 4000
	maxRefusalDelay      = time.Second
	refusalBurst         = 256
)

// operationConfig absorbs a pause of a second, and refuses nothing while fewer than MinLength operations wait.
var operationConfig = admission.Config{
	Policy:   admission.Policy{Target: 5 * time.Millisecond, Interval: 750 * time.Millisecond, MinLength: 640, KeptLength: 640},
	Capacity: maxCapacity, Timeout: 5 * time.Second,
	Shares: [...]float64{admission.PriorityWrite: 0.75, admission.PriorityBackground: 0.5},
}

// operationLimiter admits the operations of a proxy. It lowers their number while the cluster is congested.
// That moves the backlog from run queues and sockets into its own queue, which is fair and can shed.
type operationLimiter struct {
	*admission.Semaphore
	getReplyLatency   func() time.Duration
	reportOverload    func(time.Duration)
	refusalRate       *rate.Limiter
	uploads, listings *pacer

	pendingRefusalCount atomic.Int64
	// countedTenants has a tenant of each element of completionCounts.
	countedTenants [rateCounterCount]atomic.Uint64
	// isAdjusting is set while runAdjustments runs, which resets the fields below for each loadSample.
	isAdjusting, hasRefused atomic.Bool
	completionCounts        [rateCounterCount]atomic.Int64
	tileReadCount           atomic.Int64
}

func newOperationLimiter(getReplyLatency func() time.Duration, reportOverload func(time.Duration)) *operationLimiter {
	return &operationLimiter{
		Semaphore: admission.NewSemaphore(operationConfig), getReplyLatency: getReplyLatency, reportOverload: reportOverload,
		refusalRate: rate.NewLimiter(minRefusalRate, refusalBurst),
		uploads:     newPacer(minUploadRate, uploadQuantum), listings: newPacer(minListingRate, listingQuantum),
	}
}

// acquire must be followed by release if it succeeds.
func (l *operationLimiter) acquire(request admission.Request) error {
	if l.Acquire(request) != nil {
		return l.refuseOperation()
	}
	l.startAdjustments()
	return nil
}

func (l *operationLimiter) release(request admission.Request) {
	l.Release(request)
	if index := request.Tenant % rateCounterCount; l.completionCounts[index].Add(1) == 1 {
		l.countedTenants[index].Store(uint64(request.Tenant))
	}
}

// waitForTurn admits work that has its own limit, and that may wait for its client.
func (l *operationLimiter) waitForTurn(key string, priority admission.Priority, cost int64) error {
	request := admission.Request{Tenant: object.GetTenant(key), Priority: priority, Cost: cost}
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
	return object.ErrOverloaded
}

func (l *operationLimiter) paceRefusal() {
	reservation := l.refusalRate.Reserve()
	delay := reservation.Delay()
	if delay > maxRefusalDelay {
		reservation.Cancel()
	}
	l.pendingRefusalCount.Add(1)
	time.Sleep(min(delay, maxRefusalDelay))
	l.pendingRefusalCount.Add(-1)
}

func (l *operationLimiter) countTileRead() { l.tileReadCount.Add(1) }

func (l *operationLimiter) startAdjustments() {
	if !l.isAdjusting.Load() && !l.isAdjusting.Swap(true) {
		go l.runAdjustments()
	}
}

// runAdjustments returns once the proxy is idle and every limit is lifted.
func (l *operationLimiter) runAdjustments() {
	const idleDuration = 2 * isolationDuration
	defer l.isAdjusting.Store(false)
	var isolation isolationController
	operations := capacityController{capacity: maxCapacity}
	for idleTime := time.Duration(0); idleTime < idleDuration; idleTime += adjustmentInterval {
		sample := l.measureLoad()
		l.uploads.adjustRate(&sample)
		l.listings.adjustRate(&sample)
		l.SetCapacity(operations.adjustCapacity(&sample))
		limit := isolation.adjustLimit(&sample, operations.recentThroughput)
		l.LimitTenant(isolation.tenant, limit)
		refusalRate := float64(minRefusalRate)
		if limit == 0 {
			if refusalRate += refusalsPerAdmission * operations.recentThroughput; sample.hasRefused {
				l.reportOverload(2 * adjustmentInterval)
			}
		}
		l.refusalRate.SetLimit(rate.Limit(refusalRate))
		if operations.capacity < maxCapacity || l.uploads.isLimited() || l.listings.isLimited() || sample.hasRefused || sample.throughput > 0 {
			idleTime = 0
		}
	}
}

func (l *operationLimiter) measureLoad() loadSample {
	start := time.Now()
	time.Sleep(adjustmentInterval)
	sample := loadSample{
		duration: time.Since(start), replyLatency: l.getReplyLatency(), used: l.GetUsed(), backlog: l.GetWaiterCount() + l.pendingRefusalCount.Load(),
		hasRefused: l.hasRefused.Swap(false),
	}
	sample.tileReadRate = sample.takeRate(&l.tileReadCount)
	for index := range sample.rates {
		sample.rates[index] = sample.takeRate(&l.completionCounts[index])
		sample.throughput += sample.rates[index]
	}
	sample.busiestTenant = admission.Tenant(l.countedTenants[slices.Index(sample.rates[:], slices.Max(sample.rates[:]))].Load())
	return sample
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

// PaceRefusal returns when a client may be told of object.ErrOverloaded.
func (p *Proxy) PaceRefusal() { p.operations.paceRefusal() }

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
