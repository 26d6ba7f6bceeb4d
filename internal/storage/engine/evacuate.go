package engine

import (
	"maps"
	"slices"
	"time"

	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/diskio"
	"ecstore/internal/storage/engine/logrecord"
)

// maxEvacuatedCount bounds the records that one round of maintenance evacuates, each with a sync.
const maxEvacuatedCount = 16

// evacuateOpenRecords copies the records that readers keep open in an otherwise empty segment, so that a slow download
// keeps its record instead of the segment. The copies are not live, and only the readers' pins protect them.
func (co *compactor) evacuateOpenRecords(now time.Duration) (hasProgressed bool) {
	s := co.store
	g, readers := co.findEvacuableSegment(now)
	locations := slices.Collect(maps.Keys(readers))
	for _, location := range locations[:min(len(locations), maxEvacuatedCount)] {
		if err := co.evacuateRecord(g, location, readers[location]); err != nil {
			s.logFailure("cannot copy the record of an open fragment", err)
			s.mutex.Lock()
			defer s.mutex.Unlock()
			g.nextCompaction = now + damagedSegmentDelay
			return false
		}
	}
	return len(locations) != 0
}

// findEvacuableSegment returns an empty segment of which open records take less than half, and their readers.
func (co *compactor) findEvacuableSegment(now time.Duration) (*segment, map[protocol.Location][]*FragmentReader) {
	s := co.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for g := range co.tier.empty {
		if len(g.readers) == 0 || g.readableUntil > now || g.nextCompaction > now {
			continue
		}
		readers, openBytes := make(map[protocol.Location][]*FragmentReader), int64(0)
		for reader, location := range g.readers {
			readers[location] = append(readers[location], reader)
			if len(readers[location]) == 1 {
				openBytes += int64(diskio.AlignToBlock(logrecord.GroupHeaderBytes + location.Length))
			}
		}
		if 2*openBytes < g.fileBytes && openBytes < co.tier.capacity.getUnclaimedBytes()-co.tier.capacity.disk.Load().compactionFloor {
			return g, readers
		}
	}
	return nil, nil
}

// evacuateRecord relies on its caller being the only goroutine that frees the segments of its tier.
func (co *compactor) evacuateRecord(g *segment, location protocol.Location, readers []*FragmentReader) error {
	s := co.store
	if _, err := s.segments.pin(g.id); err != nil {
		return err
	}
	defer g.unpin()
	encoded, c := make([]byte, location.Length), compaction{store: s, slice: s.beginTimeSlice(), output: &co.output}
	if err := s.readRecord(new(logrecord.Record), encoded, g, location, true); err != nil {
		return err
	}
	destination, err := c.copyRecord(location, encoded)
	if err == nil {
		err = c.flush()
	}
	for _, reader := range readers {
		if err == nil {
			err = reader.moveRecord(destination)
		}
	}
	return err
}
