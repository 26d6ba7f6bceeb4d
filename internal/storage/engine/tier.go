package engine

import (
	"errors"
	"io/fs"
	"math"
	"slices"
	"time"

	"ecstore/internal/base/eventloop"
	"ecstore/internal/storage/engine/diskio"
)

// tier is the segments on one device. Store.primary has the log, and is on the device of the index. A store with a flash
// directory also has Store.bulk, on the hard disk.
type tier struct {
	store *Store
	// root contains directory, which has the segments.
	root, directory string
	// segmentBytes is the size at which a segment is sealed, and groupBytes of copies share one sync.
	segmentBytes int64
	groupBytes   int
	capacity     *capacityAccount
	monitor      *diskio.CallMonitor

	// The remaining fields are guarded by Store.mutex.
	segments map[*segment]struct{}
	// fileBytes and liveBytes are sums over segments.
	fileBytes, liveBytes int64
	// unsorted holds the segments that may have live records of the other tier, and unsortedBytes sums their live bytes.
	unsorted      map[*segment]struct{}
	unsortedBytes int64
	// empty holds the sealed segments without live records, which wait for a checkpoint, for the
	// grace period or for readers.
	empty map[*segment]struct{}
	// free holds files that nothing refers to, oldest first. They keep their names until reuse.
	free []freeFile
	// reusedBytes is the size of the files between takeFreeFile and finishReuse.
	reusedBytes int64
}

type freeFile struct {
	id        uint64
	fileBytes int64
	freed     time.Duration
}

func (t *tier) initialize(s *Store, root string, capacity *capacityAccount, monitor *diskio.CallMonitor) {
	t.store, t.root, t.directory, t.capacity, t.monitor = s, root, s.fs.PathJoin(root, segmentDirectoryName), capacity, monitor
	t.segments, t.unsorted, t.empty = make(map[*segment]struct{}), make(map[*segment]struct{}), make(map[*segment]struct{})
	capacity.initialize(t)
}

// listTiers returns the primary tier, and then the bulk tier if there is one.
func (s *Store) listTiers() []*tier {
	if s.bulk == nil {
		return []*tier{&s.primary}
	}
	return []*tier{&s.primary, &s.bulk.tier}
}

func (t *tier) isBulk() bool { return t != &t.store.primary }

// isFlash is false for the only tier of a store without a flash directory, whatever its device.
func (t *tier) isFlash() bool { return t.store.bulk != nil && !t.isBulk() }

func (t *tier) getPath(id uint64) string {
	return t.store.fs.PathJoin(t.directory, diskio.FormatNumberedName(id, segmentSuffix))
}

// listFiles returns the IDs of the files in t.directory.
func (t *tier) listFiles() (ids []uint64, _ error) {
	names, err := t.store.fs.List(t.directory)
	for _, name := range names {
		if id, isSegment := diskio.ParseNumberedName(name, segmentSuffix); isSegment {
			ids = append(ids, id)
		}
	}
	return ids, err
}

// getFreeFileBytes requires Store.mutex, as does hasUnpinnedEmptySegment.
func (t *tier) getFreeFileBytes() int64 {
	byteCount := t.reusedBytes
	for _, file := range t.free {
		byteCount += file.fileBytes
	}
	return byteCount
}

// hasUnpinnedEmptySegment reports whether a segment waits for nothing but a checkpoint or the grace period.
func (t *tier) hasUnpinnedEmptySegment() bool {
	for g := range t.empty {
		if g.pinCount.Load() == 0 {
			return true
		}
	}
	return false
}

// freeEmptySegments moves to the free list the segments that neither a reader nor a restart can need.
func (t *tier) freeEmptySegments(now time.Duration) {
	s := t.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	durable := s.checkpointer.getDurableGeneration()
	for g := range t.empty {
		if g.generation <= durable && g.readableUntil <= now && s.space.tryUnregisterSegment(g) {
			t.addFreeFile(freeFile{g.id, g.fileBytes, now})
		}
	}
}

