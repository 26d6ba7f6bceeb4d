package engine

import (
	"errors"
	"io/fs"
	"time"

	"ecstore/internal/protocol"
)

// spaceAccount totals the segments. It is guarded by Store.mutex.
type spaceAccount struct {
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

// registerSegment requires s.mutex.
func (s *Store) registerSegment(g *segment) {
	s.segments.add(g)
	s.space.fileBytes += g.fileBytes
	s.space.liveBytes += g.liveBytes
	if g.liveBytes == 0 && !g.isActive {
		s.space.empty[g] = struct{}{}
	}
}

// tryUnregisterSegment removes the empty segment g, unless it is pinned. It requires s.mutex.
func (s *Store) tryUnregisterSegment(g *segment) bool {
	if !s.segments.tryRemove(g) {
		return false
	}
	delete(s.space.empty, g)
	delete(s.space.missing, g)
	s.space.fileBytes -= g.fileBytes
	return true
}

// addLiveRecord requires s.mutex.
func (s *Store) addLiveRecord(location protocol.Location) {
	s.adjustLiveBytes(s.segments.byID[location.Segment], int64(location.Length))
}

// removeLiveRecord requires s.mutex.
func (s *Store) removeLiveRecord(location protocol.Location) {
	if g := s.segments.byID[location.Segment]; g != nil {
		s.adjustLiveBytes(g, -int64(location.Length))
	}
}

// keepReadable keeps the segment of a retired record until expiry. It requires s.mutex.
func (s *Store) keepReadable(location protocol.Location, expiry time.Duration) {
	if g := s.segments.byID[location.Segment]; g != nil {
		g.readableUntil = max(g.readableUntil, expiry)
		g.retired.add(int64(location.Length), expiry, s.options.GracePeriod)
	}
}

// adjustLiveBytes requires s.mutex.
func (s *Store) adjustLiveBytes(g *segment, delta int64) {
	if g.liveBytes == 0 {
		delete(s.space.empty, g)
	}
	g.liveBytes += delta
	s.space.liveBytes += delta
	if g.liveBytes == 0 && !g.isActive {
		s.space.empty[g] = struct{}{}
	}
	if g.generation != s.dirty.generation {
		g.generation = s.dirty.generation
		s.dirty.segments = append(s.dirty.segments, g)
		s.scheduleCheckpoint()
	}
}

// freeEmptySegments moves to the free list the segments that neither a reader nor a restart can need.
func (s *Store) freeEmptySegments(now time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	durable := s.getDurableGeneration()
	for g := range s.space.empty {
		if g.generation <= durable && g.readableUntil <= now && s.tryUnregisterSegment(g) {
			s.space.free = append(s.space.free, freeFile{g.id, g.fileBytes, now})
		}
	}
}

// takeFreeFile returns the newest free file, so that a surplus grows old and is deleted.
func (s *Store) takeFreeFile() (file freeFile, isFound bool) {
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
func (s *Store) deleteFreeFiles(freedBy time.Duration) {
	for s.deleteOldestFreeFile(freedBy) {
	}
}

// deleteOldestFreeFile holds s.diskMutex, so that checkFreeSpace counts the file either as free or as available space.
func (s *Store) deleteOldestFreeFile(freedBy time.Duration) (isDeleted bool) {
	s.diskMutex.Lock()
	defer s.diskMutex.Unlock()
	s.mutex.Lock()
	if len(s.space.free) == 0 || s.space.free[0].freed > freedBy {
		s.mutex.Unlock()
		return false
	}
	id := s.space.free[0].id
	s.space.free = s.space.free[1:]
	s.mutex.Unlock()
	s.deleteSegmentFile(id)
	return true
}

// deleteSegmentFile leaves a file that it cannot delete to the next Open.
func (s *Store) deleteSegmentFile(id uint64) {
	if err := s.fs.Remove(s.segments.getPath(id)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.logFailure("cannot delete a free segment", err)
	}
}
