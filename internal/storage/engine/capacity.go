package engine

import (
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"ecstore/internal/object"
)

const (
	// minSegmentCount segments fit on any file system, because the reserve is counted in segments.
	minSegmentCount       = 256
	minScaledSegmentBytes = 64 << 10
	// The reserve for deletes and checkpoints is a hundredth of the capacity within these bounds, plus
	// a copy of the index up to indexCopyBytes, or half of it if that is more. A rebuild needs that.
	minControlBytes, maxControlBytes = 256 << 10, 256 << 20
	indexCopyBytes                   = 1 << 30
	// reserveSegmentCount segments are reserved for compaction.
	reserveSegmentCount = 2
	// Compaction keeps headroomSegmentCount segments and 1/headroomDivisor of the live bytes free
	// beyond the reserve.
	headroomSegmentCount = 4
	headroomDivisor      = 64
	// A store is full when it lacks the space for 1/garbageDivisor of its live bytes as garbage, which
	// bounds the write amplification.
	garbageDivisor  = 20
	nearFullDivisor = 10
	// unlimitedBytes is capacityAccount.spareBytes without a measurement.
	unlimitedBytes = math.MaxInt64 / 2
)

// capacityAccount tracks the free space of the file system and the claims on it, and decides which changes fit.
type capacityAccount struct {
	store *Store
	// mutex orders the updates of disk.
	mutex sync.Mutex
	disk  atomic.Pointer[diskSpace]
	// spareBytes is the free space beyond the reserve, less what has been written since the update of disk.
	spareBytes atomic.Int64
	// checkpointBytes bounds what the unfinished and the next checkpoint write, and victimBytes what the running compaction does.
	checkpointBytes, victimBytes atomic.Int64
}

func (a *capacityAccount) initialize(s *Store) {
	a.store = s
	a.disk.Store(new(diskSpace))
	a.spareBytes.Store(unlimitedBytes)
}

// diskSpace is one measurement of the file system.
type diskSpace struct {
	capacityBytes, availableBytes int64
	// headroomBytes is the target of compaction for capacityAccount.spareBytes.
	headroomBytes int64
	// marginBytes is the part of the reserve that changes may use. Below it are the segments of compaction, down to
	// compactionFloor, and then the space for the compactions of Pebble.
	marginBytes, compactionFloor int64
	isLow, isNearFull, isFull    bool
}

// scaleSegments reduces the segment size on a small file system.
func (o *Options) scaleSegments() {
	if usage, err := o.FS.GetDiskUsage(o.Directory); err == nil && usage.TotalBytes != 0 {
		o.SegmentBytes = min(o.SegmentBytes, max(int64(usage.TotalBytes/minSegmentCount), minScaledSegmentBytes))
	}
}

// checkFreeSpace updates a.disk and a.spareBytes. A file system that reports no usage has no limit.
func (a *capacityAccount) checkFreeSpace() *diskSpace {
	s := a.store
	a.mutex.Lock()
	defer a.mutex.Unlock()
	disk, spareBytes := new(diskSpace), int64(unlimitedBytes)
	if usage, err := s.fs.GetDiskUsage(s.options.Directory); err == nil {
		s.mutex.Lock()
		liveBytes, garbageBytes, freeFileBytes := s.space.liveBytes, s.space.fileBytes-s.space.liveBytes, s.space.getFreeFileBytes()
		s.mutex.Unlock()
		disk.capacityBytes, disk.availableBytes = int64(usage.TotalBytes), int64(usage.AvailBytes)
		baseBytes, indexBytes := min(max(disk.capacityBytes/100, minControlBytes), maxControlBytes), s.counters.indexBytes.Load()
		controlBytes := baseBytes + max(min(indexBytes, indexCopyBytes), indexBytes/2)
		usableBytes, segmentBytes := disk.availableBytes+freeFileBytes, s.options.SegmentBytes
		spareBytes = usableBytes - controlBytes - reserveSegmentCount*segmentBytes
		disk.marginBytes = controlBytes - baseBytes/4
		disk.compactionFloor = -disk.marginBytes - reserveSegmentCount*segmentBytes
		disk.headroomBytes = headroomSegmentCount*segmentBytes + liveBytes/headroomDivisor
		growthBytes := spareBytes + garbageBytes - headroomSegmentCount*segmentBytes - liveBytes/garbageDivisor
		disk.isLow, disk.isFull = spareBytes < disk.headroomBytes, growthBytes < 0 || usableBytes < controlBytes/4
		disk.isNearFull = disk.isFull || growthBytes < liveBytes/nearFullDivisor
	}
	a.spareBytes.Store(spareBytes)
	a.disk.Store(disk)
	return disk
}

func (a *capacityAccount) newNoSpaceError() error {
	disk := a.disk.Load()
	return fmt.Errorf("%w: available_bytes=%d of capacity_bytes=%d are reserved for deletes and compaction", ErrNoSpace, disk.availableBytes, disk.capacityBytes)
}

// getLandQueueLimit returns the size up to which the queue admits fragments of key. Only those of the catalog may use the reserve.
func (a *capacityAccount) getLandQueueLimit(key string) int64 {
	if object.IsCatalogKey(key) {
		return maxQueuedBytes
	}
	return min(maxQueuedBytes, a.getUnclaimedBytes())
}
