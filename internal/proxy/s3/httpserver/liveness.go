package httpserver

import "time"

// After a network outage, a kernel retransmits the request of a client that has long closed the connection, and its FIN
// follows only a round trip later. A request is no older than the previous response on its connection. Any other request
// needs a probe: the first bytes of the response, which the kernel of a closed socket answers with a reset.

const (
	// maxProofAge is the time for which a response or an acknowledged probe shows that the client waits.
	maxProofAge = 250 * time.Millisecond
	// statusLinePrefix starts every response.
	statusLinePrefix = "HTTP/1.1 "
	// probeSegmentCount segments get an acknowledgement at once. That of a single one is delayed by 40 ms or more.
	probeSegmentCount                          = 2
	minProbePollInterval, maxProbePollInterval = 50 * time.Microsecond, 20 * time.Millisecond
)

// ConfirmClient reports whether the client had the connection open within the last maxProofAge. It may wait for a round
// trip, or for the stall timeout. The handler must not read the request body afterwards.
func (e *Exchange) ConfirmClient() bool {
	w := e.worker
	if w.proofTime != 0 && getUptime()-w.proofTime <= maxProofAge {
		return true
	}
	if w.body.isConsumed() {
		w.body.Read(nil) // It sends the interim response of an empty body.
	}
	for range probeSegmentCount {
		if !e.sendProbeSegment() {
			return false
		}
	}
	if !w.socket.waitForAcknowledgement() {
		return false
	}
	w.proofTime = getUptime()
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
