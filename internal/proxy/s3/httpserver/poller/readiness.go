package poller

import (
	"os"
	"sync/atomic"
	"time"
)

// The states of a readiness.
const (
	// stateDrained means that no event has followed the last system call.
	stateDrained int32 = iota
	stateReady
	// stateAwaited and stateWatched are stateDrained during waitForEvent and after Socket.WatchInput.
	stateAwaited
	stateWatched
)

// readiness passes the edge-triggered events of one direction of a socket to the goroutine that uses it.
type readiness struct {
	state  atomic.Int32
	wakeup chan struct{}
	timer  *time.Timer
}

func (r *readiness) recordEvent() (wasWatched bool) {
	previous := r.state.Swap(stateReady)
	if previous == stateAwaited {
		r.wakeup <- struct{}{}
	}
	return previous == stateWatched
}

// waitForEvent returns at once in stateReady.
func (r *readiness) waitForEvent(timeout time.Duration) error {
	if r.wakeup == nil {
		r.wakeup, r.timer = make(chan struct{}, 1), time.NewTimer(0)
	}
	if !r.state.CompareAndSwap(stateDrained, stateAwaited) {
		return nil
	}
	r.timer.Reset(timeout)
	select {
	case <-r.wakeup:
	case <-r.timer.C:
		if r.state.CompareAndSwap(stateAwaited, stateDrained) {
			return os.ErrDeadlineExceeded
		}
		<-r.wakeup
	}
	return nil
}
