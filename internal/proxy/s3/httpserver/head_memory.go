package httpserver

import (
	"bufio"
	"bytes"
	"cmp"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// maxIncompleteHeads bounds the requests that hold a goroutine and a reader while they wait for the rest of their head.
	maxIncompleteHeads = 4096
	// The requests in progress whose heads exceed maxUnchargedHeadLength have at most maxChargedHeadBytes in them.
	maxUnchargedHeadLength, maxChargedHeadBytes = 2 << 10, 32 << 20
)

// headResource is one of the limits that the heads of all requests share.
type headResource uint8

const (
	headBytes headResource = iota
	largeHeads
	headResourceCount
)

var headLimits = [headResourceCount]int64{headBytes: maxChargedHeadBytes, largeHeads: maxLargeHeadCount}

// headCharges is the part of Server.headUsage that the current request of a connection holds.
type headCharges struct {
	amounts [headResourceCount]atomic.Int64
	// startTime is the uptime of the first charge.
	startTime       atomic.Int64
	isAuthenticated atomic.Bool
}

// waitForHead is peekHead. Above maxIncompleteHeads it closes the connection that has waited longest, so that stalled
// clients do not keep new ones out.
func (w *worker) waitForHead(reader *bufio.Reader) ([]byte, error) {
	buffered, _ := reader.Peek(reader.Buffered())
	if head := findHead(buffered); head != nil {
		return head, nil
	}
	if len(buffered) > 0 && !bytes.Contains(bytes.TrimLeft(buffered, "\r\n"), []byte("\r\n\r\n")) {
		defer w.server.incompleteHeads.removeTransport(w.server.incompleteHeads.addTransport(w.socket.transport))
	}
	return peekHead(reader)
}

// callHandler charges the head, until releaseHead.
func (w *worker) callHandler() {
	w.exchange.ChargeMemory(len(w.head))
	w.server.config.Handler(&w.exchange)
}

// ChargeMemory counts length bytes that the handler holds like a part of the head, until the request ends. If they do not fit, it sets
// ExceedsHeadMemory and returns false.
func (e *Exchange) ChargeMemory(length int) bool {
	if length > maxUnchargedHeadLength && !e.worker.chargeHead(headBytes, int64(length)) {
		e.ExceedsHeadMemory = true
	}
	return !e.ExceedsHeadMemory
}

// MarkAuthenticated lets the request keep its charges while its client makes progress, until the handler ends.
func (e *Exchange) MarkAuthenticated() { e.worker.headCharges.isAuthenticated.Store(true) }

// acquireLargeHead counts the current request toward maxLargeHeadCount, until releaseHead.
func (w *worker) acquireLargeHead() bool {
	w.hasLargeHead = w.hasLargeHead || w.chargeHead(largeHeads, 1)
	return w.hasLargeHead
}

// chargeHead reports whether amount fits into the limit of resource, after evictions if necessary. Otherwise it charges nothing.
func (w *worker) chargeHead(resource headResource, amount int64) bool {
	usage := &w.server.headUsage[resource]
	if usage.Add(amount) > headLimits[resource] && !w.server.evictHeads(resource) {
		usage.Add(-amount)
		return false
	}
	if !w.hasHeadCharge {
		w.hasHeadCharge = true
		w.headCharges.startTime.Store(int64(getUptime()))
	}
	w.headCharges.amounts[resource].Add(amount)
	return true
}

// releaseHead ends the charges for the head of the current request, if it has any.
func (w *worker) releaseHead() {
	if w.hasHeadCharge {
		w.releaseHeadCharges()
	}
	if w.hasLargeHead {
		w.exchange.Headers = nil
	}
	w.hasHeadCharge, w.hasLargeHead = false, false
}

// releaseHeadCharges may be called by any goroutine.
func (c *connection) releaseHeadCharges() {
	for resource := range headLimits {
		c.server.headUsage[resource].Add(-c.headCharges.amounts[resource].Swap(0))
	}
}

// canEvictHead reports whether the request of c would end at once, and free its memory, if c were interrupted. An authenticated
// request must also have stalled for as long as the connection table requires. Any other could avoid that by sending single bytes.
func (c *connection) canEvictHead(now time.Duration) bool {
	if c.headCharges.isAuthenticated.Load() {
		return c.socket.getWaitTime(now) >= c.socket.stallTimeout/stallDivisor
	}
	return c.socket.waitStart.Load() != 0 || c.socket.isWriting.Load()
}

// evictHeads closes the oldest requests that hold resource while they wait for their clients, and reports whether its usage is then within its limit.
func (s *Server) evictHeads(resource headResource) bool {
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	usage, limit, now := &s.headUsage[resource], headLimits[resource], getUptime()
	if usage.Load() <= limit || time.Now().Before(s.nextHeadScan[resource]) {
		return usage.Load() <= limit
	}
	type candidate struct {
		*connection
		startTime int64
	}
	var candidates []candidate
	for c := range s.table.connections {
		if c.headCharges.amounts[resource].Load() > 0 && c.canEvictHead(now) {
			candidates = append(candidates, candidate{c, c.headCharges.startTime.Load()})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.startTime, b.startTime) })
	for _, c := range candidates {
		if usage.Load() <= limit-limit/evictionDivisor {
			return true
		}
		c.socket.transport.Interrupt()
		c.releaseHeadCharges()
	}
	hasRoom := usage.Load() <= limit
	if !hasRoom {
		s.nextHeadScan[resource] = time.Now().Add(scanInterval)
	}
	return hasRoom
}
