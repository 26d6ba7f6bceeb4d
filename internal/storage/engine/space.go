package engine

import (
	"time"

	"ecstore/internal/protocol"
)

// spaceAccount keeps the live bytes of the segments, and the totals of their tiers. Its methods require Store.mutex.
type spaceAccount struct {
	store *Store
	// missing holds the segments whose files are missing or truncated.
	missing map[*segment]bool
}

func (a *spaceAccount) registerSegment(g *segment) {
	t := g.tier
	a.store.segments.add(g)
	t.segments[g] = struct{}{}
	t.fileBytes += g.fileBytes
	t.liveBytes += g.liveBytes
	if g.liveBytes == 0 && !g.isActive {
		t.empty[g] = struct{}{}
	}
	if g.isUnsorted {
		t.unsorted[g] = struct{}{}
		t.unsortedBytes += g.liveBytes
	}
}

// tryUnregisterSegment removes the empty segment g, unless it is pinned.
func (a *spaceAccount) tryUnregisterSegment(g *segment) bool {
	if !a.store.segments.tryRemove(g) {
		return false
	}
	t := g.tier
	delete(t.segments, g)
	delete(t.empty, g)
	delete(t.unsorted, g)
	delete(a.missing, g)
	t.fileBytes -= g.fileBytes
	return true
}

func (a *spaceAccount) addLiveRecord(location protocol.Location) {
	g := a.store.segments.byID[location.Segment]
	g.tally.countRecord(location, true)
	if location.Offset >= g.lastRecord.Offset {
		g.lastRecord = location
	}
	a.adjustLiveBytes(g, int64(location.Length))
}

func (a *spaceAccount) removeLiveRecord(location protocol.Location) {
	if g := a.store.segments.byID[location.Segment]; g != nil {
		g.tally.countRecord(location, false)
		a.adjustLiveBytes(g, -int64(location.Length))
	}
}

// keepReadable keeps the segment of a retired record until expiry.
func (a *spaceAccount) keepReadable(location protocol.Location, expiry time.Duration) {
	if g := a.store.segments.byID[location.Segment]; g != nil {
		g.readableUntil = max(g.readableUntil, expiry)
		g.retired.add(int64(location.Length), expiry, a.store.options.GracePeriod)
	}
}

// adjustLiveBytes also adds g to the next checkpoint.
func (a *spaceAccount) adjustLiveBytes(g *segment, delta int64) {
	s, t := a.store, g.tier
	if g.liveBytes == 0 {
		delete(t.empty, g)
	}
	g.liveBytes += delta
	t.liveBytes += delta
	if g.isUnsorted {
		t.unsortedBytes += delta
	}
	if g.liveBytes == 0 && !g.isActive {
		t.empty[g] = struct{}{}
	}
	if g.generation != s.checkpointer.dirty.generation {
		g.generation = s.checkpointer.dirty.generation
		s.checkpointer.dirty.segments = append(s.checkpointer.dirty.segments, g)
		s.checkpointer.scheduleCheckpoint()
	}
}

// setUnsorted changes segment.isUnsorted of a registered segment. That is durable with the moves that precede it.
func (a *spaceAccount) setUnsorted(g *segment, isUnsorted bool) {
	switch t := g.tier; {
	case g.isUnsorted == isUnsorted:
		return
	case isUnsorted:
		t.unsorted[g] = struct{}{}
		t.unsortedBytes += g.liveBytes
	default:
		delete(t.unsorted, g)
		t.unsortedBytes -= g.liveBytes
	}
	g.isUnsorted = isUnsorted
	a.adjustLiveBytes(g, 0)
}
