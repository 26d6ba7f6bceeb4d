package admission

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// usualRateWindow is the time constant of a flow's usual rate.
	usualRateWindow = 30 * time.Second
	// The base latency is a moving average over baseWindow, which rises at most e-fold per baseIncreaseWindow.
	baseWindow, baseIncreaseWindow = 800 * time.Millisecond, 1600 * time.Millisecond
	// AdjustmentInterval is the time between calls of AdjustLimits. A limit overshoots the capacity for about that long.
	AdjustmentInterval = 10 * time.Millisecond
)

// Isolator keeps the latency of viewers near its base by limiting the rates of other flows. Each tenant has a flow for each
// Priority, which yields to the flows with a higher usual rate. While the latency exceeds its target, the limits fall in
// proportion, but not below a guaranteed rate. The excess waits in a queue of its flow.
//
// The flow with the highest usual rate yields to none, because after a burst or a restart its backlog looks like a flood.
// The zero Isolator is ready for use.
type Isolator struct {
	// flows maps the sum of a Tenant and a Priority to an *isolatedFlow.
	flows sync.Map
	// initialLimit is that of a new flow.
	initialLimit atomic.Int64

	// Only AdjustLimits uses these.
	sampledFlows []*isolatedFlow
	baseLatency  time.Duration
}

// Ticket stands for a request that an Isolator has admitted.
type Ticket struct {
	stripe *meterStripe
	cost   int64
}

// Admit waits until the limit of its flow allows request, or returns ErrExpired. It cannot fail if request.HasStarted is set.
// Unless it fails, the caller must call Ticket.Finish.
func (i *Isolator) Admit(request Request) (Ticket, error) { return i.AdmitWhileConnected(request, nil) }

// Client is the sender of a request.
type Client interface{ IsCanceled() bool }

// AdmitWhileConnected is Admit, but returns ErrExpired for any waiting request once client, which may be nil, has left.
func (i *Isolator) AdmitWhileConnected(request Request, client Client) (Ticket, error) {
	f := i.getOrCreateFlow(request)
	ticket := Ticket{f.chooseStripe(), request.getCost()}
	ticket.stripe.pendingCost.Add(ticket.cost)
	err := f.waitForAdmission(request, client)
	if err != nil {
		ticket.Cancel()
	}
	return ticket, err
}

// AddCost is Ticket.AddCost for a caller without the Ticket: it charges request.Cost to the flow of request, and does not wait.
func (i *Isolator) AddCost(request Request) {
	Ticket{stripe: i.getOrCreateFlow(request).chooseStripe()}.AddCost(request.Cost)
}

func (i *Isolator) getOrCreateFlow(request Request) *isolatedFlow {
	key := request.Tenant + Tenant(request.Priority)
	value, found := i.flows.Load(key)
	if !found {
		limit := i.initialLimit.Load()
		value, _ = i.flows.LoadOrStore(key, &isolatedFlow{
			pacer: newPacer(limit), limit: float64(limit), isInteractive: request.Priority == PriorityInteractive, burstCredit: initialBurstCredit,
		})
	}
	return value.(*isolatedFlow)
}

// Cancel replaces Finish for a request that did not run.
func (t Ticket) Cancel() { t.stripe.pendingCost.Add(-t.cost) }

// Finish ends the request.
func (t Ticket) Finish() {
	t.Cancel()
	t.stripe.finishedCost.Add(t.cost)
	t.stripe.finishedCount.Add(1)
}

// AddCost charges a cost that was unknown to Admit.
func (t Ticket) AddCost(cost int64) {
	if cost > 0 {
		t.stripe.addedCost.Add(cost)
	}
}

// CountViewer marks the request as one whose latency is to be protected.
func (t Ticket) CountViewer() { t.stripe.viewerCount.Add(1) }

// AdjustLimits must be called once per AdjustmentInterval while there are requests, and not concurrently. duration is the time since the previous
// call, and latency the current one of the shared resources. It returns the number of requests that finished in duration.
func (i *Isolator) AdjustLimits(duration, latency time.Duration) (finishedCount int64) {
	finishedCount = i.sampleFlows(duration)
	var protected protectedLoad
	hasExcessLoad, hasViewers := false, slices.ContainsFunc(i.sampledFlows, (*isolatedFlow).hasViewers)
	for _, f := range i.sampledFlows {
		f.adjustDrainRate(duration)
		guaranteedRate := f.adjustLimit(&protected, duration, latency, i.baseLatency)
		f.rate.Store(f.computePacingRate())
		// Until a flow is established, a backlog may be that of the main tenant, but only if it includes viewers.
		isExcess := (protected.isEstablished() || hasViewers && !f.hasViewers()) && f.hasExcessDemand()
		f.adjustBurstCredit(&protected, duration, !isExcess)
		if isExcess {
			hasExcessLoad = hasExcessLoad || f.limit == 0 || f.limit > guaranteedRate
		} else if f.isInteractive {
			f.usualRate += (f.costRate - f.usualRate) * computeWeight(duration, usualRateWindow)
			protected.addFlow(f)
		}
	}
	i.initialLimit.Store(int64(protected.computeGuaranteedRate(0)))
	i.adjustBaseLatency(duration, latency, hasExcessLoad)
	return finishedCount
}

// sampleFlows sets sampledFlows, in descending order of usual rate.
func (i *Isolator) sampleFlows(duration time.Duration) (finishedCount int64) {
	clear(i.sampledFlows)
	i.sampledFlows = i.sampledFlows[:0]
	for key, value := range i.flows.Range {
		f := value.(*isolatedFlow)
		finishedCount += f.takeSample(duration)
		if f.pendingCost == 0 && f.costRate+f.usualRate < 1 {
			// A request that has just found f is not counted, which is harmless.
			i.flows.Delete(key)
		} else {
			i.sampledFlows = append(i.sampledFlows, f)
		}
	}
	slices.SortFunc(i.sampledFlows, func(a, b *isolatedFlow) int {
		return cmp.Or(cmp.Compare(b.usualRate, a.usualRate), cmp.Compare(b.viewerRate, a.viewerRate))
	})
	return finishedCount
}

// adjustBaseLatency lets the base rise only while no limit could lower the latency, and too slowly to follow the start of a flood.
func (i *Isolator) adjustBaseLatency(duration, latency time.Duration, hasExcessLoad bool) {
	if step := float64(latency-i.baseLatency) * computeWeight(duration, baseWindow); step < 0 || !hasExcessLoad {
		i.baseLatency += time.Duration(min(step, float64(i.baseLatency+targetMargin)*computeWeight(duration, baseIncreaseWindow)))
	}
}
