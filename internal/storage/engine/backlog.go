package engine

import (
	"fmt"
	"sync/atomic"
	"time"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

// Large records can arrive faster than the hard disk takes them. Their senders have a bounded number of bytes in flight, so
// the store first slows them by delaying their acknowledgements. It refuses them only if that does not suffice.

// The shares are those of the flash capacity.
const (
	// The backlog is the live bytes of the unsorted flash segments. Above pacedBacklogShare acknowledgements are delayed, and above
	// maxBacklogShare new large fragments are refused.
	pacedBacklogShare = 1.0 / 16
	maxBacklogShare   = 1.0 / 3
	// Acknowledgements are also delayed while less than pacedSpareShare is unused and more than that is garbage, which a checkpoint
	// or the end of a grace period is about to free.
	pacedSpareShare = 1.0 / 3
	// Large records leave smallReserveShare unused for small ones. New large fragments leave firstPieceReserveShare, which is less than
	// spillShare and its garbage leave.
	smallReserveShare      = 1.0 / 16
	firstPieceReserveShare = 2 * smallReserveShare

	// maxBacklogDelay is a quarter of the default reply timeout, so that a delayed acknowledgement still counts.
	maxBacklogDelay = 500 * time.Millisecond
)

// moveBacklog is the state of the large records that have yet to move to the hard disk.
type moveBacklog struct {
	// drained is nil unless acknowledgements are delayed. The channel is closed when that ends.
	drained atomic.Pointer[chan struct{}]
	// isFull refuses new large fragments.
	isFull atomic.Bool
}

// updateState takes the byte counts of the flash tier, and requires the mutex of its capacityAccount.
func (b *moveBacklog) updateState(capacityBytes, unsortedBytes, garbageBytes, spareBytes int64) {
	getShare := func(byteCount int64) float64 { return float64(byteCount) / float64(capacityBytes) }
	b.isFull.Store(getShare(unsortedBytes) > maxBacklogShare)
	isPaced := getShare(unsortedBytes) > pacedBacklogShare || getShare(spareBytes) < pacedSpareShare && getShare(garbageBytes) > pacedSpareShare
	if drained := b.drained.Load(); isPaced && drained == nil {
		b.drained.Store(new(make(chan struct{})))
	} else if !isPaced && drained != nil {
		b.drained.Store(nil)
		close(*drained)
	}
}

// MustDelayAcknowledgement reports whether WaitForBacklog must precede the acknowledgement of upload. That is never so without a flash directory.
func (s *Store) MustDelayAcknowledgement(upload *protocol.Upload) bool {
	return s.bulk != nil && len(upload.Data) > getSmallDataLimit(upload.HasCopy) && s.bulk.backlog.drained.Load() != nil
}

// WaitForBacklog follows MustDelayAcknowledgement. It returns once the hard disk has caught up, or after maxBacklogDelay.
func (s *Store) WaitForBacklog() {
	if drained := s.bulk.backlog.drained.Load(); drained != nil {
		select {
		case <-*drained:
		case <-time.After(maxBacklogDelay):
		case <-s.closing:
		}
	}
}

// checkBacklog refuses the large record o while the hard disk is far behind, or while the flash has space only for small ones. The
// further pieces of an upload are refused last, because that wastes the earlier ones.
func (s *Store) checkBacklog(o *operation) error {
	if s.bulk == nil || !o.HasFragmentBytes() || !isLargeRecord(&o.Record) || object.IsCatalogKey(o.Key) {
		return nil
	}
	reservedShare := smallReserveShare
	if o.PieceOffset == 0 {
		if s.bulk.backlog.isFull.Load() {
			return fmt.Errorf("%w: the records that have yet to move to the hard disk exceed share=%.3f of the flash quota", ErrOverloaded, maxBacklogShare)
		}
		reservedShare = firstPieceReserveShare
	}
	spareBytes := s.capacity.getUnclaimedBytes() - s.queue.getStatus().byteCount - int64(len(o.encoded))
	if float64(spareBytes) < reservedShare*float64(s.capacity.disk.Load().capacityBytes) {
		return fmt.Errorf("%w: spare_bytes=%d of the flash quota are reserved for small objects", ErrOverloaded, spareBytes)
	}
	return nil
}
