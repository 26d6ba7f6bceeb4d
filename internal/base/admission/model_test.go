package admission

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

// A write takes modelWriteFactor times the service time of a read, and then waits modelCommitDelay for its syncs.
const modelWriteFactor, modelCommitDelay = 5, 30 * time.Millisecond

const mainTenant, otherTenant, thirdTenant Tenant = 100, 200, 300

// modelCluster serves one read per serviceTime, in order of arrival, and adds latency to each operation.
type modelCluster struct {
	serviceTime, latency time.Duration
	// latencyPerCost, for each unit of cost in progress, makes the latency rise gradually with the load.
	latencyPerCost time.Duration
	proxyCount     int
	// arrivalTime is the work for each request before its admission, and thus for a refusal.
	arrivalTime time.Duration
	// writeFactor, if not 0, replaces modelWriteFactor.
	writeFactor int64

	t          *testing.T
	limiters   []*Limiter
	scheduler  *modelScheduler
	goroutines sync.WaitGroup
	// lag delays every reply.
	lag, runningCost atomic.Int64
	mutex            sync.Mutex
	busyEnd          time.Time
}

// modelLoad is a set of clients, which send to the proxies in turn.
type modelLoad struct {
	tenant   Tenant
	priority Priority
	// cost is that of a paced request, or the added cost of any other.
	cost int64
	// clientDelay is the time for which an operation waits for its client after the servers have replied.
	clientDelay time.Duration
	// retryCount further attempts follow a refusal, with backoff.
	retryCount int
	// proxyIndexes, if not nil, lists the proxies that the clients use in turn.
	proxyIndexes []int

	stop         context.CancelFunc
	requestCount atomic.Int64
	mutex        sync.Mutex
	results      modelResults
}

type modelResults struct {
	latencies    []time.Duration
	refusalCount int
	duration     time.Duration
}

func (r modelResults) getRate() float64 { return float64(len(r.latencies)) / r.duration.Seconds() }

// getLatency returns the quantile of the answers' latencies.
func (r modelResults) getLatency(quantile float64) time.Duration {
	slices.Sort(r.latencies)
	return r.latencies[int(quantile*float64(len(r.latencies)-1))]
}

// runModel also requires that every limit is lifted once the loads have ended.
func runModel(t *testing.T, c *modelCluster, action func(*testing.T, *modelCluster)) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(testTimeOffset)
		c.t, c.scheduler = t, newModelScheduler()
		done := make(chan struct{})
		go c.scheduler.runTasks(done)
		for range max(c.proxyCount, 1) {
			c.limiters = append(c.limiters, NewLimiter(func(time.Duration) {}))
		}
		t.Cleanup(func() {
			c.goroutines.Wait()
			close(done)
			time.Sleep(5 * time.Second)
			for _, limiter := range c.limiters {
				assert.EqualValues(t, MaxCapacity, limiter.GetCapacity())
				assert.Zero(t, limiter.CountPending())
			}
		})
		action(t, c)
	})
}

// enqueueWork returns the time until the cluster has done its earlier work, and further work of the given duration.
func (c *modelCluster) enqueueWork(duration time.Duration) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delay := max(time.Until(c.busyEnd), 0) + duration
	c.busyEnd = time.Now().Add(delay)
	return delay
}

// serveOperation returns once the servers have replied.
func (c *modelCluster) serveOperation(cost int64) {
	delay := c.enqueueWork(time.Duration(cost) * c.serviceTime)
	c.scheduler.suspendTask(delay + c.latency + time.Duration(c.lag.Load()) + time.Duration(c.runningCost.Add(cost))*c.latencyPerCost)
	c.runningCost.Add(-cost)
}

