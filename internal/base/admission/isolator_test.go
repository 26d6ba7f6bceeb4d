package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/testutil/knownissue"
)

const idleLatency, maxQueueingDelay = time.Millisecond, 2 * time.Second

var viewerRequest, otherRequest = Request{Tenant: 100}, Request{Tenant: 200}

// isolationModel adds constantDelay to idleLatency, and latencyPerCost for each unit of cost in progress.
type isolationModel struct {
	Isolator
	latencyPerCost time.Duration
	constantDelay  time.Duration
	runningCost    atomic.Int64
	goroutines     sync.WaitGroup
}

// modelLoad is a set of clients. addedCost is charged after each of their requests, and transferTime adds to its latency.
type modelLoad struct {
	request                   Request
	addedCost                 int64
	transferTime              time.Duration
	answerCount, refusalCount atomic.Int64
	lastDelay                 atomic.Int64
}

func runIsolationModel(t *testing.T, latencyPerCost time.Duration, action func(*testing.T, *isolationModel)) {
	synctest.Test(t, func(t *testing.T) { action(t, startIsolationModel(t, &isolationModel{latencyPerCost: latencyPerCost})) })
}

func startIsolationModel(t *testing.T, m *isolationModel) *isolationModel {
	t.Cleanup(m.goroutines.Wait)
	m.repeatAction(t.Context(), func() {
		time.Sleep(AdjustmentInterval)
		m.AdjustLimits(AdjustmentInterval, m.getLatency())
	})
	return m
}

func (m *isolationModel) getLatency() time.Duration {
	return idleLatency + m.constantDelay + time.Duration(m.runningCost.Load())*m.latencyPerCost
}

func (m *isolationModel) repeatAction(ctx context.Context, action func()) {
	m.goroutines.Go(func() {
		for ctx.Err() == nil {
			action()
		}
	})
}

func (m *isolationModel) executeRequest(load *modelLoad) {
	start := time.Now()
	ticket, err := m.Admit(load.request)
	if err != nil {
		load.refusalCount.Add(1)
		return
	}
	load.lastDelay.Store(int64(time.Since(start)))
	m.runningCost.Add(ticket.cost + load.addedCost)
	time.Sleep(m.getLatency() + load.transferTime)
	m.runningCost.Add(-ticket.cost - load.addedCost)
	ticket.AddCost(load.addedCost)
	if isRead := ticket.cost == 1; isRead {
		ticket.CountViewer()
	}
	ticket.Finish()
	load.answerCount.Add(1)
}

func (m *isolationModel) startClosedLoop(ctx context.Context, load *modelLoad, clientCount int) *modelLoad {
	for range clientCount {
		m.repeatAction(ctx, func() { m.executeRequest(load) })
	}
	return load
}

func (m *isolationModel) startOpenLoop(ctx context.Context, request Request, rate time.Duration) *modelLoad {
	return m.startArrivals(ctx, &modelLoad{request: request}, rate)
}

func (m *isolationModel) startArrivals(ctx context.Context, load *modelLoad, rate time.Duration) *modelLoad {
	m.repeatAction(ctx, func() {
		m.goroutines.Go(func() { m.executeRequest(load) })
		time.Sleep(time.Second / rate)
	})
	return load
}

func (l *modelLoad) measureCostRate() float64 {
	l.answerCount.Store(0)
	time.Sleep(2 * time.Second)
	return float64(l.answerCount.Load()*(l.request.getCost()+l.addedCost)) / 2
}

// The model serves at most 5,000 a second, and twice idleLatency is reached at half of that.
func TestEveryKindOfFloodYieldsUntilTheViewersLeave(t *testing.T) {
	for name, flood := range map[string]*modelLoad{
		"reads":                 {request: otherRequest},
		"small uploads":         {request: Request{Tenant: otherRequest.Tenant, Cost: 5}},
		"large downloads":       {request: otherRequest, addedCost: 15},
		"bulk of viewer tenant": {request: Request{Tenant: viewerRequest.Tenant, Priority: PriorityBulk, Cost: 16, HasStarted: true}},
	} {
		runIsolationModel(t, 200*time.Microsecond, func(t *testing.T, m *isolationModel) {
			ctx, stopViewers := context.WithCancel(t.Context())
			viewers := m.startOpenLoop(ctx, viewerRequest, 500)
			time.Sleep(6 * time.Second)
			m.startClosedLoop(t.Context(), flood, 64)
			for range 3 {
				rate := flood.measureCostRate()
				assert.True(t, rate >= minFlowRate && rate < 2000, "flood=%s rate=%f", name, rate)
				assert.Zero(t, viewers.lastDelay.Load())
			}
			stopViewers()
			time.Sleep(time.Second)
			assert.Greater(t, flood.measureCostRate(), 4500.0, name)
			assert.Zero(t, flood.refusalCount.Load(), name)
		})
	}
}

