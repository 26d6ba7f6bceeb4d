package admission

import (
	"sync/atomic"
	"time"
)

// These values are those of scripts/sweep-bursts.
const (
	poolRetryCount                = 2
	poolTimeout, poolFirstBackoff = 2 * time.Second, 100 * time.Millisecond
)

// modelClientPool is an open loop of the usual mix whose reads and writes share their connections. A request waits
// for a connection in order of its scheduled time, from which its latency counts, and is dropped after poolTimeout.
type modelClientPool struct {
	cluster          *modelCluster
	readers, writers *modelLoad
	// interval separates the scheduled times, except in the burst.
	interval time.Duration
	burst    atomic.Pointer[modelBurst]
	// Only the tasks of the model use freeCount, which counts connections, and nextTime.
	freeCount int
	nextTime  time.Time
}

type modelBurst struct {
	endTime time.Time
	factor  int
}

func (c *modelCluster) startClientPool(rate, connectionCount int) *modelClientPool {
	p := &modelClientPool{
		cluster: c, readers: &modelLoad{tenant: mainTenant}, writers: newWriters(),
		interval: time.Second / time.Duration(rate), freeCount: connectionCount, nextTime: time.Now(),
	}
	c.startSenders(p.readers, 1, p.startRequest)
	return p
}

// startBurst multiplies the rate of the requests that are scheduled in the next duration.
func (p *modelClientPool) startBurst(duration time.Duration, factor int) {
	p.burst.Store(&modelBurst{time.Now().Add(duration), factor})
}

func (p *modelClientPool) startRequest(index int) {
	c, scheduledTime := p.cluster, p.nextTime
	p.nextTime = scheduledTime.Add(p.interval)
	if burst := p.burst.Load(); burst != nil && scheduledTime.Before(burst.endTime) {
		p.nextTime = scheduledTime.Add(p.interval / time.Duration(burst.factor))
	}
	c.scheduler.suspendTask(time.Until(scheduledTime))
	if time.Since(scheduledTime) > poolTimeout {
		return
	}
	p.acquireConnection(time.Millisecond)
	c.scheduler.startTask(&c.goroutines, func() {
		if isWriteOfUsualMix(index) {
			p.sendRequest(p.writers, scheduledTime)
		} else {
			p.sendRequest(p.readers, scheduledTime)
		}
	})
}

func (p *modelClientPool) acquireConnection(pollInterval time.Duration) {
	for p.freeCount == 0 {
		p.cluster.scheduler.suspendTask(pollInterval)
	}
	p.freeCount--
}

// sendRequest takes over a connection for its first attempt.
func (p *modelClientPool) sendRequest(load *modelLoad, scheduledTime time.Time) {
	scheduler := p.cluster.scheduler
	for retryIndex := 0; ; retryIndex++ {
		isAnswered := p.cluster.attemptRequest(load, load.priority)
		p.freeCount++
		load.recordAttempt(isAnswered, scheduledTime)
		if isAnswered || retryIndex == poolRetryCount {
			return
		}
		scheduler.suspendTask(time.Duration(scheduler.drawRandom() % uint64(poolFirstBackoff<<retryIndex)))
		p.acquireConnection(poolFirstBackoff)
	}
}
