package engine

import (
	"sync/atomic"
	"time"
)

// Stats is a snapshot of counters. Counts of events start at Open.
type Stats struct {
	KeyCount, NeedsRepairCount, ReclaimableCount int64
	// LiveBytes is the size of the log records that hold referenced fragments.
	LiveBytes int64
	// DiskBytes is the size of the segments, and of the index at the last checkpoint.
	DiskBytes int64
	// CommitCount group commits wrote CommitRecordCount records and CommitBytes in CommitDuration.
	CommitCount, CommitRecordCount, CommitBytes int64
	CommitDuration                              time.Duration
	FailedCommitCount                           int64
	CheckpointCount, CompactedBytes             int64
	CacheBytes, CacheMissCount                  int64
	QueuedBytes                                 int64
}

type counters struct {
	commitCount, commitRecordCount, commitBytes, commitNanos, failedCommitCount atomic.Int64
	compactedBytes, cacheMissCount, indexBytes                                  atomic.Int64
}

// GetStats does no I/O.
func (s *Store) GetStats() Stats {
	c := &s.counters
	stats := Stats{
		DiskBytes:         c.indexBytes.Load(),
		CommitCount:       c.commitCount.Load(),
		CommitRecordCount: c.commitRecordCount.Load(),
		CommitBytes:       c.commitBytes.Load(),
		CommitDuration:    time.Duration(c.commitNanos.Load()),
		FailedCommitCount: c.failedCommitCount.Load(),
		CheckpointCount:   int64(s.getDurableGeneration()),
		CompactedBytes:    c.compactedBytes.Load(),
		CacheBytes:        s.cache.getCost(),
		CacheMissCount:    c.cacheMissCount.Load(),
		QueuedBytes:       s.queue.getStatus().byteCount,
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stats.KeyCount, stats.NeedsRepairCount = s.keyCounts[FilterAll], s.keyCounts[FilterNeedsRepair]
	stats.ReclaimableCount, stats.LiveBytes = s.keyCounts[FilterReclaimable], s.space.liveBytes
	stats.DiskBytes += s.space.fileBytes
	for _, file := range s.space.free {
		stats.DiskBytes += file.fileBytes
	}
	return stats
}
