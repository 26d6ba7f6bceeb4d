package rpc

import "ecstore/internal/base/buffer"

// When a stalled sync ends, thousands of changes take their next step at once. So that reads do not queue behind them, the
// reader handles deferrable requests in short turns, between which it reads on and handles the others.
const (
	// A turn ends after maxTurnLength requests or maxTurnSize bytes, which take about half a millisecond.
	maxTurnLength = 4 * MaxBatchLength
	maxTurnSize   = serverReadSize / 2
	// maxBacklogSize bounds the memory of a requestBacklog, except for the requests of one more read.
	maxBacklogSize = 2 << 20
)

// requestBacklog holds the deferrable requests that wait for a turn, each with a pooled copy of its payload.
type requestBacklog struct {
	requests []Request
	size     int
}

func (b *requestBacklog) addRequests(requests []Request) {
	for _, request := range requests {
		payload := append(buffer.Get(len(request.Payload))[:0], request.Payload...)
		b.requests, b.size = append(b.requests, Request{request.Call, payload}), b.size+cap(payload)
	}
}

// releaseRequests removes the first count requests.
func (b *requestBacklog) releaseRequests(count int) {
	for _, request := range b.requests[:count] {
		b.size -= cap(request.Payload)
		buffer.Put(request.Payload)
	}
	clear(b.requests[:count])
	b.requests = b.requests[count:]
}

// separateRequests divides c.requests. A few requests stay in their order, because none of them waits long.
func (c *serverConnection) separateRequests() (urgent, deferred []Request) {
	isDeferrable := c.dialed.config.IsDeferrable
	if isDeferrable == nil || c.lane != LaneInteractive || len(c.requests) <= MaxBatchLength && len(c.backlog.requests) == 0 {
		return c.requests, nil
	}
	urgent, c.deferred = c.requests[:0], c.deferred[:0]
	for _, request := range c.requests {
		if isDeferrable(request.Payload) {
			c.deferred = append(c.deferred, request)
		} else {
			urgent = append(urgent, request)
		}
	}
	return urgent, c.deferred
}

// handleDeferredRequests runs one turn, and leaves the remainder of deferred in the backlog.
func (c *serverConnection) handleDeferredRequests(deferred []Request) error {
	if len(c.backlog.requests) == 0 {
		count := getTurnLength(deferred)
		c.backlog.addRequests(deferred[count:])
		return c.handleRequests(deferred[:count])
	}
	c.backlog.addRequests(deferred)
	count := getTurnLength(c.backlog.requests)
	defer c.backlog.releaseRequests(count)
	return c.handleRequests(c.backlog.requests[:count])
}

func getTurnLength(requests []Request) (count int) {
	for size := 0; count < min(len(requests), maxTurnLength) && size < maxTurnSize; count++ {
		size += len(requests[count].Payload)
	}
	return count
}
