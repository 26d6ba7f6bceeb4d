package httpserver

import (
	"errors"
	"net/http"
	"strconv"
	"time"
)

// The network can lose the FIN of a client, and after an outage a kernel retransmits the request of a client that has long
// closed the connection. Only a round trip shows that a client still waits. A probe therefore sends the next bytes of the
// response, which the kernel of an open socket acknowledges, and that of a closed one answers with a reset.

const (
	// statusLinePrefix starts every response, so its bytes can be sent before the status is known.
	statusLinePrefix  = "HTTP/1.1 "
	interimStatusLine = statusLinePrefix + "100 Continue\r\n"
	interimResponse   = interimStatusLine + "\r\n"
	// promisedPrefix starts a response after PromiseStatusOK. Any number of spaces can follow it in the reason phrase.
	promisedPrefix = statusLinePrefix + "200 "
	// maxPromisedPrefixLength has room for 1,200 probes, and keeps the head within the 4 KiB that nginx accepts by default.
	maxPromisedPrefixLength = 2400
	// maxBytesBeforeProbe unacknowledged bytes, such as an interim response, leave room for a probe in the smallest send buffer.
	maxBytesBeforeProbe = 512
	// probeSegmentCount segments get an acknowledgement at once. That of a single one is delayed by 40 ms or more.
	probeSegmentCount = 2
	// maxInterimProbeCount leaves one of the five interim responses that older Go clients accept for an Expect header.
	maxInterimProbeCount = 4
)

var (
	promisedPrefixBytes = []byte(promisedPrefix)
	// interimProbeSegments divides interimResponse at the end of a line, where a client takes the end of the stream for a lost connection.
	interimProbeSegments = [probeSegmentCount][]byte{[]byte(interimStatusLine), []byte("\r\n")}
	errStatusPromised    = errors.New("the probes of the client have already sent the status 200")
)

// WasConnectedWithin reports whether the client has answered a probe that was sent at the uptime *startTime or later.
// It first replaces a *startTime of 0 by the present uptime.
func (e *Exchange) WasConnectedWithin(startTime *time.Duration) bool {
	if *startTime == 0 {
		*startTime = getUptime()
	}
	return e.worker.proofTime >= *startTime
}

// sentResponse says that length bytes were written at the uptime startTime or later.
type sentResponse struct {
	startTime time.Duration
	length    int64
}

// GetProofAge returns the age of the previous response on the connection, if the client has acknowledged a byte of it. That
// response is then an answered probe. Any goroutine may call it.
func (e *Exchange) GetProofAge() (age time.Duration, hasProof bool) {
	previous := &e.worker.previousResponse
	if previous.length == 0 {
		return 0, false
	}
	// The count may include bytes of the present response, which can only hide a proof.
	count, err := e.worker.socket.transport.CountUnacknowledged()
	return getUptime() - previous.startTime, err == nil && int64(count) < previous.length
}

// RecordVersion notes that the response shows the version id of an object.
func (e *Exchange) RecordVersion(id [16]byte) { e.sentVersion = id }

// GetPreviousVersion returns the argument of the latest RecordVersion for an earlier response on the connection, or zero.
func (e *Exchange) GetPreviousVersion() [16]byte { return e.worker.previousVersion }

// PromiseStatusOK lets the probes continue beyond the status code, for a response whose head cannot be sent yet. Once they
// have, a response with another status aborts the connection. It ends UseInterimProbes, and must not follow an unanswered probe.
func (e *Exchange) PromiseStatusOK() {
	e.isStatusPromised, e.usesInterimProbes, e.interimProbeCount = true, false, 0
}

// HasSentStatusOK reports whether the status 200 has begun, although Status is still 0.
func (e *Exchange) HasSentStatusOK() bool {
	return e.Status == 0 && e.worker.sentPrefixLength > len(statusLinePrefix)
}

