package engine

import (
	"math"
	"sync"
	"time"
)

// A store is busy while it writes busyBytesPerSecond, or busyBytes within one window. Below that it
// is idle, so that a trickle of changes, such as the cursors of repair, does not keep space allocated.
const (
	busyBytesPerSecond = 200 << 10
	busyBytes          = 1 << 20
	// churnPeriod is the time constant of activityMeter.recentBytes.
	churnPeriod = time.Minute
)

type activityMeter struct {
	mutex                 sync.Mutex
	windowStart, lastBusy time.Duration
	bytesAtWindowStart    int64
	// recentBytes is an exponentially decaying sum of the fragment bytes retired up to lastUpdate.
	recentBytes       float64
	lastUpdate        time.Duration
	bytesAtLastUpdate int64
}

func (m *activityMeter) getRecentBytes() int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return int64(m.recentBytes)
}

// isIdle takes the bytes written and retired since Open, and reports whether a whole window has not been busy.
func (m *activityMeter) isIdle(now time.Duration, writtenBytes, retiredBytes int64, window time.Duration) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.recentBytes = m.recentBytes*math.Exp(-float64(now-m.lastUpdate)/float64(churnPeriod)) + float64(retiredBytes-m.bytesAtLastUpdate)
	m.lastUpdate, m.bytesAtLastUpdate = now, retiredBytes
	isBusy := writtenBytes-m.bytesAtWindowStart > min(busyBytes, int64(window.Seconds()*busyBytesPerSecond))
	if isBusy {
		m.lastBusy = now
	}
	if isBusy || now-m.windowStart >= window {
		m.windowStart, m.bytesAtWindowStart = now, writtenBytes
	}
	return now-m.lastBusy >= window
}
