package coordinator

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
)

// trafficClass groups requests that take similar time on a healthy server.
type trafficClass uint8

const (
	// classRead is normally answered from memory.
	classRead trafficClass = iota
	// classFetch is a read that needs the bytes of a fragment.
	classFetch
	// classWrite waits for an fsync.
	classWrite
	// classBulk is any request of a Run outside the interactive lane.
	classBulk
	classWindow
	trafficClassCount
)

func (c trafficClass) readsDisk() bool { return c == classFetch || c == classWindow }

// slotsByClass holds the slots that owe, or have sent, a reply of each class.
type slotsByClass [trafficClassCount]protocol.SlotSet

func (s *slotsByClass) getReads() protocol.SlotSet { return s[classRead] | s[classFetch] }

func classifyRequest(lane rpc.Lane, request *protocol.Request) trafficClass {
	switch fetch := &request.Fetch; {
	case lane != rpc.LaneInteractive:
		return classBulk
	case request.Kind != protocol.RequestRead:
		return classWrite
	// A read that has the bytes of a version normally gets none.
	case fetch.Mode == protocol.FetchTarget || fetch.Mode == protocol.FetchDurable && fetch.Version == protocol.VersionID{}:
		return classFetch
	}
	return classRead
}

// A hedge fires after hedgeMultiple median latencies plus the class's margin.
const (
	hedgeMultiple = 4
	maxHedgeDelay = 500 * time.Millisecond
	// A window has no deadline to meet, and can wait for seconds on a slow link.
	maxWindowHedgeDelay = 5 * time.Second
)

const (
	// maxHealthyDiskLatency exceeds a seek of an idle hard disk.
	maxHealthyDiskLatency = 20 * time.Millisecond
	// congestionDuration outlasts the marks that the queues of a congestion have caused.
	congestionDuration = 2 * time.Second
	// pressureDuration is how long disks count as close to their limit after their median has shown queues.
	pressureDuration = 30 * time.Second
	// A late read of a disk that is not marked adds lateSpreadScore, and a prompt one subtracts 1. So congestedSpreadScore
	// is reached if over 1 in 64 are late, but not by the 12 late reads that mark 4 slow disks.
	lateSpreadScore, congestedSpreadScore = 64, 16 * 64
	baseInterval                          = 100 * time.Millisecond
	baseTimeConstant                      = 30 * time.Second
)

var hedgeMargins = [trafficClassCount]time.Duration{
	classRead:   1500 * time.Microsecond,
	classFetch:  1500 * time.Microsecond,
	classWrite:  15 * time.Millisecond,
	classBulk:   50 * time.Millisecond,
	classWindow: 50 * time.Millisecond,
}

// latencyEstimate tracks the median reply latency over all servers. Unlike a mean or a high
// percentile, the median does not move when 4 servers of 14 lag.
type latencyEstimate struct {
	median atomic.Int64
	// base is the median without queues, as of the uptime baseTime. It falls at once, and rises slowly.
	base, baseTime atomic.Int64
	// congestionEnd is the uptime until which the median counts as far above base.
	congestionEnd atomic.Int64
	// spreadScore counts the late reads of disks that are not marked as slow.
	spreadScore atomic.Int64
	// pressureEnd is pressureDuration after the median was last far above base.
	pressureEnd atomic.Int64
	_           [16]byte // Keeps the estimates on separate cache lines.
}

func (e *latencyEstimate) getMedian() time.Duration { return time.Duration(e.median.Load()) }

// moveMedian moves the estimate one step toward latency. Concurrent steps may overwrite each other.
func (e *latencyEstimate) moveMedian(latency time.Duration) {
	e.median.Store(int64(stepToward(e.getMedian(), latency)))
}

func stepToward(median, latency time.Duration) time.Duration {
	step := median/32 + time.Microsecond
	if latency < median {
		return median - step
	}
	return median + step
}

func (e *latencyEstimate) detectCongestion(margin, now time.Duration) {
	median, base := e.getMedian(), time.Duration(e.base.Load())
	if median > 2*base+margin {
		e.pressureEnd.Store(int64(now + pressureDuration))
		e.congestionEnd.Store(int64(now + congestionDuration))
	}
	if elapsed := now - time.Duration(e.baseTime.Load()); elapsed > baseInterval {
		base += time.Duration(float64(median-base) * min(elapsed.Seconds()/baseTimeConstant.Seconds(), 1))
		e.base.Store(int64(min(base, median, maxHealthyDiskLatency)))
		e.baseTime.Store(int64(now))
	}
}

