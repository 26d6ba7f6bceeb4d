package engine

import "time"

const (
	// minTimeSlice bounds how long background work delays a request on an unsaturated server.
	minTimeSlice, maxTimeSlice = time.Millisecond, 10 * time.Millisecond
	// pauseDuration outlasts one pass of the scheduler, which polls the network only when no goroutine is runnable.
	pauseDuration = 50 * time.Microsecond
	stepsPerCheck = 32
	// Reading, verifying and copying bytesPerStep bytes takes about one step.
	bytesPerStep = 2 << 10
)

// timeSlice makes a background goroutine pause regularly. Otherwise two of them occupy two processors
// for 10 ms at a time, in which nothing reads the network. runtime.Gosched does not prevent that.
// The zero timeSlice never pauses.
type timeSlice struct {
	store     *Store
	end       time.Duration
	stepCount int
}

func (s *Store) beginTimeSlice() timeSlice {
	return timeSlice{store: s, end: s.getUptime() + minTimeSlice}
}

// advance counts steps of about a microsecond. The caller must hold no lock that a request needs.
func (t *timeSlice) advance(stepCount int) {
	t.stepCount += stepCount
	if t.stepCount >= stepsPerCheck && t.store != nil {
		t.stepCount = 0
		t.pauseIfExpired()
	}
}

// pauseIfExpired does not pause while writes wait for the work. The next slice is as long as the pause
// was, so that the work keeps its share of saturated processors.
func (t *timeSlice) pauseIfExpired() {
	s := t.store
	start := s.getUptime()
	if disk := s.capacity.disk.Load(); start < t.end || s.checkpointer.isBacklogged.Load() || s.isClosed.Load() || disk == nil || disk.isLow {
		return
	}
	time.Sleep(pauseDuration)
	now := s.getUptime()
	t.end = now + min(max(now-start, minTimeSlice), maxTimeSlice)
}
