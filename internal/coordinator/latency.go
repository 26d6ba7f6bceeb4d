package coordinator

import (
	"sync/atomic"
	"time"

	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
)

// trafficClass groups requests that take similar time on a healthy server.
type trafficClass uint8

const (
	classRead trafficClass = iota
	// classWrite waits for an fsync.
	classWrite
	// classBulk is everything outside the interactive lane.
	classBulk
	trafficClassCount
)

func classifyRequest(lane rpc.Lane, kind protocol.RequestKind) trafficClass {
	switch {
	case lane != rpc.LaneInteractive:
		return classBulk
	case kind == protocol.RequestRead:
		return classRead
	}
	return classWrite
}

// A hedge fires after hedgeMultiple median latencies plus the class's margin.
const (
	hedgeMultiple = 4
	maxHedgeDelay = 500 * time.Millisecond
)

var hedgeMargins = [trafficClassCount]time.Duration{
	classRead:  1500 * time.Microsecond,
	classWrite: 15 * time.Millisecond,
	classBulk:  50 * time.Millisecond,
}

// maxBatchedNodes is the largest cluster whose connections are busy enough to batch by rate alone.
// Pacing them by latency too would only prolong every latency spike.
const maxBatchedNodes = 32

// latencyEstimate tracks the median reply latency over all servers. Unlike a mean or a high
// percentile, the median does not move when 4 servers of 14 lag.
type latencyEstimate struct {
	median atomic.Int64
	_      [56]byte // Keeps the estimates on separate cache lines.
}

// observe moves the estimate one step toward latency. Concurrent steps may overwrite each other.
func (e *latencyEstimate) observe(latency time.Duration) {
	median := e.median.Load()
	step := median/32 + int64(time.Microsecond)
	if int64(latency) < median {
		step = -step
	}
	e.median.Store(median + step)
}

func (c *Cluster) observeLatency(class trafficClass, latency, now time.Duration) {
	c.latencies[class].observe(latency)
	if class != classRead {
		return
	}
	var pacedLatency time.Duration
	if len(c.view.Load().nodes) > maxBatchedNodes || int64(now) < c.overloadEnd.Load() {
		pacedLatency = c.GetReadLatency()
	}
	c.config.Client.SetReplyLatency(pacedLatency)
}

// GetReadLatency returns the median time that a server takes to answer an interactive read.
func (c *Cluster) GetReadLatency() time.Duration {
	return time.Duration(c.latencies[classRead].median.Load())
}

// ReportOverload makes requests wait for larger batches during the next duration, since throughput then
// matters more than latency.
func (c *Cluster) ReportOverload(duration time.Duration) {
	c.overloadEnd.Store(int64(getUptime() + duration))
}

func (c *Cluster) getHedgeDelay(class trafficClass) time.Duration {
	return min(hedgeMultiple*time.Duration(c.latencies[class].median.Load())+hedgeMargins[class], maxHedgeDelay)
}

// GetBulkHedgeDelay returns how long a healthy server may take for a window or a piece.
func (c *Cluster) GetBulkHedgeDelay() time.Duration { return c.getHedgeDelay(classBulk) }

// ObserveBulkLatency records how long a window took.
func (c *Cluster) ObserveBulkLatency(latency time.Duration) { c.latencies[classBulk].observe(latency) }
