package proxy

import (
	"io"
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

	// congestionThreshold is the cost in progress from which the capacity is adjusted.
	congestionThreshold = saturatedCapacity / 2
)

const (
	// A refusal costs a sixth of an answer, so clients that retry at once could occupy every processor. Refusals
	// are therefore paced, beyond minRefusalRate and, unless that delays another bucket, refusalsPerAdmission
	// times the admitted rate.
	refusalsPerAdmission = 2
	minRefusalRate       = 5000
	maxRefusalDelay      = time.Second
	refusalBurst         = 256

	uploadQuantum = 4 << 20
)

// operationConfig absorbs a pause of a second, and refuses nothing while fewer than MinLength operations wait.
var operationConfig = admission.Config{
	Policy:   admission.Policy{Target: 5 * time.Millisecond, Interval: 500 * time.Millisecond, MinLength: 640},
	Capacity: maxCapacity, Timeout: 5 * time.Second,
	Shares: [...]float64{admission.PriorityWrite: 0.75, admission.PriorityBackground: 0.5},
}

// operationLimiter admits the operations of a proxy. It lowers their number while the cluster is congested.
// That moves the backlog from run queues and sockets into its own queue, which is fair and can shed.
type operationLimiter struct {
	*admission.Semaphore
	getReplyLatency         func() time.Duration
	reportOverload          func(time.Duration)
	refusalRate, uploadRate *rate.Limiter

	uploadTurn    chan struct{}
	refusedTenant atomic.Uint64
	// isAdjusting is set while runAdjustments runs, which resets the fields below for each loadSample.
	isAdjusting, hasRefused                                             atomic.Bool
	completionCount, otherCompletionCount, tileReadCount, uploadedBytes atomic.Int64
}

func newOperationLimiter(getReplyLatency func() time.Duration, reportOverload func(time.Duration)) *operationLimiter {
	return &operationLimiter{
		Semaphore: admission.NewSemaphore(operationConfig), getReplyLatency: getReplyLatency, reportOverload: reportOverload,
		refusalRate: rate.NewLimiter(minRefusalRate, refusalBurst), uploadRate: rate.NewLimiter(rate.Inf, uploadQuantum),
		uploadTurn: make(chan struct{}, 1),
	}
}

// acquire must be followed by release if it succeeds.
func (l *operationLimiter) acquire(request admission.Request) error {
	if l.Acquire(request) != nil {
		return l.refuseOperation(request.Tenant)
	}
	if l.GetUsed() > congestionThreshold {
		l.startAdjustments()
	}
	return nil
}

func (l *operationLimiter) release(request admission.Request) {
	if l.Release(request); l.isAdjusting.Load() {
		l.completionCount.Add(1)
		if uint64(request.Tenant) != l.refusedTenant.Load() {
			l.otherCompletionCount.Add(1)
		}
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

func (l *operationLimiter) refuseOperation(tenant admission.Tenant) error {
	if !l.hasRefused.Load() {
		if l.refusedTenant.Swap(uint64(tenant)) != uint64(tenant) {
			l.otherCompletionCount.Store(0)
		}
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

func (l *operationLimiter) countTileRead() {
	if l.isAdjusting.Load() {
		l.tileReadCount.Add(1)
	}
}

// pacedBody reads the body of a bulk upload at the rate that the limiter permits. It waits once per uploadQuantum,
// because concurrent uploads that took turns at each read would all finish at the same moment.
type pacedBody struct {
	io.Reader
	limiter *operationLimiter
	// Of the unread bytes, permittedBytes have been waited for and pendingBytes have not.
	permittedBytes, pendingBytes int64
}

func (b *pacedBody) Read(data []byte) (int, error) {
	if b.permittedBytes <= 0 {
		quantum := min(b.pendingBytes, uploadQuantum)
		b.permittedBytes, b.pendingBytes = b.permittedBytes+quantum, b.pendingBytes-quantum
		b.limiter.waitForUpload(quantum)
	}
	count, err := b.Reader.Read(data)
	b.permittedBytes -= int64(count)
	return count, err
}

func (l *operationLimiter) waitForUpload(byteCount int64) {
	l.startAdjustments()
	// With one reservation at a time, a change of the rate takes effect at once.
	l.uploadTurn <- struct{}{}
	time.Sleep(l.uploadRate.ReserveN(time.Now(), int(byteCount)).Delay())
	<-l.uploadTurn
	l.uploadedBytes.Add(byteCount)
}

func (l *operationLimiter) startAdjustments() {
	if !l.isAdjusting.Load() && !l.isAdjusting.Swap(true) {
		go l.runAdjustments()
	}
}

// runAdjustments returns once the load has been light for idleDuration.
func (l *operationLimiter) runAdjustments() {
	const idleDuration = time.Second
	defer l.isAdjusting.Store(false)
	operations, uploads := capacityController{capacity: maxCapacity}, uploadController{rate: float64(rate.Inf), baseLatency: l.getReplyLatency()}
	for lastBusy := time.Now(); ; {
		sample := l.measureLoad()
		refusalRate := float64(minRefusalRate)
		if operations.remainingIsolation == 0 {
			if refusalRate += refusalsPerAdmission * sample.throughput; sample.hasRefused {
				l.reportOverload(2 * adjustmentInterval)
			}
		}
		l.refusalRate.SetLimit(rate.Limit(refusalRate))
		l.uploadRate.SetLimit(rate.Limit(uploads.adjustRate(&sample)))
		l.SetCapacity(operations.adjustCapacity(&sample))
		if operations.capacity < maxCapacity || sample.used > congestionThreshold || uploads.rate < float64(rate.Inf) || sample.uploadRate > 0 {
			lastBusy = time.Now()
		} else if time.Since(lastBusy) >= idleDuration {
			return
		}
	}
}

func (l *operationLimiter) measureLoad() loadSample {
	start := time.Now()
	time.Sleep(adjustmentInterval)
	seconds, used := time.Since(start).Seconds(), l.GetUsed()
	takeRate := func(count *atomic.Int64) float64 { return float64(count.Swap(0)) / seconds }
	return loadSample{
		replyLatency: l.getReplyLatency(), used: used, throughput: takeRate(&l.completionCount),
		hasRefused: l.hasRefused.Swap(false), usedByOthers: used - l.GetUsedBy(admission.Tenant(l.refusedTenant.Load())),
		otherThroughput: takeRate(&l.otherCompletionCount), tileReadRate: takeRate(&l.tileReadCount), uploadRate: takeRate(&l.uploadedBytes),
	}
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
		return p.operations.refuseOperation(request.Tenant)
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
