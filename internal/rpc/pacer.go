package rpc

import (
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"ecstore/internal/base/prefetch"
)

const (
	// pacingWindow is the period over which the frame rate is measured.
	pacingWindow = 10 * time.Millisecond
	// The sweep interval grows by intervalPerFrame for each frame that the
	// average active link sends per pacingWindow: 300 µs at 10,000 frames/s.
	intervalPerFrame = 3 * time.Microsecond
	minSweepInterval = 150 * time.Microsecond
	maxSweepInterval = 1500 * time.Microsecond
	// minFramesPerWrite exempts sequential callers at any rate. They send
	// nothing while they wait, so a delay would not enlarge their batches.
	minFramesPerWrite = 1.25
)

// pacer sets a minimum interval between the sweeps of a busy flusher. A write
// costs both sides a thread wake-up whatever its size, so under load a short
// delay saves much CPU. At low load the interval is 0. Only the flusher's
// goroutine uses a pacer. journal/rpc-batching.md has the measurements.
type pacer struct {
	// interval is a time.Duration, which senders read too.
	interval      atomic.Int64
	_             [prefetch.LineBytes]byte
	lastSweepTime time.Duration

	windowStartTime time.Duration
	activeLinks     map[*link]struct{}
	frameCount      int
	writeCount      int

	// load is nil unless the flusher belongs to a Client.
	load      *loadReport
	peerCount atomic.Int64

	// timer is a timerfd, because Go timers have a resolution of 1 ms when
	// the process has no runnable goroutine.
	timer           *os.File
	timerDescriptor uintptr
	expirationCount [8]byte
	// usesRuntimeTimer is set for connections in memory, because a timerfd does not follow virtual time.
	usesRuntimeTimer atomic.Bool
}

func (p *pacer) getInterval() time.Duration { return time.Duration(p.interval.Load()) }

// waitForSweep returns when the next sweep may start.
func (p *pacer) waitForSweep() {
	now := readClock()
	p.updateInterval(now)
	if delay := p.lastSweepTime + p.getInterval() - now; delay > 0 {
		p.sleepFor(delay)
		now = readClock()
	}
	p.lastSweepTime = now
}

func (p *pacer) recordWrite(l *link, frameCount int) {
	if frameCount == 0 {
		return
	}
	if p.activeLinks == nil {
		p.activeLinks = map[*link]struct{}{}
	}
	p.activeLinks[l] = struct{}{}
	p.frameCount += frameCount
	p.writeCount++
}

func (p *pacer) updateInterval(now time.Duration) {
	elapsed := now - p.windowStartTime
	if elapsed < pacingWindow {
		return
	}
	interval := computeSweepInterval(elapsed, len(p.activeLinks), p.frameCount, p.writeCount)
	if p.load != nil {
		latency := time.Duration(p.load.replyLatency.Load())
		interval = max(interval, computeCongestionInterval(elapsed, latency, int(p.peerCount.Load()), p.frameCount, p.load.isOverloaded.Load()))
	}
	p.interval.Store(int64(interval))
	p.windowStartTime, p.frameCount, p.writeCount = now, 0, 0
	clear(p.activeLinks)
}

func computeSweepInterval(elapsed time.Duration, linkCount, frameCount, writeCount int) time.Duration {
	if float64(frameCount) <= minFramesPerWrite*float64(writeCount) {
		return 0
	}
	framesPerLink := float64(frameCount) / float64(linkCount) * float64(pacingWindow) / float64(elapsed)
	interval := time.Duration(framesPerLink * float64(intervalPerFrame))
	if interval < minSweepInterval {
		return 0
	}
	return min(interval, maxSweepInterval)
}

// sleepFor returns early on any error, which costs only batching.
func (p *pacer) sleepFor(delay time.Duration) {
	if p.usesRuntimeTimer.Load() {
		time.Sleep(delay)
		return
	}
	if p.timer == nil {
		descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
		if err != nil {
			return
		}
		p.timerDescriptor, p.timer = uintptr(descriptor), os.NewFile(uintptr(descriptor), "timerfd")
	}
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}
	_, _, errno := syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, p.timerDescriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	if errno == 0 {
		p.timer.Read(p.expirationCount[:])
	}
}

func (p *pacer) closeTimer() {
	if p.timer != nil {
		p.timer.Close()
	}
}
