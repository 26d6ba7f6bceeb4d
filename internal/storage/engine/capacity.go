package engine

import (
	"cmp"
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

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

// capacityAccount tracks the free space of one tier and the claims on it, and decides which changes fit.
type capacityAccount struct {
	store *Store
	tier  *tier
	// mutex orders the updates of disk.
	mutex sync.Mutex
	disk  atomic.Pointer[diskSpace]
	// spareBytes is the free space beyond the reserve, less what has been written since the update of disk.
	spareBytes atomic.Int64
	// checkpointBytes bounds what the unfinished and the next checkpoint write, and victimBytes what the running compaction does.
	checkpointBytes, victimBytes atomic.Int64
}

func (a *capacityAccount) initialize(t *tier) {
	a.store, a.tier = t.store, t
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
	// sortedShare is the part of a flash tier that its sorted records, the index and the reserve take.
	sortedShare float64
}

// scaleSegments reduces the segment sizes on a small file system.
func (o *Options) scaleSegments() {
	scale := func(segmentBytes int64, directory string, limitBytes int64) int64 {
		if usage, err := o.FS.GetDiskUsage(directory); err == nil && usage.TotalBytes != 0 {
			limitBytes = min(limitBytes, int64(usage.TotalBytes))
		}
		return min(segmentBytes, max(limitBytes/minSegmentCount, minScaledSegmentBytes))
	}
	o.bulkSegmentBytes = scale(min(bulkSegmentFactor*o.SegmentBytes, MaxSegmentBytes), o.Directory, unlimitedBytes)
	o.SegmentBytes = scale(o.SegmentBytes, cmp.Or(o.FlashDirectory, o.Directory), cmp.Or(o.FlashQuotaBytes, unlimitedBytes))
}

// measureTiers measures the bulk tier first, because a full hard disk makes the flash tier full.
func (s *Store) measureTiers() *diskSpace {
	if s.bulk != nil {
		s.bulk.capacity.checkFreeSpace()
	}
	return s.capacity.checkFreeSpace()
}

// checkFreeSpace updates a.disk and a.spareBytes. Without a quota, a file system that reports no usage has no limit.
func (a *capacityAccount) checkFreeSpace() *diskSpace {
	s, t := a.store, a.tier
	a.mutex.Lock()
	defer a.mutex.Unlock()
	usage, err := s.fs.GetDiskUsage(t.root)
	if err != nil && t.isFlash() {
		usage, err = vfs.DiskUsage{AvailBytes: unlimitedBytes}, nil
	}
	disk, spareBytes := new(diskSpace), int64(unlimitedBytes)
	if err == nil {
		disk.capacityBytes, disk.availableBytes = int64(usage.TotalBytes), int64(usage.AvailBytes)
		spareBytes = a.divideSpace(disk)
	}
	a.spareBytes.Store(spareBytes)
	a.disk.Store(disk)
	return disk
}

// divideSpace completes disk, which has the size and the free space of the file system.
func (a *capacityAccount) divideSpace(disk *diskSpace) (spareBytes int64) {
	s, t := a.store, a.tier
	s.mutex.Lock()
	liveBytes, fileBytes, freeFileBytes, unsortedBytes := t.liveBytes, t.fileBytes, t.getFreeFileBytes(), t.unsortedBytes
	s.mutex.Unlock()
	var indexBytes int64
	if !t.isBulk() {
		indexBytes = s.counters.indexBytes.Load()
	}
	if t.isFlash() {
		// The quota shrinks to what the other users of the file system have left.
		usedBytes := fileBytes + freeFileBytes + indexBytes
		disk.capacityBytes = max(min(s.options.FlashQuotaBytes, usedBytes+disk.availableBytes), 1)
		disk.availableBytes = max(disk.capacityBytes-usedBytes, 0)
		// The free files that exceed the quota are no space.
		freeFileBytes = min(freeFileBytes, max(disk.capacityBytes-fileBytes-indexBytes, 0))
	}
	baseBytes := min(max(disk.capacityBytes/100, minControlBytes), maxControlBytes)
	controlBytes := baseBytes + max(min(indexBytes, indexCopyBytes), indexBytes/2)
	usableBytes := disk.availableBytes + freeFileBytes
	spareBytes = usableBytes - controlBytes - reserveSegmentCount*t.segmentBytes
	disk.marginBytes = controlBytes - baseBytes/4
	disk.compactionFloor = -disk.marginBytes - reserveSegmentCount*t.segmentBytes
	disk.headroomBytes = headroomSegmentCount*t.segmentBytes + liveBytes/headroomDivisor
	disk.isLow = spareBytes < disk.headroomBytes
	growthBytes := spareBytes + fileBytes - headroomSegmentCount*t.segmentBytes
	if t.isFlash() {
		// Every record can move to the hard disk, so only the index can fill the flash for good.
		bulk := s.bulk.capacity.disk.Load()
		disk.isFull = bulk.isFull || growthBytes < 0
		disk.isNearFull = bulk.isNearFull || growthBytes < indexBytes/nearFullDivisor
		disk.sortedShare = float64(liveBytes-unsortedBytes+indexBytes+controlBytes) / float64(disk.capacityBytes)
		s.bulk.backlog.updateState(disk.capacityBytes, unsortedBytes, fileBytes-liveBytes, spareBytes)
		return spareBytes
	}
	growthBytes -= liveBytes + liveBytes/garbageDivisor
	disk.isFull = growthBytes < 0 || usableBytes < controlBytes/4
	if t.isBulk() && spareBytes < disk.headroomBytes/2 && s.bulk.compactor.isExhausted.Load() {
		// Garbage that compaction cannot free would otherwise stop the mover, and leave the store overloaded for good.
		disk.isFull = true
	}
	disk.isNearFull = disk.isFull || growthBytes < liveBytes/nearFullDivisor
	return spareBytes
}

func (a *capacityAccount) newNoSpaceError() error {
	disk := a.disk.Load()
	if b := a.store.bulk; b != nil && b.capacity.disk.Load().isFull {
		disk = b.capacity.disk.Load()
	}
	return fmt.Errorf("%w: available_bytes=%d of capacity_bytes=%d are reserved for deletes and compaction", ErrNoSpace, disk.availableBytes, disk.capacityBytes)
}

// getLandQueueLimit returns the size up to which the queue admits fragments of key. Only those of the catalog may use the reserve.
func (a *capacityAccount) getLandQueueLimit(key string) int64 {
	if object.IsCatalogKey(key) {
		return maxQueuedBytes
	}
	return min(maxQueuedBytes, a.getUnclaimedBytes())
}
