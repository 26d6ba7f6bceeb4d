package httpserver

import (
	"runtime"
	"runtime/debug"
	"syscall"
	"time"
)

// worker is a goroutine with the reusable memory of one request.
type worker struct {
	wakeup chan struct{}
	// connection is nil while the worker is idle.
	*connection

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
	// head backs the strings of exchange.
	head         []byte
	hasLargeHead bool
}

// serveConnection serves the requests that c has sent, and then closes it or leaves it to the poller.
func (w *worker) serveConnection(c *connection) {
	w.connection, w.input = c, input{stream: c}
	isWatched := false
	defer func() {
		if cause := recover(); cause != nil {
			c.server.config.Logger.Error("request handler panicked", "cause", cause, "stack", string(debug.Stack()))
		}
		w.connection, w.input = nil, (input{})
		if !isWatched {
			c.releaseResources()
		}
	}()
	isWatched = c.runHandshake() && w.serveRequests()
}

// serveRequests returns true once the poller has the connection, which another worker may then take at once.
func (w *worker) serveRequests() (isWatched bool) {
	for hasServed := false; ; {
		w.socket.disableReadWait()
		err := w.input.fillBuffer()
		if err == syscall.EAGAIN {
			if w.socket.transport.WatchInput() {
				return true
			}
			continue
		}
		if hasServed {
			// A pipelining client would otherwise keep the processor for a whole time slice of the scheduler.
			runtime.Gosched()
		}
		hasServed = true
		if !w.isIdle.Swap(false) || err != nil || !w.serveRequest() || !w.markIdle(w.server.config.IdleTimeout) {
			return false
		}
	}
}

// serveRequest reports whether the connection is at the start of the next request.
func (w *worker) serveRequest() bool {
	defer w.releaseLargeHead()
	w.sentPrefixLength, w.probeTime, w.proofTime = 0, 0, 0
	w.socket.waitStart.Store(0)
	w.socket.limitTotalRead(w.getHeadTimeout())
	if err := w.readHead(); err != nil {
		w.rejectHead(err)
		w.input, w.head, w.exchange = input{}, nil, Exchange{}
		w.lingerBeforeClose()
		return false
	}
	w.socket.limitEachRead()
	w.exchange.ExceedsConnectionLimit, w.keepAlive = w.isRefused, w.keepAlive && !w.isRefused
	w.callHandler()
	if w.exchange.Status == 0 || w.exchange.unsentLength != 0 {
		return false
	}
	if w.keepAlive {
		err := w.body.discardRemainder()
		// A pipelined request was sent before the response arrived.
		if w.exchange.sentVersion != [16]byte{} && !w.input.hasData() {
			w.receivedVersion = w.exchange.sentVersion
		}
		return err == nil
	}
	if !w.body.isConsumed() || w.input.hasData() {
		w.lingerBeforeClose()
	}
	return false
}