func TestFloodDoesNotBecomeUsual(t *testing.T) {
	runIsolationModel(t, 400*time.Microsecond, func(t *testing.T, m *isolationModel) {
		ctx, stopViewers := context.WithCancel(t.Context())
		m.startOpenLoop(ctx, viewerRequest, 250)
		time.Sleep(15 * time.Second)
		stopViewers()
		flood := m.startClosedLoop(t.Context(), &modelLoad{request: otherRequest}, 200)
		time.Sleep(5 * time.Second)
		m.startOpenLoop(t.Context(), viewerRequest, 250)
		for _, delay := range []time.Duration{time.Second, 4 * usualRateWindow} {
			time.Sleep(delay)
			assert.Less(t, flood.measureCostRate(), 1250.0, "delay=%s", delay)
		}
	})
}

func TestNewOpenLoopNearTheCapacityIsServedWithoutRefusals(t *testing.T) {
	runIsolationModel(t, 200*time.Microsecond, func(t *testing.T, m *isolationModel) {
		m.startOpenLoop(t.Context(), viewerRequest, 500)
		time.Sleep(6 * time.Second)
		load := m.startOpenLoop(t.Context(), otherRequest, 4000)
		time.Sleep(time.Second)
		assert.Positive(t, load.lastDelay.Load())
		time.Sleep(15 * time.Second)
		assert.GreaterOrEqual(t, load.measureCostRate(), 0.98*4000)
		assert.Less(t, time.Duration(load.lastDelay.Load()), maxQueueingDelay)
		assert.Zero(t, load.refusalCount.Load())
	})
}

// The new tenant raises the latency above its target, and uses 40% of the capacity.
func TestNewTenantThatFitsGetsItsRateWithinASecond(t *testing.T) {
	for _, viewerRate := range []time.Duration{500, 2000} {
		runIsolationModel(t, 100*time.Microsecond, func(t *testing.T, m *isolationModel) {
			m.startOpenLoop(t.Context(), viewerRequest, viewerRate)
			time.Sleep(6 * time.Second)
			load := m.startOpenLoop(t.Context(), otherRequest, 4000)
			time.Sleep(time.Second)
			for range 20 {
				assert.Less(t, time.Duration(load.lastDelay.Load()), idleLatency, "viewer_rate=%d", viewerRate)
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
}

func TestViewersDoNotYieldToAnOlderFlood(t *testing.T) {
	runIsolationModel(t, 200*time.Microsecond, func(t *testing.T, m *isolationModel) {
		m.startClosedLoop(t.Context(), &modelLoad{request: otherRequest}, 1000)
		time.Sleep(2 * time.Second)
		viewers := m.startOpenLoop(t.Context(), viewerRequest, 2000)
		for range 30 {
			time.Sleep(100 * time.Millisecond)
			assert.Zero(t, viewers.lastDelay.Load())
		}
	})
}

func TestSmallerTenantKeepsABurstOfItsUsualRate(t *testing.T) {
	runIsolationModel(t, 200*time.Microsecond, func(t *testing.T, m *isolationModel) {
		m.startOpenLoop(t.Context(), viewerRequest, 1000)
		m.startOpenLoop(t.Context(), otherRequest, 800)
		time.Sleep(5 * time.Second)
		burst := m.startOpenLoop(t.Context(), otherRequest, 2000)
		for range 30 {
			time.Sleep(100 * time.Millisecond)
			assert.Zero(t, burst.lastDelay.Load())
		}
	})
}

func TestPacerRefusesOnlyRequestsThatHaveNotStarted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPacer(1)
		var requests sync.WaitGroup
		for range 10 {
			requests.Go(func() { assert.NoError(t, p.waitForAdmission(Request{HasStarted: true}, nil)) })
		}
		synctest.Wait()
		start := time.Now()
		assert.ErrorIs(t, p.waitForAdmission(Request{}, nil), ErrExpired)
		assert.Equal(t, pacingTimeout, time.Since(start))
		requests.Wait()
		assert.InDelta(t, 9*time.Second, time.Since(start), float64(maxPacingCredit))
	})
}

func TestIdleFlowsAreRemoved(t *testing.T) {
	runIsolationModel(t, 0, func(t *testing.T, m *isolationModel) {
		m.executeRequest(&modelLoad{request: otherRequest})
		time.Sleep(time.Second)
		_, found := m.flows.Load(otherRequest.Tenant)
		assert.False(t, found)
	})
}

func BenchmarkIsolatorWithoutLimit(b *testing.B) {
	var isolator Isolator
	request := Request{Tenant: HashTenant("tiles")}
	b.ReportAllocs()
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			ticket, _ := isolator.Admit(request)
			ticket.CountViewer()
			ticket.Finish()
		}
	})
}

