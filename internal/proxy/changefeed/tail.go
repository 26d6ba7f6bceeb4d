package changefeed

import (
	"sync"
	"time"
)

const (
	// tailInterval is the interval at which a proxy with consumers looks for the next segment of each shard.
	tailInterval = 150 * time.Millisecond
	// A log without a segment for idleLogAge is polled less often if many feeds have consumers: each of those adds
	// idleIntervalPerFeed, up to roundInterval. journal/change-feed.md has the gain.
	idleLogAge          = 10 * time.Second
	idleIntervalPerFeed = 10 * time.Millisecond
	// maxCheckpointAge is below trimInterval, so that a consumer learns of an expired segment before its number is free again.
	maxCheckpointAge = time.Second
	// tailIdleTimeout ends the polling of a feed without consumers.
	tailIdleTimeout = 10 * time.Second
)

// tail follows the ends of one feed's logs, so that any number of consumers cost the servers the same.
type tail struct {
	mutex sync.Mutex
	ends  [ShardCount]logEnd
	// changed is closed and replaced whenever ends changes.
	changed chan struct{}
	// lastUse is guarded by Service.tailMutex.
	lastUse time.Time
}

// logEnd is what a proxy knows about the log of one shard.
type logEnd struct {
	// isStarted says that a checkpoint has shown the feed, and that every later change of the shard gets an event.
	isStarted   bool
	first, next uint64
	// watermarkNanos is a time before which every change has an event before next.
	watermarkNanos uint64
	// err is the failure of the latest poll, or nil.
	err error
}

func (t *tail) getEnds() (_ [ShardCount]logEnd, changed <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.ends, t.changed
}

func (t *tail) setEnd(shard int, end logEnd) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.ends[shard] = end
	close(t.changed)
	t.changed = make(chan struct{})
}

// useTail returns the tail of a feed, which then runs for at least tailIdleTimeout.
func (s *Service) useTail(feedID string) *tail {
	s.tailMutex.Lock()
	defer s.tailMutex.Unlock()
	t := s.tails[feedID]
	if t == nil {
		t = &tail{changed: make(chan struct{})}
		s.tails[feedID] = t
		for index := range s.shards {
			go s.shards[index].followLog(feedID, t)
		}
	}
	t.lastUse = time.Now()
	return t
}

// keepTail reports whether t is still in use, and otherwise ends it.
func (s *Service) keepTail(feedID string, t *tail) (tailCount int, isInUse bool) {
	s.tailMutex.Lock()
	defer s.tailMutex.Unlock()
	if s.tails[feedID] == t && time.Since(t.lastUse) > tailIdleTimeout {
		delete(s.tails, feedID)
	}
	return len(s.tails), s.tails[feedID] == t
}

func (s *shard) followLog(feedID string, t *tail) {
	var end logEnd
	for lastGrowth := time.Now(); ; {
		tailCount, isInUse := s.service.keepTail(feedID, t)
		if !isInUse {
			return
		}
		next := s.pollLog(feedID, end)
		if next.next != end.next {
			lastGrowth = time.Now()
		}
		if next.err != nil || next != end {
			end = next
			t.setEnd(s.index, end)
		}
		interval := tailInterval
		if time.Since(lastGrowth) > idleLogAge {
			interval = min(max(interval, time.Duration(tailCount)*idleIntervalPerFeed), roundInterval)
		}
		time.Sleep(interval)
	}
}

func (s *shard) pollLog(feedID string, end logEnd) logEnd {
	maxAge := maxCheckpointAge
	if !end.isStarted {
		maxAge = tailInterval
	}
	stored, err := s.getCheckpoint(maxAge)
	if err != nil {
		end.err = err
		return end
	}
	bounds, isListed := stored.findLog(feedID)
	if !isListed || stored.watermarkNanos == 0 {
		end.err = nil
		return end
	}
	next, watermarkNanos, err := s.service.findLogEnd(segmentID{feedID, s.index, max(end.next, bounds.next)})
	watermarkNanos = advanceWatermark(end.watermarkNanos, max(watermarkNanos, limitWatermark(stored.watermarkNanos, stored.storedTime)))
	return logEnd{isStarted: true, first: max(end.first, bounds.first), next: next, watermarkNanos: watermarkNanos, err: err}
}
