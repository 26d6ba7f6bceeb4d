package rpc

import (
	"sync/atomic"
	"time"

	"ecstore/internal/base/cpuload"
	"ecstore/internal/base/finetimer"
	"ecstore/internal/base/prefetch"
)

const (
	// pacingWindow is the period over which the traffic is measured.
	pacingWindow = 10 * time.Millisecond
	// saturatedUtilization counts as the full load, because threads wait for a processor long before all are busy.
	saturatedUtilization = 0.9
	// halfLoadInterval is the sweep interval at half of that load.
	halfLoadInterval = 400 * time.Microsecond
	minSweepInterval = 150 * time.Microsecond
	// The interval is at most intervalPerCall for each call of the average active link in a pacingWindow: 1.5 ms at
	// 10,000 calls/s. A wait would save nothing on a quiet link, whatever keeps the processors busy.
	intervalPerCall = 15 * time.Microsecond
	// It is also at most the time for fullBatchCallCount calls on that link, or minFullBatchInterval if that is longer. Larger
	// batches save almost nothing, and their bursts make the threads of all servers wait for a processor at once.
	fullBatchCallCount, minFullBatchInterval = 56, 600 * time.Microsecond
	// minCallsPerWrite exempts sequential callers at any rate. They send
	// nothing while they wait, so a delay would not enlarge their batches.
	minCallsPerWrite = 1.25
)

// traffic describes the writes of a flusher.
type traffic struct {
	linkCount, writeCount, frameCount int
	// callCount counts the frames that asked for a prompt write, unlike a notification.
	callCount int
	// peerUtilizationSum adds up, for each write, the utilization that its peer has last reported.
	peerUtilizationSum float64
}

// pacer sets a minimum interval between the sweeps of a flusher. A write costs both sides a thread wake-up whatever its size,
// so a short delay saves much processor time. The interval grows as that time gets short on either side, and is 0 at low load.
// Only the flusher's goroutine uses a pacer. journal/batching-by-load.md has the measurements.
type pacer struct {
	// interval is a time.Duration, which senders read too.
	interval      atomic.Int64
	_             [prefetch.LineBytes]byte
	lastSweepTime time.Duration

	windowStartTime time.Duration
	window          traffic

	// congestion is nil unless the flusher belongs to a pool, which also counts its peers.
	congestion *congestionSource
	peerCount  atomic.Int64

	timer finetimer.Timer
	// usesRuntimeTimer is set for connections in memory, because a timerfd does not follow virtual time.
	usesRuntimeTimer atomic.Bool
}

func (p *pacer) getInterval() time.Duration { return time.Duration(p.interval.Load()) }

// waitForSweep returns when the next sweep may start.
func (p *pacer) waitForSweep() {
	now := ReadClock()
	p.updateInterval(now)
	if delay := p.lastSweepTime + p.getInterval() - now; delay > 0 {
		p.sleepFor(delay)
		now = ReadClock()
	}
	p.lastSweepTime = now
}

func (p *pacer) recordWrite(l *link, frameCount, callCount int) {
	if frameCount == 0 {
		return
	}
	w := &p.window
	if l.windowStartTime != p.windowStartTime {
		l.windowStartTime, w.linkCount = p.windowStartTime, w.linkCount+1
	}
	w.writeCount, w.frameCount, w.callCount = w.writeCount+1, w.frameCount+frameCount, w.callCount+callCount
	w.peerUtilizationSum += decodeUtilization(l.lastReplyID.Load())
}

func (p *pacer) updateInterval(now time.Duration) {
	elapsed := now - p.windowStartTime
	if elapsed < pacingWindow {
		return
	}
	latency, isOverloaded := p.congestion.getReplyLatency()
	interval := max(p.window.computeSweepInterval(elapsed, cpuload.GetUtilization()),
		computeCongestionInterval(elapsed, latency, int(p.peerCount.Load()), p.window.frameCount, isOverloaded))
	p.interval.Store(int64(interval))
	p.windowStartTime, p.window = now, traffic{}
}

// computeSweepInterval takes the duration of t, and the utilization of this process.
func (t *traffic) computeSweepInterval(elapsed time.Duration, utilization float64) time.Duration {
	if float64(t.callCount) <= minCallsPerWrite*float64(t.writeCount) {
		return 0
	}
	callsPerLink := float64(t.callCount) / float64(t.linkCount) * float64(pacingWindow) / float64(elapsed)
	fullBatchInterval := max(time.Duration(fullBatchCallCount/callsPerLink*float64(pacingWindow)), minFullBatchInterval)
	limit := min(time.Duration(callsPerLink*float64(intervalPerCall)), fullBatchInterval)
	load := max(utilization, t.peerUtilizationSum/float64(t.writeCount)) / saturatedUtilization
	interval := cpuload.ScaleInterval(load, halfLoadInterval, limit)
	if interval < minSweepInterval {
		return 0
	}
	return interval
}

// sleepFor returns early on any error, which costs only batching.
func (p *pacer) sleepFor(delay time.Duration) {
	if p.usesRuntimeTimer.Load() {
		time.Sleep(delay)
	} else {
		p.timer.SleepFor(delay)
	}
}
