package s3

import (
	"encoding/xml"
	"net/http"
	"sync"
	"time"

	"ecstore/internal/control/catalog"
)

// interimResponsesHeader is set by a load balancer that forwards an unsolicited 100 Continue. nginx does not.
const interimResponsesHeader = "x-ecstore-interim-responses"

// maxHeadHeartbeatCount heartbeats can precede the head of a response that will have a version ID. With the default interval the head
// then follows after 50 s, which is below the 60 s for which minio-go, and boto3 behind a load balancer, wait for it.
const maxHeadHeartbeatCount = 4

// heartbeat prevents a client's read timeout during a long operation. As in AWS, the response
// starts with 200 and the XML declaration, continues with spaces, and ends with a result or an error.
// Without acceptsEarlyStatus, the only heartbeats are the interim responses that a load balancer asks for.
type heartbeat struct {
	// mutex gives the timer's goroutine the response until isStopped is set.
	mutex     sync.Mutex
	timer     *time.Timer
	isStopped bool
	// headCount is the number of further heartbeats that leave the head of the response unsent.
	headCount int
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
	if r.acceptsEarlyStatus() && r.returnsWrittenVersionID() {
		h.headCount = maxHeadHeartbeatCount
		r.PromiseStatusOK()
	}
	h.timer = time.AfterFunc(interval, func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		if h.isStopped {
			return
		}
		h.headCount--
		if h.headCount >= 0 && r.Status == 0 && r.sendHeadHeartbeat() || r.sendHeartbeat() {
			h.timer.Reset(interval)
		}
	})
}

// returnsWrittenVersionID reports whether r, which has heartbeats, is a CopyObject or a completion whose version has an ID.
func (r *request) returnsWrittenVersionID() bool {
	return r.key != "" && r.bucket.Versioning.Status == catalog.VersioningEnabled && r.query.Get("partNumber") == ""
}

// sendHeadHeartbeat requires the mutex of r.heartbeat. A load balancer forwards no part of a head, but may forward an interim response.
func (r *request) sendHeadHeartbeat() (isSent bool) {
	if r.Headers.Get(interimResponsesHeader) != "" && !r.HasSentStatusOK() {
		return r.SendInterim()
	}
	return r.ExtendStatusLine()
}

// sendHeartbeat requires the mutex of r.heartbeat.
func (r *request) sendHeartbeat() (isSent bool) {
	if !r.acceptsEarlyStatus() {
		return r.Headers.Get(interimResponsesHeader) != "" && r.SendInterim()
	}
	return r.sendEarlyChunk()
}

// sendEarlyChunk begins or continues the body of a 200 whose outcome follows.
func (r *request) sendEarlyChunk() (isSent bool) {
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
