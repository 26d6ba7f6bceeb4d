package httpserver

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
		w.server.workers.submitWorker(w)
	}
}