// detectSpread finds congestion before the median moves, and where only the tail is slow. If the other disks are late
// too, ten reads are no quicker than one, and make more of them late. Concurrent calls may overwrite each other.
func (e *latencyEstimate) detectSpread(isLate bool, now time.Duration) {
	if score := e.spreadScore.Load(); isLate {
		e.spreadScore.Store(min(score+lateSpreadScore, congestedSpreadScore))
		if score+lateSpreadScore >= congestedSpreadScore {
			e.congestionEnd.Store(int64(now + congestionDuration))
		}
	} else if score > 0 {
		e.spreadScore.Store(score - 1)
	}
}

// observeLatency records one reply of the server. Unless weight is 0, the reply is a sample that stands for so many.
func (n *Node) observeLatency(class trafficClass, latency, now time.Duration, weight int64) {
	if class.readsDisk() {
		isLate := n.cluster.isSlowDiskRead(class, latency)
		if !n.hasCondition(conditionSlowReads | conditionSlowDisk) {
			n.cluster.latencies[class].detectSpread(isLate, now)
		}
		n.recordDiskRead(isLate)
	}
	if weight != 0 {
		n.latencies[class].observeLatency(latency, now)
		n.cluster.observeSample(class, latency, now, weight)
	}
}

func (c *Cluster) observeSample(class trafficClass, latency, now time.Duration, weight int64) {
	c.latencies[class].moveMedian(latency)
	if class.readsDisk() {
		// A delay that votes have too is not that of a disk.
		c.latencies[class].detectCongestion(hedgeMargins[class]+min(2*c.latencies[classRead].getMedian(), maxHealthyDiskLatency), now)
	}
	divisor := int64(refillDivisor)
	if c.isCongested(now) {
		divisor = congestedRepaymentDivisor
	}
	var minUsedTokens int64
	if c.areDisksUnderPressure(now) {
		minUsedTokens = pressuredHedgeTokens
	}
	c.hedges.refillTokens(weight*getRequestCost(class)/divisor, minUsedTokens)
}

// observeReadSample takes a sample of classRead and classFetch together.
func (c *Cluster) observeReadSample(latency, now time.Duration) {
	c.readLatency.moveMedian(latency)
	c.recentLatency.observeLatency(latency, now)
}

// GetReadLatency returns the median time that a server takes to answer an interactive read.
func (c *Cluster) GetReadLatency() time.Duration { return c.readLatency.getMedian() }

// ReportOverload makes requests wait for larger batches during the next duration, since throughput then
// matters more than latency.
func (c *Cluster) ReportOverload(duration time.Duration) {
	c.overloadEnd.Store(int64(getUptime() + duration))
}

func (c *Cluster) getHedgeDelay(class trafficClass) time.Duration {
	median, limit := c.latencies[class].getMedian(), maxHedgeDelay
	switch class {
	case classFetch:
		median = max(median, c.GetReadLatency())
	case classWindow:
		limit = maxWindowHedgeDelay
	}
	return min(hedgeMultiple*median+hedgeMargins[class], limit)
}

func (c *Cluster) isSlowDiskRead(class trafficClass, latency time.Duration) bool {
	return latency > maxHealthyDiskLatency && latency > c.getHedgeDelay(class)
}

// isCongested reports whether most fetches or windows wait in a queue, of a disk or of a link.
func (c *Cluster) isCongested(now time.Duration) bool {
	return int64(now) < max(c.latencies[classFetch].congestionEnd.Load(), c.latencies[classWindow].congestionEnd.Load())
}

func (c *Cluster) areDisksUnderPressure(now time.Duration) bool {
	return int64(now) < c.latencies[classFetch].pressureEnd.Load()
}

// GetWindowHedgeDelay returns how long a healthy server may take for a window.
func (c *Cluster) GetWindowHedgeDelay() time.Duration { return c.getHedgeDelay(classWindow) }

// ObserveWindowLatency records how long the server took for a window.
func (n *Node) ObserveWindowLatency(latency time.Duration) {
	n.observeLatency(classWindow, latency, getUptime(), drawRareWeight(rand.Uint32()))
}
