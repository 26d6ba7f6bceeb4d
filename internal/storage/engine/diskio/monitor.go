package diskio

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A period of a CallMonitor ends after maxPeriodMissCount misses of the page cache, or after maxPeriodDuration.
	maxPeriodMissCount = 16
	maxPeriodDuration  = 50 * time.Millisecond
)

// monitorOrigin is the origin of CallMonitor.periodEnd.
var monitorOrigin = time.Now()

// CallMonitor keeps the non-blocking reads off a disk that has stopped. Such a read starts the I/O of a miss, and does
// block once the queue of the device is full. Its caller may be the reader of a connection that all disks of a host share.
//
// The reads are allowed in periods, and a period begins only when the blocking calls of the last but one have returned.
// Every miss is repeated by a blocking call, so a disk that completes nothing gets the misses of about three periods.
type CallMonitor struct {
	// callCounts has the blocking calls in progress, by the parity of the period in which they began.
	callCounts [2]atomic.Int32
	period     atomic.Uint32
	periodEnd  atomic.Int64
	missCount  atomic.Int32
	// mutex serializes the starts of periods.
	mutex sync.Mutex
}

// BeginCall precedes a blocking read, write or sync, and returns the argument of EndCall.
func (m *CallMonitor) BeginCall() (parity uint32) {
	parity = m.period.Load() % 2
	m.callCounts[parity].Add(1)
	return parity
}

func (m *CallMonitor) EndCall(parity uint32) { m.callCounts[parity].Add(-1) }

func (m *CallMonitor) isPeriodOver(now time.Duration) bool {
	return m.missCount.Load() >= maxPeriodMissCount || int64(now) >= m.periodEnd.Load()
}

// admitRead reports whether a non-blocking read may start.
func (m *CallMonitor) admitRead() bool {
	now := time.Since(monitorOrigin)
	if !m.isPeriodOver(now) {
		return true
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.isPeriodOver(now) {
		return true
	}
	if m.callCounts[(m.period.Load()+1)%2].Load() != 0 {
		return false
	}
	// After a time without reads, a call of the period that ends may have stalled long ago. The next period is then empty.
	wasIdle := int64(now-maxPeriodDuration) > m.periodEnd.Load()
	if previous := m.period.Add(1) - 1; m.callCounts[previous%2].Load() != 0 && wasIdle {
		m.periodEnd.Store(int64(now))
		return false
	}
	m.missCount.Store(0)
	m.periodEnd.Store(int64(now + maxPeriodDuration))
	return true
}

// ReadCached is readCached, if the read is admitted. A file in memory has no device.
func (m *CallMonitor) ReadCached(file *vfs.File, descriptor uintptr, buffer []byte, offset int64) (count int) {
	if descriptor != vfs.InvalidFd && !m.admitRead() {
		return 0
	}
	count = readCached(file, descriptor, buffer, offset)
	if count < len(buffer) {
		m.missCount.Add(1)
	}
	return count
}
