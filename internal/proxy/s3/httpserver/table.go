package httpserver

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"ecstore/internal/base/descriptor"
)

const (
	// maxConnections bounds memory: each connection may have a request, which holds a goroutine and its buffers.
	maxConnections = 16384
	// maxRefusedConnections more are accepted only to send them a refusal.
	maxRefusedConnections = 32
	// minIdleTime keeps an eviction from racing with the next request of a busy client.
	minIdleTime = time.Second
	// maxAcceptDelay is how long a new connection waits for room, including its time in the listen queue.
	maxAcceptDelay = minIdleTime + minIdleTime/4
	// A request can be evicted once its client has stalled for 1/stallDivisor of the stall timeout.
	stallDivisor = 6
	// Each scan evicts up to 1/evictionDivisor of the limit.
	evictionDivisor = 128
	scanInterval    = 5 * time.Millisecond
)

// connectionTable bounds the open connections. When it is full, those that have waited longest for their
// clients make room for new ones.
type connectionTable struct {
	descriptors *descriptor.Quota

	mutex        sync.Mutex
	connections  map[*connection]struct{}
	refusedCount int
	// fullSince is the first, and lastFailure the latest, of the consecutive failures of tryAdd.
	fullSince, lastFailure, nextScan time.Time
	// lastOverdue is when a connection was last refused after maxAcceptDelay, although others may have found room meanwhile.
	lastOverdue time.Time
	// hasCandidates says that the last scan left connections to evict.
	hasCandidates bool
}

func newConnectionTable(descriptors *descriptor.Quota) *connectionTable {
	return &connectionTable{descriptors: descriptors, connections: map[*connection]struct{}{}}
}

// getLimit leaves a sixteenth of the quota for spool files.
func (t *connectionTable) getLimit() int {
	quota := t.descriptors.GetLimit()
	return int(min(quota-quota/16, maxConnections))
}

// addConnection reports whether c may be served, until removeConnection. It may set c.isRefused.
func (t *connectionTable) addConnection(c *connection) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for !t.tryAdd(c) {
		t.evictConnections()
		isOverdue := !t.hasCandidates && c.socket.transport.GetSendIdleTime() > maxAcceptDelay
		if isOverdue {
			t.lastOverdue = time.Now()
		}
		if isOverdue || t.isRefusing() {
			c.isRefused = t.refusedCount < maxRefusedConnections
			if c.isRefused {
				t.refusedCount++
			}
			return c.isRefused
		}
		t.mutex.Unlock()
		time.Sleep(scanInterval)
		t.mutex.Lock()
	}
	return true
}

func (t *connectionTable) tryAdd(c *connection) bool {
	if len(t.connections) < t.getLimit() && t.descriptors.TryAcquire() {
		t.connections[c], t.lastFailure = struct{}{}, time.Time{}
		return true
	}
	now := time.Now()
	if now.Sub(t.lastFailure) > minIdleTime {
		t.fullSince = now
	}
	t.lastFailure = now
	return false
}

func (t *connectionTable) isRefusing() bool {
	return time.Since(t.lastFailure) <= minIdleTime && t.lastFailure.Sub(t.fullSince) > maxAcceptDelay
}

func (t *connectionTable) removeConnection(c *connection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if c.isRefused {
		t.refusedCount--
	} else {
		delete(t.connections, c)
		t.descriptors.Release()
	}
}

// evictExcess starts to make room if the limit has fallen below the number of connections.
func (t *connectionTable) evictExcess() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.connections) >= t.getLimit() {
		t.evictConnections()
	}
}

// evictConnections closes the oldest idle connections or, if there is none, the oldest stalled ones.
func (t *connectionTable) evictConnections() {
	if time.Now().Before(t.nextScan) {
		return
	}
	t.nextScan = time.Now().Add(scanInterval)
	type candidate struct {
		*connection
		waitTime time.Duration
	}
	var idle, stalled []candidate
	now := getUptime()
	for c := range t.connections {
		if waitTime := c.socket.getWaitTime(now); c.isIdle.Load() && waitTime >= minIdleTime {
			idle = append(idle, candidate{c, waitTime})
		} else if waitTime >= c.socket.stallTimeout/stallDivisor {
			stalled = append(stalled, candidate{c, waitTime})
		}
	}
	candidates := idle
	if len(idle) == 0 {
		candidates = stalled
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.waitTime, a.waitTime) })
	limit := t.getLimit()
	count := min(len(candidates), 1+limit/evictionDivisor+max(len(t.connections)-limit, 0))
	t.hasCandidates = len(idle)+len(stalled) > count
	for _, c := range candidates[:count] {
		if len(idle) == 0 || c.isIdle.Swap(false) {
			c.socket.transport.Interrupt()
		}
	}
}

// CheckReady fails while the server refuses new connections.
func (s *Server) CheckReady() error {
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	if s.table.isRefusing() || time.Since(s.table.lastOverdue) <= minIdleTime {
		return fmt.Errorf("new connections are refused, because all %d are busy", len(s.table.connections))
	}
	return nil
}
