package engine

import (
	"errors"
	"io/fs"
	"time"

	"ecstore/internal/protocol"
)

// spaceAccount totals the segments. It is guarded by Store.mutex.
type spaceAccount struct {
	store *Store
	// fileBytes and liveBytes are sums over the segment table.
	fileBytes, liveBytes int64
	// empty holds the sealed segments without live records, which wait for a checkpoint, for the
	// grace period or for readers.
	empty map[*segment]struct{}
	// free holds files that nothing refers to, oldest first. They keep their names until reuse.
	free []freeFile
	// missing holds the segments whose files are missing or truncated.
	missing map[*segment]bool
}

func (a *spaceAccount) getFreeFileBytes() (byteCount int64) {
	for _, file := range a.free {
		byteCount += file.fileBytes
	}
	return byteCount
}

// hasUnpinnedEmptySegment reports whether a segment waits for nothing but a checkpoint or the grace period.
func (a *spaceAccount) hasUnpinnedEmptySegment() bool {
	for g := range a.empty {
		if g.pinCount.Load() == 0 {
			return true
		}
	}
	return false
}

type freeFile struct {
	id        uint64
	fileBytes int64
	freed     time.Duration
}

// registerSegment requires Store.mutex.
func (a *spaceAccount) registerSegment(g *segment) {
	s := a.store
	s.segments.add(g)
	s.space.fileBytes += g.fileBytes
	s.space.liveBytes += g.liveBytes
	if g.liveBytes == 0 && !g.isActive {
		s.space.empty[g] = struct{}{}
	}
}

// tryUnregisterSegment removes the empty segment g, unless it is pinned. It requires Store.mutex.
func (a *spaceAccount) tryUnregisterSegment(g *segment) bool {
	s := a.store
	if !s.segments.tryRemove(g) {
		return false
	}
	delete(s.space.empty, g)
	delete(s.space.missing, g)
	s.space.fileBytes -= g.fileBytes
	return true
}

// addLiveRecord requires Store.mutex.
func (a *spaceAccount) addLiveRecord(location protocol.Location) {
	a.adjustLiveBytes(a.store.segments.byID[location.Segment], int64(location.Length))
}

// removeLiveRecord requires Store.mutex.
func (a *spaceAccount) removeLiveRecord(location protocol.Location) {
	if g := a.store.segments.byID[location.Segment]; g != nil {
		a.adjustLiveBytes(g, -int64(location.Length))
	}
}

// keepReadable keeps the segment of a retired record until expiry. It requires Store.mutex.
func (a *spaceAccount) keepReadable(location protocol.Location, expiry time.Duration) {
	if g := a.store.segments.byID[location.Segment]; g != nil {
		g.readableUntil = max(g.readableUntil, expiry)
		g.retired.add(int64(location.Length), expiry, a.store.options.GracePeriod)
	}
}

// adjustLiveBytes requires Store.mutex.
func (a *spaceAccount) adjustLiveBytes(g *segment, delta int64) {
	s := a.store
	if g.liveBytes == 0 {
		delete(s.space.empty, g)
	}
	g.liveBytes += delta
	s.space.liveBytes += delta
	if g.liveBytes == 0 && !g.isActive {
		s.space.empty[g] = struct{}{}
	}
	if g.generation != s.checkpointer.dirty.generation {
		g.generation = s.checkpointer.dirty.generation
		s.checkpointer.dirty.segments = append(s.checkpointer.dirty.segments, g)
		s.checkpointer.scheduleCheckpoint()
	}
}

// freeEmptySegments moves to the free list the segments that neither a reader nor a restart can need.
func (a *spaceAccount) freeEmptySegments(now time.Duration) {
	s := a.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	durable := s.checkpointer.getDurableGeneration()
	for g := range s.space.empty {
		if g.generation <= durable && g.readableUntil <= now && a.tryUnregisterSegment(g) {
			s.space.free = append(s.space.free, freeFile{g.id, g.fileBytes, now})
		}
	}
}

// takeFreeFile returns the newest free file, so that a surplus grows old and is deleted.
func (a *spaceAccount) takeFreeFile() (file freeFile, isFound bool) {
	s := a.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	last := len(s.space.free) - 1
	if last < 0 {
		return freeFile{}, false
	}
	file, s.space.free = s.space.free[last], s.space.free[:last]
	return file, true
}

// deleteFreeFiles deletes the files that were freed no later than freedBy.
func (a *spaceAccount) deleteFreeFiles(freedBy time.Duration) {
	for a.deleteOldestFreeFile(freedBy) {
	}
}

// deleteOldestFreeFile holds Store.mutex, so that checkFreeSpace counts the file either as free or as available space.
func (a *spaceAccount) deleteOldestFreeFile(freedBy time.Duration) (isDeleted bool) {
	s := a.store
	s.capacity.mutex.Lock()
	defer s.capacity.mutex.Unlock()
	s.mutex.Lock()
	if len(s.space.free) == 0 || s.space.free[0].freed > freedBy {
		s.mutex.Unlock()
		return false
	}
	id := s.space.free[0].id
	s.space.free = s.space.free[1:]
	s.mutex.Unlock()
	a.deleteSegmentFile(id)
	return true
}

// deleteSegmentFile leaves a file that it cannot delete to the next Open.
func (a *spaceAccount) deleteSegmentFile(id uint64) {
	s := a.store
	if err := s.fs.Remove(s.segments.getPath(id)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.logFailure("cannot delete a free segment", err)
	}
}
