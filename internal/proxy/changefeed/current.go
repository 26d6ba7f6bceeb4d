package changefeed

import (
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"ecstore/internal/s3api/s3err"
)

// OpenCurrentCursor returns a cursor that follows an event of every change from before the call. It compares no times, so wrong
// clocks cannot end its wait early.
func (s *Service) OpenCurrentCursor(feedID string, timeout time.Duration) (*Cursor, error) {
	cursor, deadline := &Cursor{feedID: feedID}, time.Now().Add(timeout)
	var waits errgroup.Group
	for index := range s.shards {
		waits.Go(func() (err error) {
			cursor.next[index], err = s.shards[index].waitForLaterRounds(feedID, deadline)
			return err
		})
	}
	return cursor, waits.Wait()
}

// waitForLaterRounds returns the end of a log once each partition has completed a round that began after the call. An owner stores
// its checkpoint between two rounds, so that is so when the watermark of the partition differs from that in the next checkpoint.
func (s *shard) waitForLaterRounds(feedID string, deadline time.Time) (next uint64, _ error) {
	var first *checkpoint
	// pending has the watermarks of the checkpoint after first, and loses each one that has changed.
	var pending map[int]uint64
	var readError error
	for ; time.Now().Before(deadline); time.Sleep(2 * tailInterval) {
		var stored *checkpoint
		stored, readError = s.getCheckpoint(0)
		if readError != nil {
			continue
		}
		bounds, isListed := stored.findLog(feedID)
		switch {
		case first == nil:
			first = stored
		case !isListed || stored.watermarkNanos == 0:
			first, pending = stored, nil
		case pending == nil && stored.version != first.version:
			pending = maps.Collect(slices.All(stored.listWatermarks()))
		case pending != nil:
			for index, watermarkNanos := range stored.listWatermarks() {
				if pending[index] != watermarkNanos {
					delete(pending, index)
				}
			}
			if len(pending) == 0 {
				return bounds.next, nil
			}
		}
	}
	return 0, errors.Join(s3err.ServiceUnavailable.Errorf("shard %d of the change feed has not caught up; retry with backoff", s.index), readError)
}

// listWatermarks returns that of each partition, or that of the latest round if the shard has none.
func (c *checkpoint) listWatermarks() (watermarks []uint64) {
	if len(c.partitions) == 0 {
		return []uint64{c.watermarkNanos}
	}
	for _, partition := range c.partitions {
		watermarks = append(watermarks, partition.WatermarkNanos)
	}
	return watermarks
}
