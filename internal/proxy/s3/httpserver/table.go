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
	// minIdleTime keeps an eviction from racing with the next request of a busy client. It is also how long
	// a new connection waits for room.
	minIdleTime = time.Second
	// A request can be evicted once its client has stalled for 1/stallDivisor of the stall timeout.
	stallDivisor = 6
	// Each scan evicts up to 1/evictionDivisor of the limit.
	evictionDivisor = 128
	scanInterval    = 5 * time.Millisecond
)

// connectionTable bounds the open connections. When it is full, those that have waited longest for their
// clients make room for new ones.
type connectionTable struct {
	limit       int
	descriptors *descriptor.Quota

	mutex        sync.Mutex
	connections  map[*connection]struct{}
	refusedCount int
	// fullSince is the first, and lastFailure the latest, of the consecutive failures of tryAdd.
	fullSince, lastFailure, nextScan time.Time
}

func newConnectionTable(descriptors *descriptor.Quota) *connectionTable {
	// A sixteenth of the quota remains for spool files.
	limit := int(min(descriptors.Limit-descriptors.Limit/16, maxConnections))
	return &connectionTable{limit: limit, descriptors: descriptors, connections: map[*connection]struct{}{}}
}

// addConnection reports whether c may be served, until removeConnection. It may set c.isRefused.
func (t *connectionTable) addConnection(c *connection) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for !t.tryAdd(c) {
		if t.evictConnections(); t.isRefusing() {
			if c.isRefused = t.refusedCount < maxRefusedConnections; c.isRefused {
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
	if len(t.connections) < t.limit && t.descriptors.TryAcquire() {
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
	return time.Since(t.lastFailure) <= minIdleTime && t.lastFailure.Sub(t.fullSince) > minIdleTime+minIdleTime/4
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
	for _, c := range candidates[:min(len(candidates), 1+t.limit/evictionDivisor)] {
		if len(idle) == 0 || c.isIdle.Swap(false) {
			c.socket.transport.Interrupt()
		}
	}
}

// CheckReady fails while the server refuses new connections.
func (s *Server) CheckReady() error {
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	if s.table.isRefusing() {
		return fmt.Errorf("new connections are refused, because all %d are busy", len(s.table.connections))
	}
	return nil
}