// addFreeFile requires Store.mutex. A file that one long group has made longer than getMaxRecycledBytes goes first, as one that is due for
// deletion: a segment in it would count as garbage, and be compacted at once.
func (t *tier) addFreeFile(file freeFile) {
	if file.fileBytes <= t.getMaxRecycledBytes() {
		t.free = append(t.free, file)
		return
	}
	file.freed = math.MinInt64
	t.free = slices.Insert(t.free, 0, file)
}

// getMaxRecycledBytes bounds the files that are worth recycling. A recycled file never shrinks, and a small flash quota has segments
// that a group often exceeds. The unused end of a flash file is therefore kept below the garbage of a victim, which is
// victimShareFactor times busyGarbageShare.
func (t *tier) getMaxRecycledBytes() int64 {
	if t.isFlash() {
		return t.segmentBytes + t.segmentBytes/8
	}
	return 2 * t.segmentBytes
}

// takeFreeFile returns the newest free file, so that a surplus grows old and is deleted. finishReuse must follow.
func (t *tier) takeFreeFile() (file freeFile, isFound bool) {
	t.store.mutex.Lock()
	defer t.store.mutex.Unlock()
	last := len(t.free) - 1
	if last < 0 {
		return freeFile{}, false
	}
	file, t.free = t.free[last], t.free[:last]
	t.reusedBytes += file.fileBytes
	return file, true
}

// finishReuse follows the registration of the segment that has taken file, or its failure.
func (t *tier) finishReuse(file freeFile) {
	t.store.mutex.Lock()
	defer t.store.mutex.Unlock()
	t.reusedBytes -= file.fileBytes
}

// growSegment precedes a write to the active segment g that ends at the offset end. The free files count as spare space, so
// a flash tier deletes them first if the write would otherwise exceed its quota. task is that of the writer, or nil.
func (t *tier) growSegment(task *eventloop.Task, g *segment, end int64) {
	// Only the writer changes fileBytes of an active segment.
	if end <= g.fileBytes {
		return
	}
	t.store.mutex.Lock()
	t.fileBytes, g.fileBytes = t.fileBytes+end-g.fileBytes, end
	t.store.mutex.Unlock()
	// The mutex of the account is held during I/O, for which a task must not wait on its loop.
	if t.isFlash() && (!t.capacity.mutex.TryLock() || t.checkQuotaAndUnlock()) {
		task.RunBlocking(t.enforceQuota)
	}
}

func (t *tier) enforceQuota() {
	for {
		t.capacity.mutex.Lock()
		if !t.checkQuotaAndUnlock() || !t.deleteOldestFreeFile(math.MaxInt64) {
			return
		}
	}
}

// checkQuotaAndUnlock reports whether the files of the flash tier leave too little of its quota for the checkpoints and the index.
// It requires capacityAccount.mutex, which excludes a deletion whose file has already left t.free.
func (t *tier) checkQuotaAndUnlock() (isExceeded bool) {
	s, a := t.store, t.capacity
	defer a.mutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	disk := a.disk.Load()
	return t.fileBytes+t.getFreeFileBytes()+s.counters.indexBytes.Load()+a.checkpointBytes.Load()+disk.marginBytes > disk.capacityBytes
}

// deleteFreeFiles deletes the files that were freed no later than freedBy.
func (t *tier) deleteFreeFiles(freedBy time.Duration) {
	for t.deleteOldestFreeFile(freedBy) {
	}
}

// deleteOldestFreeFile holds capacityAccount.mutex, so that checkFreeSpace counts the file either as free or as available space.
func (t *tier) deleteOldestFreeFile(freedBy time.Duration) (isDeleted bool) {
	s := t.store
	t.capacity.mutex.Lock()
	defer t.capacity.mutex.Unlock()
	s.mutex.Lock()
	if len(t.free) == 0 || t.free[0].freed > freedBy {
		s.mutex.Unlock()
		return false
	}
	id := t.free[0].id
	t.free = t.free[1:]
	s.mutex.Unlock()
	t.deleteFile(id)
	return true
}

// deleteFile leaves a file that it cannot delete to the next Open.
func (t *tier) deleteFile(id uint64) {
	if err := t.store.fs.Remove(t.getPath(id)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		t.store.logFailure("cannot delete a free segment", err)
	}
}
