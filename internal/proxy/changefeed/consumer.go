package changefeed

import (
	"cmp"
	"errors"
	"fmt"
	"sort"
	"sync"
	"time"

	"ecstore/internal/object"
	"ecstore/internal/s3api/feedapi"
	"ecstore/internal/s3api/s3err"
)

// A page ends at either limit.
const (
	maxPageBytes    = 1 << 20
	maxPageSegments = 128
)

// MaxReadMemory bounds the memory of one call of ReadEvents.
const MaxReadMemory = 2 * maxSegmentBytes

// WaitForStart returns once every change that begins afterwards gets an event in the feed.
func (s *Service) WaitForStart(feedID string, timeout time.Duration) error {
	_, err := s.waitForEnds(feedID, timeout)
	return err
}

func (s *Service) waitForEnds(feedID string, timeout time.Duration) ([ShardCount]logEnd, error) {
	expiry := time.After(timeout)
	for {
		ends, changed := s.useTail(feedID).getEnds()
		startedCount, err := 0, error(nil)
		for _, end := range ends {
			if end.isStarted {
				startedCount++
			}
			err = cmp.Or(err, end.err)
		}
		if startedCount == ShardCount {
			return ends, nil
		}
		select {
		case <-changed:
		case <-time.After(tailIdleTimeout / 2):
		case <-expiry:
			refusal := s3err.ServiceUnavailable.Errorf("only %d of the %d shards of the change feed have started or are readable; retry with backoff", startedCount, ShardCount)
			return ends, errors.Join(refusal, err)
		}
	}
}

// OpenCursor takes feedapi.CursorOldest, feedapi.CursorNow or the text of a Cursor.
func (s *Service) OpenCursor(feedID, text string) (*Cursor, error) {
	if text != feedapi.CursorOldest && text != feedapi.CursorNow {
		return parseCursor(text, feedID)
	}
	ends, err := s.waitForEnds(feedID, s.Timing.Deadline)
	if err != nil {
		return nil, err
	}
	if text == feedapi.CursorOldest {
		return s.openOldestCursor(feedID, &ends)
	}
	cursor := &Cursor{feedID: feedID}
	for shard, end := range ends {
		cursor.next[shard] = end.next
		cursor.raiseWatermark(shard, end.watermarkNanos)
	}
	return cursor, nil
}

// openOldestCursor skips the segments that are older than the retention, so that the cursor is valid for at least trimDelay. It
// does not skip a segment whose age is unknown.
func (s *Service) openOldestCursor(feedID string, ends *[ShardCount]logEnd) (*Cursor, error) {
	now, err := s.Store.ReadClock(object.FormatFeedPrefix(feedID))
	if err != nil {
		return nil, fmt.Errorf("read the servers' clocks: %w", err)
	}
	cursor, retention := &Cursor{feedID: feedID}, s.feeds.Load().getRetention(feedID)
	var searches sync.WaitGroup
	for shard, end := range ends {
		isRetained := func(offset int) bool {
			head, exists, err := s.readSegmentHead(segmentID{feedID, shard, end.first + uint64(offset)})
			return err != nil || exists && now.Sub(head.stored) < retention
		}
		searches.Go(func() {
			cursor.next[shard] = end.first
			if end.first < end.next && !isRetained(0) {
				cursor.next[shard] += uint64(sort.Search(int(end.next-end.first), isRetained))
			}
		})
	}
	searches.Wait()
	return cursor, nil
}

// WaitForSegments returns once ReadEvents has something to do for cursor, or after timeout, which must be at most 5 s.
func (s *Service) WaitForSegments(cursor *Cursor, timeout time.Duration) {
	expiry := time.After(timeout)
	for t := s.useTail(cursor.feedID); ; {
		ends, changed := t.getEnds()
		for shard, end := range ends {
			if cursor.next[shard] < end.next {
				return
			}
		}
		select {
		case <-changed:
		case <-expiry:
			return
		}
	}
}

// ReadEvents calls visit with the events of one page whose keys start with prefix, and advances cursor. visit must not retain
// them. A shard that cannot be read fails the call only if no other has a segment, and meanwhile stops the watermark. After an
// error, the caller must discard the events and the cursor.
func (s *Service) ReadEvents(cursor *Cursor, prefix string, visit func(*feedapi.Event)) (hasMore bool, _ error) {
	ends, err := s.waitForFirstPoll(cursor.feedID)
	if err != nil {
		return false, err
	}
	for shard, end := range ends {
		if cursor.next[shard] < end.first {
			return false, errTrimmed
		}
	}
	var readError error
	for byteCount, segmentCount := 0, 0; ; {
		shard, hasSegment := cursor.chooseShard(&ends)
		switch {
		case !hasSegment && segmentCount == 0:
			return false, readError
		case !hasSegment || byteCount >= maxPageBytes || segmentCount == maxPageSegments:
			return hasSegment, nil
		}
		id := segmentID{cursor.feedID, shard, cursor.next[shard]}
		data, info, err := object.ReadContent(s.Store, id.formatKey())
		if errors.Is(err, object.ErrNotFound) {
			return false, errTrimmed
		} else if err != nil {
			readError, ends[shard] = fmt.Errorf("read segment %d of shard %d: %w", id.number, shard, err), logEnd{}
			continue
		}
		if err := decodeSegment(data, prefix, visit); err != nil {
			return false, fmt.Errorf("segment %d of shard %d: %w", id.number, shard, err)
		}
		cursor.next[shard]++
		cursor.raiseWatermark(shard, decodeSegmentHead(&info).watermarkNanos)
		byteCount, segmentCount = byteCount+len(data), segmentCount+1
	}
}

// waitForFirstPoll is waitForEnds that accepts shards whose checkpoint is unreadable, unless all are.
func (s *Service) waitForFirstPoll(feedID string) ([ShardCount]logEnd, error) {
	ends, _ := s.useTail(feedID).getEnds()
	hasStarted, isPending := false, false
	for _, end := range ends {
		hasStarted, isPending = hasStarted || end.isStarted, isPending || !end.isStarted && end.err == nil
	}
	if hasStarted && !isPending {
		return ends, nil
	}
	return s.waitForEnds(feedID, s.Timing.Deadline)
}

// chooseShard returns the shard with an unread segment whose watermark is the oldest, so that a consumer with a backlog gets
// the events in about their order. It gives the other shards the watermarks of their ends.
func (c *Cursor) chooseShard(ends *[ShardCount]logEnd) (chosen int, hasSegment bool) {
	for shard, end := range ends {
		if c.next[shard] >= end.next {
			c.raiseWatermark(shard, end.watermarkNanos)
		} else if !hasSegment || c.watermarkMillis[shard] < c.watermarkMillis[chosen] {
			chosen, hasSegment = shard, true
		}
	}
	return chosen, hasSegment
}
