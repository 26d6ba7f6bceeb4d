package s3

import (
	"encoding/xml"
	"net/http"
	"sync"
	"time"
)

// interimResponsesHeader is set by a load balancer that forwards an unsolicited 100 Continue. nginx does not.
const interimResponsesHeader = "x-ecstore-interim-responses"

// heartbeat prevents a client's read timeout during a long operation. As in AWS, the response
// starts with 200 and the XML declaration, continues with spaces, and ends with a result or an error.
// Without acceptsEarlyStatus, the only heartbeats are the interim responses that a load balancer asks for.
type heartbeat struct {
	// mutex gives the timer's goroutine the response until isStopped is set.
	mutex     sync.Mutex
	timer     *time.Timer
	isStopped bool
}

// startHeartbeat sends a heartbeat after each interval. The handler must then not use the request
// body or the response, except through sendDocument or by returning an error.
func (r *request) startHeartbeat(interval time.Duration) {
	if !r.SupportsChunks() || r.heartbeat != nil {
		return
	}
	h := &heartbeat{}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	r.heartbeat = h
	h.timer = time.AfterFunc(interval, func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		if h.isStopped {
			return
		}
		if r.sendHeartbeat() {
			h.timer.Reset(interval)
		}
	})
}

// sendHeartbeat requires the mutex of r.heartbeat.
func (r *request) sendHeartbeat() (isSent bool) {
	if !r.acceptsEarlyStatus() {
		return r.Headers.Get(interimResponsesHeader) != "" && r.SendInterim()
	}
	data := " "
	if r.Status == 0 {
		r.AddHeaderLines(xmlContentType)
		data = xml.Header
	}
	r.SendChunk(http.StatusOK, []byte(data))
	return r.IsSendingChunks()
}

// stopHeartbeat returns the response to the handler. It does nothing without a running heartbeat.
func (r *request) stopHeartbeat() {
	if h := r.heartbeat; h != nil {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.timer.Stop()
		h.isStopped, r.heartbeat = true, nil
	}
}
