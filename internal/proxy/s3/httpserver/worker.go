package httpserver

import (
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// worker is the reusable memory of one request. A goroutine of the workerPool runs it, except while the request is suspended.
type worker struct {
	// connection is nil while the worker is idle.
	*connection
	// continuation is set by Exchange.Suspend. arrivalCount counts the return of the handler that has set it and
	// the call of Exchange.Resume, of which the second lets the request continue.
	continuation Continuation
	arrivalCount atomic.Int32

	exchange  Exchange
	body      requestBody
	keepAlive bool
	isHTTP11  bool
	input     input
	// sentPrefixLength bytes of the status line have been sent as probes.
	sentPrefixLength int
	// probeTime, if not 0, is the uptime before a probe whose answer has yet to be recorded.
	probeTime time.Duration
	// probeOffset is socket.writtenBytes before that probe.
	probeOffset int64
	// proofTime, if not 0, is the probeTime of the latest probe that the client has answered.
	proofTime time.Duration
	// responseTime and responseOffset are the uptime and socket.writtenBytes before the head of the response.
	responseTime   time.Duration
	responseOffset int64
	// head backs the strings of exchange.
	head         []byte
	hasLargeHead bool
	// hasHeadCharge is false while the request has added nothing to connection.headCharges.
	hasHeadCharge bool
}

var idleWorkers = sync.Pool{New: func() any { return new(worker) }}

// disposition says who has a connection once a worker stops.
type disposition uint8

const (
	// dispositionClose leaves the connection to be closed.
	dispositionClose disposition = iota
	// dispositionWatched means that the poller has it, so another worker may take it at once.
	dispositionWatched
	// dispositionSuspended means that Exchange.Resume has it and its worker, which another goroutine may take at once.
	dispositionSuspended
)

// serveConnection serves the requests that c has sent.
func serveConnection(c *connection) {
	w := idleWorkers.Get().(*worker)
	w.connection, w.input = c, input{stream: c}
	w.runUntilIdle()
}

// runUntilIdle continues the suspended request, if any, and serves those that follow it. Unless one is suspended, it then
// closes the connection or leaves it to the poller, and recycles w.
func (w *worker) runUntilIdle() {
	c, result := w.connection, dispositionClose
	defer func() {
		if cause := recover(); cause != nil {
			c.server.config.Logger.Error("request handler panicked", "cause", cause, "stack", string(debug.Stack()))
			// The store may still resume w, so it is not recycled.
			w.releaseHead()
		} else if result != dispositionSuspended {
			w.connection, w.input = nil, (input{})
			idleWorkers.Put(w)
		}
		if result == dispositionClose {
			c.releaseResources()
		}
	}()
	if w.continuation != nil || c.runHandshake() {
		result = w.serveRequests()
	}
}

func (w *worker) serveRequests() disposition {
	for hasServed := false; ; hasServed = true {
		if w.continuation != nil {
			w.continueRequest()
		} else if hasRequest, result := w.findRequest(hasServed); !hasRequest {
			return result
		} else if !w.startRequest() {
			return dispositionClose
		}
		for w.continuation != nil {
			if w.arrivalCount.Add(1) == 1 {
				return dispositionSuspended
			}
			w.continueRequest()
		}
		if !w.finishRequest() || !w.markIdle(w.server.config.IdleTimeout) {
			return dispositionClose
		}
	}
}

// findRequest reports whether the input has the first byte of a request, which w may serve. Otherwise result applies.
func (w *worker) findRequest(hasServed bool) (hasRequest bool, result disposition) {
	if hasServed && w.tlsInput == nil && !w.input.hasData() && w.socket.transport.WatchInput() {
		return false, dispositionWatched
	}
	w.socket.disableReadWait()
	err := w.input.fillBuffer()
	for ; err == syscall.EAGAIN; err = w.input.fillBuffer() {
		if w.socket.transport.WatchInput() {
			return false, dispositionWatched
		}
	}
	if hasServed {
		// A pipelining client would otherwise keep the processor for a whole time slice of the scheduler.
		runtime.Gosched()
	}
	return w.isIdle.Swap(false) && err == nil, dispositionClose
}

// startRequest reads a head and calls the handler. It returns false if it has rejected the head instead.
func (w *worker) startRequest() bool {
	w.sentPrefixLength, w.probeTime, w.proofTime = 0, 0, 0
	w.socket.waitStart.Store(0)
	w.socket.limitTotalRead(w.getHeadTimeout())
	if err := w.readHead(); err != nil {
		w.rejectHead(err)
		w.input, w.head, w.exchange = input{}, nil, Exchange{}
		w.lingerBeforeClose()
		w.releaseHead()
		return false
	}
	w.socket.limitEachRead()
	w.exchange.ExceedsConnectionLimit, w.keepAlive = w.isRefused, w.keepAlive && !w.isRefused
	w.callHandler()
	return true
}

func (w *worker) continueRequest() {
	continuation := w.continuation
	w.continuation = nil
	w.arrivalCount.Store(0)
	continuation.ContinueRequest()
}

// finishRequest follows the handler, and reports whether the connection is at the start of the next request.
func (w *worker) finishRequest() bool {
	defer w.releaseHead()
	w.headCharges.isAuthenticated.Store(false)
	if w.exchange.Status == 0 || w.exchange.unsentLength != 0 {
		return false
	}
	if w.keepAlive {
		err := w.body.discardRemainder()
		w.previousResponse = sentResponse{w.responseTime, w.socket.writtenBytes - w.responseOffset}
		if w.exchange.sentVersion != [16]byte{} {
			w.previousVersion = w.exchange.sentVersion
		}
		return err == nil
	}
	if !w.body.isConsumed() || w.input.hasData() {
		w.lingerBeforeClose()
	}
	return false
}
