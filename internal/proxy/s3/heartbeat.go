package s3

import (
	"encoding/xml"
	"net/http"
	"strings"
	"sync"
	"time"
)

// interimResponsesHeader is set by a load balancer that forwards an unsolicited 100 Continue. nginx does not.
const interimResponsesHeader = "x-ecstore-interim-responses"

// heartbeat prevents a client's read timeout during a long operation. As in AWS, the response
// starts with 200 and the XML declaration, continues with spaces, and ends with a result or an error.
type heartbeat struct {
	// mutex gives the timer's goroutine the response until isStopped is set.
	mutex     sync.Mutex
	timer     *time.Timer
	isStopped bool
}

// startHeartbeat sends a heartbeat after each interval. The handler must then not use the request
// body or the response, except through sendDocument or by returning an error.
func (r *request) startHeartbeat(interval time.Duration) {
	if r.isLongOperation = true; !r.SupportsChunks() || r.heartbeat != nil {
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

// needsFinalStatus reports whether the client would take an early 200 for the success of its copy or completion. GDAL does,
// and may then delete the source. A client without a User-Agent may be an older GDAL.
func (r *request) needsFinalStatus() bool {
	userAgent := r.Headers.Get("user-agent")
	return r.key != "" && (userAgent == "" || strings.Contains(userAgent, "GDAL"))
}

// sendHeartbeat requires the mutex of r.heartbeat.
func (r *request) sendHeartbeat() (isSent bool) {
	if r.needsFinalStatus() {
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
