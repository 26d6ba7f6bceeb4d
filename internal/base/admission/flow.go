package admission

import (
	"math"
	"sync/atomic"
	"time"

	"ecstore/internal/base/prefetch"
)

const (
	// WriteCost is the cost of a small write, in units of one small read.
	WriteCost   = 2
	stripeCount = 8
	// The time constants of a flow's current rates, of its usual rate, and of the decay of that while the flow is held back.
	rateWindow, usualWindow, usualDecayWindow = 100 * time.Millisecond, 2 * time.Second, time.Minute
	// viewerWindow keeps a stall from hiding the viewers.
	viewerWindow = 500 * time.Millisecond
)

// flowState is one flow of a Limiter.
type flowState struct {
	limiter *Limiter
	// request is what each operation acquires while isLimited is set.
	request   Request
	isLimited atomic.Bool
	// sampleThreshold is the probability that an operation's latency is sampled, in units of 2^-32.
	sampleThreshold atomic.Uint32
	// pacer is nil unless the flow is bulk work or listings. The counters of such a flow count costs instead of operations.
	pacer        *pacer
	deferredCost atomic.Int64
	// Concurrent operations seldom write the same stripe.
	stripes [stripeCount]flowCounters
	_       [prefetch.LineBytes]byte

	// Only the controller uses the other fields. change is the difference between totals and its previous value.
	totals, change flowTotals
	// Rates are costs per second, except for operationRate and viewerRate, which count arrivals and the reads of viewers. arrivalRate includes refusals.
	// peakRate is the highest recent arrivalRate. That falls to servedRate once all connections of the clients wait.
	arrivalRate, peakRate, servedRate, usualRate, operationRate, viewerRate float64
	// lastExcessTime is when limited reads last needed their limit.
	lastExcessTime time.Time
}

type flowCounters struct {
	_                                           [prefetch.LineBytes]byte
	arrived, served, refused, viewed, addedCost atomic.Int64
}

type flowTotals struct{ arrived, served, refused, viewed, addedCost int64 }

func (t flowTotals) getPending() int64 { return t.arrived - t.served - t.refused }

func newFlowState(limiter *Limiter, id flowID) *flowState {
	f := &flowState{limiter: limiter, request: Request{Tenant: id.tenant, Priority: id.priority, HasStarted: id.hasStarted, Cost: 1}}
	switch id.priority {
	case PriorityInteractive:
		f.sampleThreshold.Store(math.MaxUint32)
	case PriorityWrite, PriorityBackground:
		f.request.Cost = WriteCost
		f.isLimited.Store(true)
	case PriorityBulk, PriorityListing:
		f.pacer = newPacer()
	}
	return f
}

func (f *flowState) isRead() bool { return f.request.Priority == PriorityInteractive }

func (f *flowState) isUnlimitedRead() bool { return f.isRead() && !f.isLimited.Load() }

func (f *flowState) sumCounters() (totals flowTotals) {
	for index := range f.stripes {
		stripe := &f.stripes[index]
		// An operation that has ended is then also counted as arrived.
		totals.served += stripe.served.Load()
		totals.refused += stripe.refused.Load()
		totals.arrived += stripe.arrived.Load()
		totals.viewed += stripe.viewed.Load()
		totals.addedCost += stripe.addedCost.Load()
	}
	return totals
}

// updateRates reads the counters, elapsed after its previous call. What a flow gets while it is held back is not usual.
func (f *flowState) updateRates(elapsed time.Duration, isHeldBack bool) {
	last, totals := f.totals, f.sumCounters()
	f.totals, f.change = totals, flowTotals{
		totals.arrived - last.arrived, totals.served - last.served, totals.refused - last.refused, totals.viewed - last.viewed, totals.addedCost - last.addedCost,
	}
	servedRate := float64(f.change.served*f.request.Cost+f.change.addedCost) / elapsed.Seconds()
	moveAverage(&f.arrivalRate, float64(f.change.arrived*f.request.Cost+f.change.addedCost)/elapsed.Seconds(), elapsed, rateWindow)
	updatePeak(&f.peakRate, f.arrivalRate, elapsed, usualWindow)
	moveAverage(&f.servedRate, servedRate, elapsed, rateWindow)
	moveAverage(&f.operationRate, float64(f.change.arrived)/elapsed.Seconds(), elapsed, viewerWindow)
	moveAverage(&f.viewerRate, float64(f.change.viewed)/elapsed.Seconds(), elapsed, viewerWindow)
	if isHeldBack {
		moveAverage(&f.usualRate, 0, elapsed, usualDecayWindow)
	} else {
		moveAverage(&f.usualRate, servedRate, elapsed, usualWindow)
	}
}

func (f *flowState) isIdle() bool {
	return f.totals.getPending() == 0 && f.arrivalRate+f.usualRate < 1 && !(f.isRead() && f.isLimited.Load())
}

// moveAverage adds value, which has lasted for elapsed, to a moving average with the time constant window.
func moveAverage(average *float64, value float64, elapsed, window time.Duration) {
	*average += (value - *average) * min(elapsed.Seconds()/window.Seconds(), 1)
}

// updatePeak lets peak follow value up at once, and down with the time constant window.
func updatePeak(peak *float64, value float64, elapsed, window time.Duration) {
	moveAverage(peak, value, elapsed, window)
	*peak = max(*peak, value)
}
