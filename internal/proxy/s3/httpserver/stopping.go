package httpserver

// IsStopping reports whether Shutdown has begun, and so waits for the handler. A handler that waits for an event must then return.
func (e *Exchange) IsStopping() bool { return e.worker.server.stopping.Err() != nil }
