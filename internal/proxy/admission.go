package proxy

import (
	"math/rand/v2"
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
	// are therefore paced, beyond minRefusalRate and refusalsPerAdmission times the throughput. While floods are
	// limited, only their throughput above that of the other buckets counts. Otherwise a reserve of refusalReserve times the
	// peak throughput lets a burst be refused at once, since whatever waits for its refusal, or in its client, prolongs the burst.
	refusalsPerAdmission = 2
	minRefusalRate       = 2000
	maxRefusalDelay      = time.Second
	minRefusalReserve    = 32
	refusalReserve       = 32 * time.Second
	// minFloodRefusalRate replaces minRefusalRate while floods delay the other buckets even at their lowest limit. A refused
	// client sends its next request to another proxy, which has no backlog and so does not limit it.
	minFloodRefusalRate = 250
)

// operationPolicy absorbs a pause of a second. Its Memory spans the time that the backlog of one overload spends at other proxies.
var operationPolicy = admission.Policy{Target: 10 * time.Millisecond, Interval: 750 * time.Millisecond, Memory: 4 * time.Second, MinLength: 512}

// operationLimiter admits the operations of a proxy. It lowers their number while the cluster is congested.
// That moves the backlog from run queues and sockets into its own queue, which is fair and can shed.
type operationLimiter struct {
	*admission.Semaphore
	getReplyLatency   func() time.Duration
	reportOverload    func(time.Duration)
	refusalRate       *rate.Limiter
	uploads, listings *pacer

	floods floodTable
	// isAdjusting is set while runAdjustments runs, which resets the fields below for each loadSample.
	isAdjusting, hasRefused                                                  atomic.Bool
	floodCompletionCount, otherCompletionCount, tileReadCount, tileByteCount atomic.Int64
}

func newOperationLimiter(getReplyLatency func() time.Duration, reportOverload func(time.Duration)) *operationLimiter {
	l := &operationLimiter{
		getReplyLatency: getReplyLatency, reportOverload: reportOverload,
		refusalRate: rate.NewLimiter(minRefusalRate, minRefusalReserve),
		uploads:     newPacer(minUploadRate, uploadQuantum), listings: newPacer(minListingRate, listingQuantum),
	}
	l.Semaphore = admission.NewSemaphore(admission.Config{
		Policy: operationPolicy, Capacity: maxCapacity, Timeout: 5 * time.Second, IsTenantLimited: l.floods.isFlooding,
		Shares: [...]float64{admission.PriorityWrite: 0.75, admission.PriorityBackground: 0.5},
	})
	return l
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
	if l.Release(request); l.floods.isFlooding(request.Tenant) {
		l.floodCompletionCount.Add(1)
	} else {
		l.otherCompletionCount.Add(1)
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

func (l *operationLimiter) paceRefusal(tenant admission.Tenant) {
	entry, now := l.floods.getEntry(tenant), time.Now()
	entry.newRefusalCount.Add(1)
	reservation := l.refusalRate.ReserveN(now, 1)
	delay := reservation.DelayFrom(now)
	if delay == 0 {
		return
	} else if delay > maxRefusalDelay {
		reservation.CancelAt(now)
		// With equal delays, requests that arrived together would keep returning together.
		delay = maxRefusalDelay + rand.N(maxRefusalDelay)
	}
	entry.pendingRefusalCount.Add(1)
	time.Sleep(delay)
	entry.pendingRefusalCount.Add(-1)
}

func (l *operationLimiter) countTileRead(byteCount int) {
	l.tileReadCount.Add(1)
	l.tileByteCount.Add(int64(byteCount))
}

func (l *operationLimiter) startAdjustments() {
	if !l.isAdjusting.Load() && !l.isAdjusting.Swap(true) {
		go l.runAdjustments()
	}
}

// runAdjustments returns once the proxy is idle and every limit is lifted.
func (l *operationLimiter) runAdjustments() {
	const idleDuration = 2 * floodMemory
	defer l.isAdjusting.Store(false)
	controller := limitController{capacity: maxCapacity}
	for idleTime := time.Duration(0); idleTime < idleDuration; idleTime += adjustmentInterval {
		sample := l.measureLoad()
		l.uploads.adjustRate(&sample, sample.tileByteRate/uploadCostFactor)
		l.listings.adjustRate(&sample, 0)
		controller.adjustLimits(&sample)
		l.SetCapacity(controller.capacity)
		l.SetTenantLimit(controller.floodLimit)
		if l.adjustRefusalRate(&controller); controller.floodLimit == 0 && sample.hasRefused {
			l.reportOverload(2 * adjustmentInterval)
		}
		if controller.capacity < maxCapacity || l.uploads.isLimited() || l.listings.isLimited() || sample.hasBacklog() || sample.otherRate > 0 {
			idleTime = 0
		}
	}
}

func (l *operationLimiter) adjustRefusalRate(controller *limitController) {
	throughput, reserve := max(controller.floodRate-controller.otherRate, 0), 0.0
	if controller.floodLimit == 0 {
		throughput = controller.floodRate + controller.otherRate
		reserve = controller.peakRate * refusalReserve.Seconds()
	}
	minRate := float64(minRefusalRate)
	if controller.isLowestLimitInsufficient() {
		minRate = minFloodRefusalRate
	}
	l.refusalRate.SetLimit(rate.Limit(minRate + refusalsPerAdmission*throughput))
	l.refusalRate.SetBurst(minRefusalReserve + int(reserve))
}

func (l *operationLimiter) measureLoad() loadSample {
	start := time.Now()
	time.Sleep(adjustmentInterval)
	sample := loadSample{
		duration: time.Since(start), replyLatency: l.getReplyLatency(), used: l.GetUsed(), waiterCount: l.GetWaiterCount(),
		hasRefused: l.hasRefused.Swap(false), hasFlood: l.floods.detectFloods(),
	}
	sample.floodRate, sample.otherRate = sample.takeRate(&l.floodCompletionCount), sample.takeRate(&l.otherCompletionCount)
	sample.tileReadRate, sample.tileByteRate = sample.takeRate(&l.tileReadCount), sample.takeRate(&l.tileByteCount)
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

// PaceRefusal returns when a client of the named bucket may be told of object.ErrOverloaded.
func (p *Proxy) PaceRefusal(bucketName string) {
	p.operations.paceRefusal(object.GetTenant(bucketName))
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
