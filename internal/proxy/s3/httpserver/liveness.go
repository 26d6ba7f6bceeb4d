package httpserver

import "time"

// After a network outage, a kernel retransmits the request of a client that has long closed the connection, and its FIN
// follows only a round trip later. A request is no older than the previous response on its connection. Any other request
// needs a probe: the first bytes of the response, which the kernel of a closed socket answers with a reset.

const (
	// maxProofAge is the time for which a response or an acknowledged probe satisfies ConfirmClient.
	maxProofAge = 250 * time.Millisecond
	// statusLinePrefix starts every response.
	statusLinePrefix = "HTTP/1.1 "
	interimResponse  = statusLinePrefix + "100 Continue\r\n\r\n"
	// maxBytesBeforeProbe unacknowledged bytes, such as an interim response, leave room for a probe in the smallest send buffer.
	maxBytesBeforeProbe = 512
	// probeSegmentCount segments get an acknowledgement at once. That of a single one is delayed by 40 ms or more.
	probeSegmentCount                          = 2
	minProbePollInterval, maxProbePollInterval = 50 * time.Microsecond, 20 * time.Millisecond
)

// ConfirmClient reports whether the client had the connection open within the last maxProofAge. It may wait for a round
// trip, or for the stall timeout. The handler must not read the request body afterwards.
func (e *Exchange) ConfirmClient() bool {
	w := e.worker
	if e.HasProof(new(time.Duration), maxProofAge) {
		return true
	} else if !e.sendProbe() || !w.socket.waitForAcknowledgement() {
		return false
	}
	w.recordProbeAnswer()
	return true
}

// HasProof reports whether the client had the connection open within maxAge before the uptime *startTime, or later.
// It first replaces a *startTime of 0 by the present uptime.
func (e *Exchange) HasProof(startTime *time.Duration, maxAge time.Duration) bool {
	if *startTime == 0 {
		*startTime = getUptime()
	}
	return e.worker.proofTime != 0 && *startTime-e.worker.proofTime <= maxAge
}

// CanProbe reports whether the response has bytes left for PollProbe, or needs none because a probe is outstanding.
func (e *Exchange) CanProbe() bool {
	return e.Status != 0 || e.worker.probeTime != 0 || e.worker.sentPrefixLength+probeSegmentCount <= len(statusLinePrefix)
}

// PollProbe records the answer to the outstanding probe, or sends one if there is none. It does not block, because it
// writes only to a nearly empty send buffer. The handler must not read the request body afterwards.
func (e *Exchange) PollProbe() {
	w := e.worker
	if count, err := w.socket.transport.CountUnacknowledged(); err != nil || count > maxBytesBeforeProbe || e.IsDisconnected() {
		return
	} else if w.probeTime == 0 {
		e.sendProbe()
	} else if w.socket.writtenBytes-int64(count) > w.probeOffset {
		// After an odd number of earlier segments, the acknowledgement of the last one is delayed.
		w.recordProbeAnswer()
	}
}

// recordProbeAnswer dates the proof at the probe, because a closed socket still acknowledges what it had received before.
func (w *worker) recordProbeAnswer() { w.proofTime, w.probeTime = w.probeTime, 0 }

func (e *Exchange) sendProbe() (isSent bool) {
	w, now := e.worker, getUptime()
	w.probeOffset = w.socket.writtenBytes
	if w.body.isConsumed() {
		w.body.Read(nil) // It sends the interim response of an empty body.
	}
	for range probeSegmentCount {
		if !e.sendProbeSegment() {
			return false
		}
	}
	w.probeTime = now
	return true
}

func (e *Exchange) sendProbeSegment() bool {
	w := e.worker
	if e.Status != 0 {
		e.SendChunk(e.Status, []byte(" "))
		return e.IsSendingChunks()
	}
	if w.sentPrefixLength == len(statusLinePrefix) {
		return false
	}
	w.sentPrefixLength++
	return w.writeBody([]byte(statusLinePrefix[w.sentPrefixLength-1:w.sentPrefixLength])) == nil
}

// SendInterim sends 100 Continue, after which the probes have a new status line. It requires HTTP/1.1 and a Status of 0.
func (e *Exchange) SendInterim() (isSent bool) {
	w := e.worker
	unsent := interimResponse[w.sentPrefixLength:]
	w.sentPrefixLength = 0
	return w.writeBody([]byte(unsent)) == nil
}

// waitForAcknowledgement polls, because the kernel has no event for it.
func (s *socket) waitForAcknowledgement() bool {
	start := getUptime()
	s.waitStart.Store(int64(start))
	defer s.waitStart.Store(0)
	for interval := minProbePollInterval; ; interval = min(2*interval, maxProbePollInterval) {
		isLate := getUptime()-start > s.stallTimeout
		count, err := s.transport.CountUnacknowledged()
		if err != nil || s.transport.IsClosedByPeer() || count > 0 && isLate {
			return false
		} else if count == 0 {
			return true
		}
		time.Sleep(interval)
	}
}
