// Package harddisk gives the files below one directory the timing of a hard disk without a page cache, and counts
// the seeks. The files stay on the underlying file system, so the emulation needs no privilege.
//
// The disk serves one access at a time, in order of arrival. An access costs its transfer time, and one seek unless it
// starts shortly after the end of the previous access in the same file. A write reaches the disk at the next sync of its file.
package harddisk

import (
	"sync"
	"time"
)

const (
	// SeekDuration is the mean time of positioning the head and of waiting for the sector.
	SeekDuration = 8 * time.Millisecond
	// BytesPerSecond is the sequential rate.
	BytesPerSecond = 200e6
	// maxGapBytes is the longest forward gap that the head passes over without a seek.
	maxGapBytes = 512 << 10
)

// Counters totals the accesses of a Disk.
type Counters struct {
	ReadSeekCount  int64 `json:"read_seeks"`
	WriteSeekCount int64 `json:"write_seeks"`
	ReadBytes      int64 `json:"read_bytes"`
	WrittenBytes   int64 `json:"written_bytes"`
	// BusyDuration is the time that the accesses take, without their time in the queue.
	BusyDuration time.Duration `json:"busy_nanoseconds"`
}

// Add adds factor times other to c.
func (c *Counters) Add(other Counters, factor int64) {
	c.ReadSeekCount += factor * other.ReadSeekCount
	c.WriteSeekCount += factor * other.WriteSeekCount
	c.ReadBytes += factor * other.ReadBytes
	c.WrittenBytes += factor * other.WrittenBytes
	c.BusyDuration += time.Duration(factor) * other.BusyDuration
}

// Disk is one emulated disk. The zero value is ready, and safe for concurrent use.
type Disk struct {
	// SkipsDelays makes the disk count without waiting. It must be set before the first access.
	SkipsDelays bool

	mutex    sync.Mutex
	counters Counters
	// The head is at headOffset in the file at headPath. After a sync, headPath is empty.
	headPath   string
	headOffset int64
	// busyEnd is when the last queued access ends.
	busyEnd time.Time
}

// byteRange is the part of a file from start up to end.
type byteRange struct{ start, end int64 }

// GetCounters includes the accesses that are still queued.
func (d *Disk) GetCounters() Counters {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.counters
}

// queueRead returns the time at which the read ends.
func (d *Disk) queueRead(path string, r byteRange) time.Time {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.counters.ReadBytes += r.end - r.start
	d.queueTransfer(path, r, &d.counters.ReadSeekCount)
	return d.busyEnd
}

// queueSync returns the time at which the writes of dirty end. With changesMetadata, the file system also writes its journal.
func (d *Disk) queueSync(path string, dirty []byteRange, changesMetadata bool) time.Time {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(dirty) == 0 && !changesMetadata {
		return time.Time{}
	}
	for _, r := range dirty {
		d.counters.WrittenBytes += r.end - r.start
		d.queueTransfer(path, r, &d.counters.WriteSeekCount)
	}
	if changesMetadata {
		d.counters.WriteSeekCount++
		d.addBusyTime(SeekDuration)
	}
	// The next sector has passed the head by the time that the flush is acknowledged.
	d.headPath = ""
	return d.busyEnd
}

// queueTransfer requires d.mutex, as does addBusyTime.
func (d *Disk) queueTransfer(path string, r byteRange, seekCount *int64) {
	if gap := r.start - d.headOffset; path == d.headPath && gap >= 0 && gap <= maxGapBytes {
		r.start = d.headOffset
	} else {
		*seekCount++
		d.addBusyTime(SeekDuration)
	}
	d.addBusyTime(time.Duration(r.end-r.start) * (time.Second / BytesPerSecond))
	d.headPath, d.headOffset = path, r.end
}

func (d *Disk) addBusyTime(duration time.Duration) {
	d.counters.BusyDuration += duration
	if d.SkipsDelays {
		return
	}
	if now := time.Now(); d.busyEnd.Before(now) {
		d.busyEnd = now
	}
	d.busyEnd = d.busyEnd.Add(duration)
}
