package sim

import (
	"io"
	"math/rand/v2"
	"slices"
	"time"
)

// roundTimeout bounds one burst of requests, each of which has a deadline.
const roundTimeout = 20 * time.Minute

// RunSeed simulates seed and returns its counters, with the first violation or nil. It writes every
// event to trace unless that is nil. Tracing does not change the run.
func RunSeed(seed uint64, trace io.Writer) (Counters, *Violation) {
	random := rand.New(rand.NewPCG(seed, 0x5eed))
	c := newCluster(random, drawConfig(random), trace)
	defer c.stopTasks()
	c.log("seed %d: %+v", seed, c.config)
	c.runSchedule()
	return c.counters, c.violation
}

// runSchedule alternates bursts of requests with idle periods. Faults begin before or within a
// burst and many last through the next ones, so that most requests see a steady set of faults.
func (c *cluster) runSchedule() {
	defer c.recoverPanic()
	var endFaults []func()
	injectFault := func() {
		index := drawWeighted(c.random, c.config.faultWeights)
		if index < 0 {
			return
		}
		c.counters.add(faults[index].name)
		if end := faults[index].inject(c); end != nil && c.drawChance(0.4) {
			c.schedule(c.drawScale(time.Millisecond, 16*time.Second), end)
		} else if end != nil {
			endFaults = append(endFaults, end)
		}
	}
	for round := range c.config.roundCount {
		c.log("round %d", round)
		faultCount := 0
		if round > 0 || c.drawChance(0.3) {
			faultCount = c.random.IntN(c.config.maxFaultsInRound + 1)
		}
		earlyCount := c.random.IntN(faultCount + 1)
		for range earlyCount {
			injectFault()
		}
		c.runUntil(c.drawIdleTime(), nil)
		c.runBurst(faultCount-earlyCount, injectFault)
		c.runUntil(c.drawIdleTime(), nil)
		for _, s := range c.servers {
			if c.drawChance(c.config.cursorRate) {
				s.storeCursors()
			}
		}
		endFaults = slices.DeleteFunc(endFaults, func(end func()) bool {
			isEnding := c.drawChance(0.6)
			if isEnding {
				end()
			}
			return isEnding
		})
	}
	for _, end := range endFaults {
		end()
	}
	c.checkFinalState()
}

// drawIdleTime falls before, within and after catch-up, collection and the reclaim age.
func (c *cluster) drawIdleTime() time.Duration {
	return c.drawDuration(1, drawOne(c.random, time.Millisecond, time.Millisecond, time.Second, time.Second, 2*timing.Deadline, c.config.maxIdleTime))
}

// runBurst runs closed-loop clients, and calls injectFault shortly after faultCount of the requests.
func (c *cluster) runBurst(faultCount int, injectFault func()) {
	unsentCount, activeCount := c.config.requestsPerRound, c.config.clientCount+faultCount
	var sendNext func()
	think := func() { c.schedule(c.drawDuration(0, c.config.maxThinkTime), sendNext) }
	sendNext = func() {
		p := drawOne(c.random, c.proxies...)
		switch {
		case unsentCount == 0:
			activeCount--
			return
		case !p.isUp:
			c.schedule(10*time.Millisecond, sendNext)
			return
		}
		for faultCount > 0 && c.random.IntN(unsentCount) < faultCount {
			faultCount--
			c.schedule(c.drawDuration(0, 4*c.config.baseLatency+2*c.config.jitter+2*c.config.fsyncDelay), func() {
				injectFault()
				activeCount--
			})
		}
		unsentCount--
		r := c.drawRequest()
		r.onEnd = think
		p.startRequest(r)
	}
	for range c.config.clientCount {
		think()
	}
	if !c.runUntil(roundTimeout, func() bool { return activeCount == 0 }) {
		c.fail(CheckProgress, "%d clients are still waiting after %v", activeCount, roundTimeout)
	}
}

func (c *cluster) drawRequest() *clientRequest {
	r := c.newRequest(requestKind(drawWeighted(c.random, c.config.requestWeights[:])), drawOne(c.random, c.keys...))
	if r.kind == requestConditionalGet {
		r.unchangedData = drawOne(c.random, getRequestID(r.key.committed.ID), c.random.IntN(r.id))
	}
	if c.drawChance(c.config.interruptionRate) {
		r.interruption = &interruption{reached: c.drawSlots(c.random.IntN(12))}
		if c.drawChance(0.5) {
			r.interruption.delay = c.drawScale(time.Millisecond, 64*time.Second)
		}
	}
	return r
}

// runRequest sends r through p, and returns when the client has its outcome.
func (c *cluster) runRequest(p *proxy, r *clientRequest) *clientRequest {
	p.startRequest(r)
	if !c.runUntil(roundTimeout, func() bool { return r.outcome != outcomePending }) {
		c.fail(CheckProgress, "%v has no outcome after %v", r, roundTimeout)
	}
	return r
}