// ExtendStatusLine sends one more byte of the status line, as a probe does. It requires PromiseStatusOK and a Status of 0.
func (e *Exchange) ExtendStatusLine() (isSent bool) {
	w := e.worker
	offset := min(w.sentPrefixLength, len(promisedPrefix)-1)
	w.sentPrefixLength++
	return w.writeBody(promisedPrefixBytes[offset:offset+1]) == nil
}

// UseInterimProbes makes each probe a whole 100 Continue, so that a crash of the server leaves no partial status line. The
// peer must accept an unsolicited interim response. It has no effect with HTTP/1.0, and must precede the first probe.
func (e *Exchange) UseInterimProbes() { e.usesInterimProbes = e.worker.isHTTP11 }

// CanProbe reports whether the response has bytes left for PollProbe, or needs none because a probe is outstanding.
func (e *Exchange) CanProbe() bool {
	maxLength := len(statusLinePrefix)
	if e.isStatusPromised {
		maxLength = maxPromisedPrefixLength
	}
	hasBytes := e.worker.sentPrefixLength+probeSegmentCount <= maxLength && e.interimProbeCount < maxInterimProbeCount
	return e.Status != 0 || e.worker.probeTime != 0 || hasBytes
}

// PollProbe records the answer to the outstanding probe, or sends one if there is none. It does not block, because it
// writes only to a nearly empty send buffer. It requires CanProbe, and the handler must not read the request body afterwards.
func (e *Exchange) PollProbe() {
	w := e.worker
	if count, err := w.socket.transport.CountUnacknowledged(); err != nil || count > maxBytesBeforeProbe {
		return
	} else if w.probeTime == 0 {
		e.sendProbe()
	} else if w.socket.writtenBytes-int64(count) > w.probeOffset && !e.IsCanceled() {
		// After an odd number of earlier segments, the acknowledgement of the last one is delayed.
		// The proof is dated at the probe, because a closed socket still acknowledges what it had received before.
		w.proofTime, w.probeTime = w.probeTime, 0
	}
}

func (e *Exchange) sendProbe() {
	w, now := e.worker, getUptime()
	w.probeOffset = w.socket.writtenBytes
	if w.body.isConsumed() {
		w.body.Read(nil) // It sends the interim response of an empty body.
	}
	for segmentIndex := range probeSegmentCount {
		if !e.sendProbeSegment(segmentIndex) {
			return
		}
	}
	if e.usesInterimProbes {
		e.interimProbeCount++
	}
	w.probeTime = now
}

func (e *Exchange) sendProbeSegment(segmentIndex int) bool {
	w := e.worker
	if e.Status != 0 {
		e.SendChunk(e.Status, []byte(" "))
		return e.IsSendingChunks()
	}
	if e.usesInterimProbes {
		return w.writeBody(interimProbeSegments[segmentIndex]) == nil
	}
	return e.ExtendStatusLine()
}

// appendStatusLine appends the part of the status line that the probes have not sent.
func (w *worker) appendStatusLine(head []byte, status int) ([]byte, error) {
	switch {
	case w.sentPrefixLength <= len(statusLinePrefix):
		head = append(head, statusLinePrefix[w.sentPrefixLength:]...)
		head = append(strconv.AppendInt(head, int64(status), 10), ' ')
	case status == http.StatusOK:
		head = append(head, promisedPrefix[min(w.sentPrefixLength, len(promisedPrefix)):]...)
	default:
		return head, errStatusPromised
	}
	return append(append(head, http.StatusText(status)...), "\r\n"...), nil
}

// SendInterim sends 100 Continue, after which the probes have a new status line. It requires HTTP/1.1 and a Status of 0.
func (e *Exchange) SendInterim() (isSent bool) {
	w := e.worker
	unsent := interimResponse[w.sentPrefixLength:]
	w.sentPrefixLength, e.interimProbeCount = 0, 0
	return w.writeBody([]byte(unsent)) == nil
}
