package rpc

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// linksPerFlusher exceeds the 14 servers of an object, so that one wake-up
// serves a whole fan-out in a small cluster.
const linksPerFlusher = 16

// flusher is a goroutine that writes the queues of many links with
// non-blocking system calls. Frames that arrive between two sweeps share a
// system call; journal/rpc-batching.md compares the alternatives.
type flusher struct {
	wakeup chan struct{}
	pacer  pacer
	// deferDelay is how long a deferred link waits for other traffic to flush it.
	deferDelay time.Duration

	mutex      sync.Mutex
	scheduled  []*link
	deferred   []*link
	deferTimer *time.Timer
}

func (f *flusher) scheduleLink(l *link) {
	f.mutex.Lock()
	f.scheduled = append(f.scheduled, l)
	isFirst := len(f.scheduled) == 1
	f.mutex.Unlock()
	if isFirst {
		select {
		case f.wakeup <- struct{}{}:
		default:
		}
	}
}

func (f *flusher) deferLink(l *link) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.deferred = append(f.deferred, l)
	if f.deferTimer == nil {
		f.deferTimer = time.AfterFunc(f.deferDelay, f.scheduleDeferredLinks)
	} else if len(f.deferred) == 1 {
		f.deferTimer.Reset(f.deferDelay)
	}
}

func (f *flusher) scheduleDeferredLinks() {
	f.mutex.Lock()
	links := f.deferred
	f.deferred = nil
	f.mutex.Unlock()
	for _, l := range links {
		l.mutex.Lock()
		l.isDeferred = false
		if l.hasFramesLocked() {
			l.scheduleFlushAndUnlock()
		} else {
			l.mutex.Unlock()
		}
	}
}

func (f *flusher) runSweeps(stop <-chan struct{}) {
	defer f.pacer.closeTimer()
	var links []*link
	for {
		select {
		case <-f.wakeup:
		case <-stop:
			return
		}
		f.pacer.waitForSweep()
		f.mutex.Lock()
		links, f.scheduled = f.scheduled, links[:0]
		f.mutex.Unlock()
		for _, l := range links {
			f.pacer.recordWrite(l, l.flushScheduled())
		}
		clear(links)
	}
}

// flusherPool starts flushers on demand, at most one per two processors.
type flusherPool struct {
	stop       <-chan struct{}
	deferDelay time.Duration
	// replyLatency is the value of Client.SetReplyLatency.
	replyLatency atomic.Int64

	mutex           sync.Mutex
	flushers        []*flusher
	assignmentCount int
}

// assignFlusher returns the flusher for a new peer or accepted connection.
func (p *flusherPool) assignFlusher() *flusher {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := p.assignmentCount / linksPerFlusher % max(1, runtime.GOMAXPROCS(0)/2)
	p.assignmentCount++
	for index >= len(p.flushers) {
		f := &flusher{wakeup: make(chan struct{}, 1), deferDelay: p.deferDelay}
		f.pacer.replyLatency = &p.replyLatency
		p.flushers = append(p.flushers, f)
		go f.runSweeps(p.stop)
	}
	p.flushers[index].pacer.peerCount.Add(1)
	return p.flushers[index]
}
