package engine

import (
	"sync/atomic"
	"time"
)

// Stats is a snapshot of counters. Counts of events start at Open.
type Stats struct {
	KeyCount, NeedsRepairCount, ReclaimableCount int64
	// MaxKeyCount is that of Options.
	MaxKeyCount int64
	// LiveBytes is the size of the log records that hold referenced fragments.
	LiveBytes int64
	// CopyBytes is the size of the fragments with HasCopy.
	CopyBytes int64
	// DiskBytes is the size of the segments, and of the index and the state log at the last checkpoint.
	DiskBytes int64
	// CapacityBytes and AvailableBytes describe the file system of Options.Directory, if it reports its usage.
	CapacityBytes, AvailableBytes int64
	// IsFull says that fragments get ErrNoSpace, and IsNearFull that they will after a tenth more data.
	IsNearFull, IsFull bool
	// AreWritesFailing says that the latest checkpoint has failed, or the latest group or CheckWrites.
	AreWritesFailing bool
	// MissingBytes is the part of LiveBytes in segments whose files are missing or truncated.
	MissingBytes int64
	// DamagedFragmentCount counts the fragments that were marked as damaged.
	DamagedFragmentCount int64
	// CommitCount group commits wrote CommitRecordCount records and CommitBytes in CommitDuration.
	CommitCount, CommitRecordCount, CommitBytes int64
	CommitDuration                              time.Duration
	FailedCommitCount                           int64
	CheckpointCount, CompactedBytes             int64
	CacheBytes, CacheMissCount                  int64
	QueuedBytes                                 int64
	// TableBytes is the memory of the key tables, which Options.CacheBytes does not bound.
	TableBytes int64
	// Flash is nil without a flash directory. LiveBytes and DiskBytes include its bytes.
	Flash *FlashStats
}

// FlashStats describes the flash tier.
type FlashStats struct {
	// CapacityBytes is the quota, or less if its file system lacks the space for that.
	CapacityBytes, AvailableBytes, LiveBytes int64
	// BacklogBytes is the part of LiveBytes in segments whose large records have yet to move to the hard disk.
	BacklogBytes int64
	// UnsortedDiskBytes is the live bytes of the segments on the hard disk that may have small records.
	UnsortedDiskBytes int64
	// MovedBytes were copied to the hard disk, and PromotedBytes from it. Stats.CompactedBytes includes both.
	MovedBytes, PromotedBytes int64
}

type counters struct {
	retiredBytes                                                                atomic.Int64
	commitCount, commitRecordCount, commitBytes, commitNanos, failedCommitCount atomic.Int64
	compactedBytes, indexBytes, tableBytes, damagedFragmentCount                atomic.Int64
}

// GetStats does no I/O.
func (s *Store) GetStats() Stats {
	c, disk := &s.counters, s.capacity.disk.Load()
	stats := Stats{
		MaxKeyCount:          s.options.MaxKeyCount,
		CapacityBytes:        disk.capacityBytes,
		AvailableBytes:       disk.availableBytes,
		IsNearFull:           disk.isNearFull,
		IsFull:               disk.isFull,
		AreWritesFailing:     s.committer.isFailing.Load() || s.checkpointer.isFailing.Load(),
		DamagedFragmentCount: c.damagedFragmentCount.Load(),
		DiskBytes:            c.indexBytes.Load(),
		CommitCount:          c.commitCount.Load(),
		CommitRecordCount:    c.commitRecordCount.Load(),
		CommitBytes:          c.commitBytes.Load(),
		CommitDuration:       time.Duration(c.commitNanos.Load()),
		FailedCommitCount:    c.failedCommitCount.Load(),
		CheckpointCount:      int64(s.checkpointer.getDurableGeneration()),
		CompactedBytes:       c.compactedBytes.Load(),
		TableBytes:           c.tableBytes.Load(),
		QueuedBytes:          s.queue.getStatus().byteCount,
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stats.CacheBytes, stats.CacheMissCount = s.cache.byteCount+s.states.GetTailMemoryBytes(), s.cache.missCount
	stats.KeyCount, stats.NeedsRepairCount = s.keyCounts[FilterAll], s.keyCounts[FilterNeedsRepair]
	stats.ReclaimableCount, stats.CopyBytes = s.keyCounts[FilterReclaimable], s.copyBytes
	for _, t := range s.listTiers() {
		stats.LiveBytes += t.liveBytes
		stats.DiskBytes += t.fileBytes + t.getFreeFileBytes()
	}
	if b := s.bulk; b != nil {
		stats.Flash = &FlashStats{
			CapacityBytes: disk.capacityBytes, AvailableBytes: disk.availableBytes, LiveBytes: s.primary.liveBytes, BacklogBytes: s.primary.unsortedBytes,
			UnsortedDiskBytes: b.unsortedBytes, MovedBytes: b.movedBytes.Load(), PromotedBytes: b.promotedBytes.Load(),
		}
		hardDisk := b.capacity.disk.Load()
		stats.CapacityBytes, stats.AvailableBytes = hardDisk.capacityBytes, hardDisk.availableBytes
		stats.AreWritesFailing = stats.AreWritesFailing || b.isFailing.Load()
	}
	for g := range s.space.missing {
		stats.MissingBytes += g.liveBytes
	}
	return stats
}

// IsFull returns the IsFull of the statistics, without a lock.
func (s *Store) IsFull() bool { return s.capacity.disk.Load().isFull }