// attemptRequest reports whether the request was answered.
func (c *modelCluster) attemptRequest(load *modelLoad, priority Priority) bool {
	index := int(load.requestCount.Add(1))
	if load.proxyIndexes != nil {
		index = load.proxyIndexes[index%len(load.proxyIndexes)]
	}
	limiter := c.limiters[index%len(c.limiters)]
	if priority == PriorityBulk || priority == PriorityListing {
		request := Request{Tenant: load.tenant, Priority: priority, Cost: load.cost}
		if priority == PriorityListing {
			request.Cost = 1
			defer limiter.DeferCost(Request{Tenant: load.tenant, Priority: priority, Cost: load.cost - 1})
		}
		c.scheduler.callBlocking(func() { assert.NoError(c.t, limiter.Pace(request, nil)) })
		c.serveOperation(load.cost)
		return true
	}
	if c.arrivalTime > 0 {
		c.scheduler.suspendTask(c.enqueueWork(c.arrivalTime))
	}
	ticket, err := Ticket{}, ErrShed
	if !limiter.ShouldShed(load.tenant, priority) {
		c.scheduler.callBlocking(func() { ticket, err = limiter.Admit(load.tenant, priority) })
	}
	if err != nil {
		c.scheduler.suspendTask(c.latency)
		c.scheduler.suspendTask(limiter.scheduleRefusal(time.Duration(c.scheduler.drawRandom() % uint64(maxRefusalDelay))))
		return false
	}
	// This replaces the unseeded decision of Admit.
	ticket.startTime = ticket.flow.startSample(uint32(c.scheduler.drawRandom()))
	defer ticket.Finish()
	ticket.AddCost(load.cost)
	if priority == PriorityInteractive {
		c.serveOperation(1 + load.cost)
		ticket.CountViewer()
	} else {
		c.serveOperation(cmp.Or(c.writeFactor, modelWriteFactor) + load.cost)
		c.scheduler.suspendTask(modelCommitDelay + time.Duration(c.lag.Load()))
	}
	c.scheduler.suspendTask(load.clientDelay)
	return true
}

func (c *modelCluster) sendRequest(load *modelLoad, priority Priority) {
	for attempt, startTime := 0, time.Now(); attempt <= load.retryCount; attempt++ {
		if attempt > 0 {
			c.scheduler.suspendTask(25 * time.Millisecond << attempt)
		}
		isAnswered := c.attemptRequest(load, priority)
		load.recordAttempt(isAnswered, startTime)
		if isAnswered {
			return
		}
	}
}

func (l *modelLoad) recordAttempt(isAnswered bool, startTime time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isAnswered {
		l.results.latencies = append(l.results.latencies, time.Since(startTime))
	} else {
		l.results.refusalCount++
	}
}

// startSenders calls send repeatedly on senderCount goroutines, until load.stop or the end of the test.
func (c *modelCluster) startSenders(load *modelLoad, senderCount int, send func(index int)) *modelLoad {
	ctx, cancel := context.WithCancel(c.t.Context())
	load.stop = cancel
	for senderIndex := range senderCount {
		c.scheduler.startTask(&c.goroutines, func() {
			for index := senderIndex; ctx.Err() == nil; index++ {
				send(index)
			}
		})
	}
	return load
}

func (c *modelCluster) startClosedLoop(load *modelLoad, clientCount int) *modelLoad {
	return c.startSenders(load, clientCount, func(int) { c.sendRequest(load, load.priority) })
}

// isWriteOfUsualMix selects 2 of 7 requests, as 32 of 112 are writes.
func isWriteOfUsualMix(requestIndex int) bool { return requestIndex%7 < 2 }

// startUsualMix starts a closed loop whose clients send both reads and writes.
func (c *modelCluster) startUsualMix(clientCount int) (readers, writers *modelLoad) {
	readers, writers = &modelLoad{tenant: mainTenant}, newWriters()
	c.startSenders(readers, clientCount, func(index int) {
		if isWriteOfUsualMix(index) {
			c.sendRequest(writers, PriorityWrite)
		} else {
			c.sendRequest(readers, PriorityInteractive)
		}
	})
	return readers, writers
}

// startOpenLoop sends rate requests a second on up to 4,096 connections. A request that finds none free is dropped.
func (c *modelCluster) startOpenLoop(load *modelLoad, rate int) *modelLoad {
	var connectionCount atomic.Int64
	return c.startSenders(load, 1, func(int) {
		if connectionCount.Load() < 4096 {
			connectionCount.Add(1)
			c.scheduler.startTask(&c.goroutines, func() {
				defer connectionCount.Add(-1)
				c.sendRequest(load, load.priority)
			})
		}
		c.scheduler.suspendTask(time.Second / time.Duration(rate))
	})
}

// startViewers returns after the reads have become usual.
func (c *modelCluster) startViewers(tenant Tenant, rate int) *modelLoad {
	viewers := c.startOpenLoop(&modelLoad{tenant: tenant}, rate)
	time.Sleep(5 * time.Second)
	return viewers
}

// measureLoads returns the results of the requests of each load that end in the next duration.
func measureLoads(duration time.Duration, loads ...*modelLoad) (results []modelResults) {
	swapResults := func(load *modelLoad) (previous modelResults) {
		load.mutex.Lock()
		defer load.mutex.Unlock()
		previous, load.results = load.results, modelResults{duration: duration}
		return previous
	}
	for _, load := range loads {
		swapResults(load)
	}
	time.Sleep(duration)
	for _, load := range loads {
		results = append(results, swapResults(load))
	}
	return results
}

func measureLoad(duration time.Duration, load *modelLoad) modelResults {
	return measureLoads(duration, load)[0]
}
