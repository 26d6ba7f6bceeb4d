package httpserver

import (
	"unsafe"

	"ecstore/internal/base/prefetch"
	"ecstore/internal/s3api/httpheader"
)

// Continuation is the rest of a handler that has called Exchange.Suspend.
type Continuation interface {
	// ContinueRequest has the duties of a handler, and so may suspend the request again.
	ContinueRequest()
}

// Suspend lets the handler return without a response, so that the request waits without a goroutine. One call of
// Resume must belong to each call of Suspend.
func (e *Exchange) Suspend(continuation Continuation) { e.worker.continuation = continuation }

// Resume has the continuation called once the handler has returned. It does not block, and any goroutine may
// call it, even before Suspend.
func (e *Exchange) Resume() {
	if w := e.worker; w.arrivalCount.Add(1) == 2 {
		w.pool.submitWorker(w)
	}
}

// continuationPrefetchSize covers the part of a handler's state that a GET uses.
const continuationPrefetchSize = 896

// prefetchRequest overlaps the cache misses of a resumed request, which another processor has started.
func (w *worker) prefetchRequest() {
	prefetch.OwnInterface(w.continuation, continuationPrefetchSize)
	prefetch.OwnValue(w.connection)
	prefetch.LoadRange(uintptr(unsafe.Pointer(unsafe.SliceData(w.exchange.Headers))), uintptr(len(w.exchange.Headers))*unsafe.Sizeof(httpheader.Field{}))
	prefetch.OwnRange(uintptr(unsafe.Pointer(unsafe.SliceData(w.exchange.headerLines))), uintptr(min(cap(w.exchange.headerLines), continuationPrefetchSize)))
}
