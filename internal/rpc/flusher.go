package rpc

import (
	"runtime"
	"sync"
	"time"

	"ecstore/internal/base/prefetch"
)

// linksPerFlusher exceeds the 14 servers of an object, so that one wake-up
// serves a whole fan-out in a small cluster.
const linksPerFlusher = 16

// flusher is a goroutine that writes the queues of many links with
// non-blocking system calls. Frames that arrive between two sweeps share a
// system call; journal/rpc-batching.md compares the alternatives.
type flusher struct {
	wakeup  chan struct{}
	pacer   pacer
	_       [prefetch.LineBytes]byte
	staging stagingQueue

	mutex      sync.Mutex
	scheduled  []*link
	deferred   []*link
	deferTimer *time.Timer
	// deferTime is the ReadClock value at which deferTimer expires, or 0.
	deferTime time.Duration
}

func (f *flusher) scheduleLink(l *link) {
	f.mutex.Lock()
	f.scheduled = append(f.scheduled, l)
	isFirst := len(f.scheduled) == 1
	f.mutex.Unlock()
	if isFirst {
		f.requestSweep()
	}
}

func (f *flusher) requestSweep() {
	select {
	case f.wakeup <- struct{}{}:
	default:
	}
}

// deferLinkLocked has l examined by its dueTime. The caller holds the mutex of l.
func (f *flusher) deferLinkLocked(l *link) {
	dueTime := l.dueTime
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !l.isDeferred {
		f.deferred, l.isDeferred = append(f.deferred, l), true
	}
	if f.deferTime != 0 && f.deferTime <= dueTime {
		return
	}
	f.deferTime = dueTime
	if f.deferTimer == nil {
		f.deferTimer = time.AfterFunc(dueTime-ReadClock(), f.scheduleDeferredLinks)
	} else {
		f.deferTimer.Reset(dueTime - ReadClock())
	}
}

func (f *flusher) scheduleDeferredLinks() {
	f.mutex.Lock()
	links := f.deferred
	f.deferred, f.deferTime = nil, 0
	f.mutex.Unlock()
	now := ReadClock()
	for _, l := range links {
		l.mutex.Lock()
		l.isDeferred = false
		if l.dueTime != 0 && l.dueTime <= now {
			l.dueTime = 0
			l.scheduleFlushAndUnlock()
			continue
		}
		if l.dueTime != 0 {
			f.deferLinkLocked(l)
		}
		l.mutex.Unlock()
	}
}

func (f *flusher) runSweeps(stop <-chan struct{}) {
	defer f.pacer.timer.Close()
	var links []*link
	for {
		select {
		case <-f.wakeup:
		case <-stop:
			return
		}
		f.pacer.waitForSweep()
		f.staging.drainMessages()
		f.mutex.Lock()
		links, f.scheduled = f.scheduled, links[:0]
		f.mutex.Unlock()
		for _, l := range links {
			frameCount, callCount := l.flushScheduled()
			f.pacer.recordWrite(l, frameCount, callCount)
		}
		clear(links)
	}
}

// flusherPool starts flushers on demand, at most one per two processors.
type flusherPool struct {
	stop       <-chan struct{}
	congestion congestionSource

	mutex    sync.Mutex
	flushers []*flusher
}

// assignFlusher returns the flusher with the fewest links, or a new one if all have linksPerFlusher.
func (p *flusherPool) assignFlusher(lane Lane) *flusher {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var f *flusher
	for _, candidate := range p.flushers {
		if f == nil || candidate.pacer.peerCount.Load() < f.pacer.peerCount.Load() {
			f = candidate
		}
	}
	if f == nil || f.pacer.peerCount.Load() >= linksPerFlusher && len(p.flushers) < runtime.GOMAXPROCS(0)/2 {
		f = &flusher{wakeup: make(chan struct{}, 1)}
		f.pacer.congestion = &p.congestion
		p.flushers = append(p.flushers, f)
		go f.runSweeps(p.stop)
	}
	f.countLink(lane, 1)
	return f
}

// closeStagingQueues follows the closing of all links.
func (p *flusherPool) closeStagingQueues() {
	p.mutex.Lock()
	flushers := p.flushers
	p.mutex.Unlock()
	for _, f := range flushers {
		f.staging.closeQueue()
	}
}

// countLink counts the peers whose links the flusher sweeps, each by its link of LaneInteractive.
func (f *flusher) countLink(lane Lane, delta int64) {
	if lane == LaneInteractive {
		f.pacer.peerCount.Add(delta)
	}
}
