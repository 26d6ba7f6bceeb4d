package s3

import (
	"io"
	"sync"
	"time"

	"ecstore/internal/object"
)

// withheldLength bytes last for 320 s at the default interval, which exceeds a download's waits for memory and for a server.
const withheldLength = 64

// streamRange sends selected from body. With X-Ecstore-Heartbeat, a started response is silent for at most half
// of HeartbeatInterval, so that a gateway's read timeout can distinguish a slow download from a stopped proxy.
func (r *request) streamRange(status int, body object.Body, selected byteRange) error {
	stream := r.Stream(status, selected.length)
	if r.Headers.Get("x-ecstore-heartbeat") == "" {
		return body.WriteRange(stream, selected.offset, selected.length)
	}
	writer := &heartbeatWriter{destination: stream, interval: r.config.HeartbeatInterval / 2, remainingLength: selected.length}
	defer writer.stopTimer()
	return body.WriteRange(writer, selected.offset, selected.length)
}

// heartbeatWriter withholds the end of each write but the last, and sends one of those bytes after each interval without a write.
type heartbeatWriter struct {
	destination     io.Writer
	interval        time.Duration
	remainingLength int64

	// mutex guards the writes to destination and the fields below.
	mutex    sync.Mutex
	withheld []byte
	timer    *time.Timer
	err      error
}

func (w *heartbeatWriter) Write(data []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	sendLength := len(w.withheld) + len(data)
	w.remainingLength -= int64(len(data))
	if w.remainingLength > 0 {
		sendLength = max(0, sendLength-withheldLength)
	}
	releasedLength := min(sendLength, len(w.withheld))
	w.sendBytes(w.withheld[:releasedLength])
	w.sendBytes(data[:sendLength-releasedLength])
	if w.err != nil {
		return 0, w.err
	}
	w.withheld = append(w.withheld[releasedLength:], data[sendLength-releasedLength:]...)
	w.resetTimer()
	return len(data), nil
}

func (w *heartbeatWriter) sendBytes(data []byte) {
	if w.err == nil && len(data) > 0 {
		_, w.err = w.destination.Write(data)
	}
}

func (w *heartbeatWriter) resetTimer() {
	if w.timer != nil {
		w.timer.Reset(w.interval)
	} else if len(w.withheld) > 0 {
		w.timer = time.AfterFunc(w.interval, w.sendHeartbeat)
	}
}

func (w *heartbeatWriter) sendHeartbeat() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.withheld) > 0 {
		w.sendBytes(w.withheld[:1])
		w.withheld = w.withheld[1:]
		w.resetTimer()
	}
}

// stopTimer returns destination to the handler.
func (w *heartbeatWriter) stopTimer() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.withheld = nil
	if w.timer != nil {
		w.timer.Stop()
	}
}