func TestUploadsYieldToViewersThatStartWithThem(t *testing.T) {
	runIsolationModel(t, 200*time.Microsecond, func(t *testing.T, m *isolationModel) {
		m.startOpenLoop(t.Context(), viewerRequest, 500)
		uploads := m.startClosedLoop(t.Context(), &modelLoad{request: Request{Tenant: otherRequest.Tenant, Cost: 5}}, 64)
		time.Sleep(6 * time.Second)
		assert.Less(t, uploads.measureCostRate(), 2000.0)
	})
}

// On a link that serves connections in turn, uploads wait much longer than the replies whose latency is measured.
func TestUploadsYieldAlthoughTheyRaiseTheLatencyOnlySlightly(t *testing.T) {
	runIsolationModel(t, 10*time.Microsecond, func(t *testing.T, m *isolationModel) {
		m.startOpenLoop(t.Context(), viewerRequest, 500)
		uploads := m.startClosedLoop(t.Context(), &modelLoad{request: Request{Tenant: otherRequest.Tenant, Cost: 5}, transferTime: 120 * time.Millisecond}, 64)
		time.Sleep(6 * time.Second)
		assert.Less(t, uploads.measureCostRate(), 1000.0)
	})
}

// The latency does not depend on the load, and rate times latency exceeds backlogPendingCost.
func TestBusiestTenantOfANewIsolatorIsNotLimitedByAConstantLatency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := startIsolationModel(t, &isolationModel{constantDelay: 300 * time.Millisecond})
		load := m.startOpenLoop(t.Context(), viewerRequest, 2000)
		m.startOpenLoop(t.Context(), otherRequest, 200)
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			require.Zero(t, load.lastDelay.Load())
		}
		assert.Zero(t, load.refusalCount.Load())
	})
}

// Each load has a cost of 6,400 a second, which is a third of the capacity and raises the latency above its target.
func TestOpenLoopThatFitsHasABoundedDelayForEveryKindOfCost(t *testing.T) {
	for name, load := range map[string]*modelLoad{
		"downloads": {request: otherRequest, addedCost: 63},
		"uploads":   {request: Request{Tenant: otherRequest.Tenant, Priority: PriorityBulk, Cost: 64, HasStarted: true}},
		"listings":  {request: Request{Tenant: otherRequest.Tenant, Priority: PriorityListing, Cost: 4, HasStarted: true}, addedCost: 60},
	} {
		runIsolationModel(t, 50*time.Microsecond, func(t *testing.T, m *isolationModel) {
			m.startOpenLoop(t.Context(), viewerRequest, 500)
			time.Sleep(6 * time.Second)
			m.startArrivals(t.Context(), load, 100)
			time.Sleep(25 * time.Second)
			assert.GreaterOrEqual(t, load.measureCostRate(), 0.95*6400, name)
			assert.Less(t, time.Duration(load.lastDelay.Load()), pacingTimeout, name)
			assert.Zero(t, load.refusalCount.Load(), name)
		})
	}
}

func TestClosedLoopOfLargeDownloadsIsNotRefused(t *testing.T) {
	runIsolationModel(t, 50*time.Microsecond, func(t *testing.T, m *isolationModel) {
		m.startOpenLoop(t.Context(), viewerRequest, 500)
		time.Sleep(6 * time.Second)
		load := m.startClosedLoop(t.Context(), &modelLoad{request: otherRequest, addedCost: 127}, 100)
		time.Sleep(20 * time.Second)
		assert.Zero(t, load.refusalCount.Load())
	})
}

func TestKnownIssueFloodOfTheBusiestTenantIsNotLimited(t *testing.T) {
	runIsolationModel(t, 200*time.Microsecond, func(t *testing.T, m *isolationModel) {
		m.startOpenLoop(t.Context(), viewerRequest, 500)
		m.startOpenLoop(t.Context(), otherRequest, 1000)
		time.Sleep(6 * time.Second)
		usualLatency := m.getLatency()
		m.startClosedLoop(t.Context(), &modelLoad{request: otherRequest}, 64)
		time.Sleep(20 * time.Second)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Less(t, m.getLatency(), 2*usualLatency) })
	})
}
