package storage

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"ecstore/internal/base/format"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine"
)

const (
	// New whole copies are refused once copies take maxCopyShare of the space that the store can use, or all
	// live data takes maxAcceptingShare. Above minDiscardingShare, the stored ones are discarded.
	maxCopyShare, maxAcceptingShare, minDiscardingShare = 0.25, 0.70, 0.75
	copyCheckInterval                                   = 250 * time.Millisecond
	// maxRestoresPerSecond bounds the writes that reads cause after an upgrade, a move or a rebuild.
	// A copy above protocol.MaxShortCopySize counts once for each longRestoreUnit bytes.
	maxRestoresPerSecond, longRestoreUnit = 500, 32 << 10
	// maxScannedKeysPerSecond and discardPageLength pace the search for copies to discard.
	maxScannedKeysPerSecond, discardPageLength = 2000, 250
)

// copyKeeper limits the space and the restores of whole copies.
type copyKeeper struct {
	hasSpace       atomic.Bool
	restoreLimiter *rate.Limiter
	// stop ends the background work, and waits for it.
	stop func()
}

func (s *Server) startCopyKeeper() {
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	s.copies.restoreLimiter = rate.NewLimiter(maxRestoresPerSecond, maxRestoresPerSecond/10)
	s.copies.stop = func() { cancel(); <-stopped }
	s.checkCopySpace()
	go func() {
		defer close(stopped)
		pages := rate.NewLimiter(maxScannedKeysPerSecond, discardPageLength)
		var cursor copyCursor
		for ctx.Err() == nil {
			if err := s.discardExcessCopies(ctx, &cursor, pages); err != nil && ctx.Err() == nil {
				s.logWarning("cannot discard whole copies", "", err)
			}
			// All disks of a host check at the same multiples of the interval, so that one wake-up serves them.
			select {
			case <-time.After(copyCheckInterval - time.Duration(time.Now().UnixNano())%copyCheckInterval):
			case <-ctx.Done():
			}
		}
	}()
}

// checkCopySpace updates hasSpace, and reports whether stored copies have to yield their space.
func (s *Server) checkCopySpace() (mustDiscard bool) {
	stats := s.store.GetStats()
	var copyShare, liveShare float64
	if usableBytes := float64(stats.DiskBytes + stats.AvailableBytes); stats.CapacityBytes != 0 {
		copyShare, liveShare = float64(stats.CopyBytes)/usableBytes, float64(stats.LiveBytes)/usableBytes
	}
	s.copies.hasSpace.Store(copyShare < maxCopyShare && liveShare < maxAcceptingShare && !stats.IsNearFull)
	return stats.CopyBytes > 0 && (liveShare > minDiscardingShare || stats.IsNearFull)
}

func (s *Server) acceptsCopies() bool {
	return s.copies.hasSpace.Load()
}

// claimRestore reports whether the server may ask a reader for the whole copy of an object of size bytes.
func (s *Server) claimRestore(size int64) bool {
	if size <= protocol.MaxShortCopySize {
		return s.copies.restoreLimiter.Allow()
	}
	return s.store.GetFormat() >= format.Version4 && s.copies.restoreLimiter.AllowN(time.Now(), int(size/longRestoreUnit))
}

// copyCursor is where the search for copies continues.
type copyCursor struct {
	partition protocol.PartitionID
	position  engine.Position
}

// discardExcessCopies returns when the space suffices, or after one pass over the partitions.
func (s *Server) discardExcessCopies(ctx context.Context, cursor *copyCursor, limiter *rate.Limiter) error {
	for remaining := len(s.partitions.views); remaining > 0 && s.checkCopySpace(); {
		partition := cursor.partition
		view := s.GetPartition(partition)
		page, err := s.store.ScanPartition(partition, engine.FilterAll, cursor.position, discardPageLength)
		cursor.position = page.Next
		if !page.HasMore {
			*cursor, remaining = copyCursor{partition: (partition + 1) % protocol.PartitionID(len(s.partitions.views))}, remaining-1
		}
		if err == nil && view != nil && view.IsHolder {
			err = s.discardCopies(partition, view.Assignment.Epoch, page.Records)
		}
		if err == nil {
			err = limiter.WaitN(ctx, len(page.Records))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// discardCopies lands the fragments of records again, without their copies. If a key has changed meanwhile,
// that has the effect of a late duplicate of its writer's land.
func (s *Server) discardCopies(partition protocol.PartitionID, epoch protocol.Epoch, records []protocol.Record) (err error) {
	outcomes, pendingCount := make(engine.Waiter, len(records)), 0
	for i := 0; i < len(records) && err == nil; i++ {
		record := &records[i]
		if !record.IsSettled() || !record.Fragments[0].HasCopy {
			continue
		}
		f := &record.Fragments[0]
		data, readErr := s.store.ReadFragment(nil, record.Key, f)
		if readErr != nil {
			continue // The fragment is gone, or the store has marked it for repair.
		}
		land := protocol.Mutation{Kind: protocol.MutationLand, Fragment: protocol.Fragment{Version: f.Version, Index: f.Index, Landed: s.Now()}}
		upload := protocol.Upload{Data: protocol.ExtractFragment(data, f.Index), ReplacesCopy: true}
		err = s.SubmitInEpoch(partition, epoch, func() error { return s.store.Submit(record.Key, partition, &land, &upload, outcomes) })
		if err == nil {
			pendingCount++
		}
	}
	for range pendingCount {
		if outcome := <-outcomes; err == nil {
			err = outcome
		}
	}
	return err
}
