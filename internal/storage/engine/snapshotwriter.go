package engine

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ecstore/internal/storage/engine/diskio"
	"ecstore/internal/storage/engine/logrecord"
	"ecstore/internal/storage/engine/statelog"
)

// runSnapshotWriter bounds the part of the state log that a restart replays.
func (s *Store) runSnapshotWriter() {
	x := s.states
	for s.checkpointer.waitForNextCheckpoint() {
		tailBytes := x.GetTailBytes()
		if tailBytes < s.options.snapshotLogBytes {
			continue
		}
		if _, tableBytes := x.MeasureTables(); tailBytes < tableBytes/2 || tableBytes > s.capacity.spareBytes.Load() {
			continue
		}
		if err := s.writeSnapshot(x.GetCommitted().End); err != nil && s.watchdog.getFailure() == nil {
			x.DiscardSnapshot()
			if !s.isClosed.Load() {
				s.logFailure("cannot write a snapshot of the tables", err)
			}
		}
	}
}

func (s *Store) writeSnapshot(position int64) error {
	byteCount, err := s.states.WriteTemporarySnapshot(position, func(file vfs.File, data []byte, offset int64) error {
		return s.writeSlowly(file, data, offset, position)
	})
	if err != nil {
		return err
	}
	// The copy may reflect records that only the next checkpoint commits.
	s.mutex.Lock()
	required := s.checkpointer.dirty.generation
	s.checkpointer.scheduleCheckpoint()
	s.mutex.Unlock()
	for s.checkpointer.getDurableGeneration() < required {
		if !s.checkpointer.waitForNextCheckpoint() {
			return ErrClosed
		}
	}
	return s.states.CommitSnapshot(position, byteCount)
}

// writeSlowly takes a sixteenth of the time of a disk that is not very slow, and less of a congested one, because no
// request waits for a snapshot. It does not pause while it is behind schedule: it must end before the state log
// has grown, from position, by an eighth of what makes a snapshot due. That bounds the time of a restart.
func (s *Store) writeSlowly(file vfs.File, data []byte, offset, position int64) error {
	const pauseFactor, maxPause, congestedPause = 15, 250 * time.Millisecond, time.Second
	tableBytes := s.counters.tableBytes.Load()
	maxGrowthBytes := max(s.options.snapshotLogBytes, tableBytes/2) / 8
	for chunk := range slices.Chunk(data, logrecord.TargetGroupBytes) {
		if s.isClosed.Load() {
			return ErrClosed
		}
		start := s.getUptime()
		if err := diskio.WriteAndSync(file, chunk, offset, statelog.StateChunkBytes); err != nil {
			return err
		}
		offset += int64(len(chunk))
		if growthBytes := s.states.GetCommitted().End - position; float64(growthBytes)/float64(maxGrowthBytes) > (1+float64(offset)/float64(tableBytes))/2 {
			continue
		}
		pause := min(pauseFactor*(s.getUptime()-start), maxPause)
		if s.committer.pacer.isCongested.Load() {
			pause = congestedPause
		}
		select {
		case <-time.After(pause):
		case <-s.closing:
			return ErrClosed
		}
	}
	return nil
}

// waitForNextCheckpoint returns false when the store is closing.
func (cp *checkpointer) waitForNextCheckpoint() bool {
	select {
	case <-cp.finished:
		return true
	case <-cp.store.closing:
		return false
	}
}
