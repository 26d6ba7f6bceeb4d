package engine

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/logrecord"
)

// intervalsPerListing is the number of checkpoint intervals between two listings of the segments.
const intervalsPerListing = 12

// watchdog detects that the directory, a segment or the index is gone or damaged, and stops the store if it must not continue.
type watchdog struct {
	store *Store
	// failure is the cause of stop.
	failure atomic.Pointer[error]
	// failures holds the first cause for Options.OnFailure.
	failures   chan error
	damageOnce sync.Once
	// listingDue requests a search for missing segments.
	listingDue signal
}

// stop makes the store refuse every change and leave its files as they are.
func (w *watchdog) stop(cause error) {
	if w.failure.CompareAndSwap(nil, &cause) {
		w.reportFailure(cause)
	}
}

// getFailure returns the cause of stop, or nil.
func (w *watchdog) getFailure() error {
	if cause := w.failure.Load(); cause != nil {
		return *cause
	}
	return nil
}

// reportFailure keeps the first cause for Options.OnFailure.
func (w *watchdog) reportFailure(cause error) {
	select {
	case w.failures <- cause:
	default:
	}
}

// forwardFailure is not in Store.background, so that the callback can call Close.
func (w *watchdog) forwardFailure() {
	select {
	case cause := <-w.failures:
		w.store.options.OnFailure(cause)
	case <-w.store.closing:
	}
}

// checkDirectory stops the store if one of its directories has vanished. Only otherwise is a missing file damage.
func (w *watchdog) checkDirectory() error {
	s := w.store
	for _, t := range s.listTiers() {
		if _, err := s.fs.Stat(t.directory); errors.Is(err, fs.ErrNotExist) {
			w.stop(fmt.Errorf("%w: path=%q was unmounted, renamed or deleted", ErrDirectoryMissing, t.directory))
		}
	}
	return w.getFailure()
}

// handleIndexDamage makes the next Open rebuild the index, unless its checksums are valid.
func (w *watchdog) handleIndexDamage(cause error) {
	s := w.store
	if errors.Is(cause, ErrUnknownFormat) {
		w.stop(cause)
	}
	if w.checkDirectory() != nil {
		return
	}
	w.damageOnce.Do(func() {
		s.options.Logger.Error("the index is corrupt, and is rebuilt at the next start",
			"directory", s.options.Directory, "error", errors.Join(cause, requestRebuild(s.root, cause)))
		w.reportFailure(fmt.Errorf("%w: %w", ErrIndexDamaged, cause))
	})
}

// run finds a missing directory or segment without waiting for a read of it.
func (w *watchdog) run() {
	s := w.store
	ticker := time.NewTicker(s.options.CheckpointInterval)
	defer ticker.Stop()
	needsMarking := s.GetStats().MissingBytes != 0
	for tickCount := 1; w.checkDirectory() == nil; tickCount++ {
		if tickCount%intervalsPerListing == 0 {
			needsMarking = w.findMissingSegments() || needsMarking
		}
		s.measureTiers()
		if needsMarking {
			err := s.visitFragments("", w.markIfMissing)
			needsMarking = err != nil
			if needsMarking && !s.isClosed.Load() {
				s.logFailure("cannot mark the fragments of missing segments", err)
			}
		}
		select {
		case <-ticker.C:
		case <-w.listingDue:
			tickCount = -1
		case <-s.closing:
			return
		}
	}
}

// findMissingSegments reports whether it has added to spaceAccount.missing.
func (w *watchdog) findMissingSegments() (isFound bool) {
	s := w.store
	unlisted := s.segments.cloneIndex()
	for _, t := range s.listTiers() {
		ids, err := t.listFiles()
		if err != nil {
			s.logFailure("cannot list the segments", err)
			return false
		}
		for _, id := range ids {
			delete(unlisted, id)
		}
	}
	isActiveMissing := false
	s.mutex.Lock()
	for id, g := range unlisted {
		if s.segments.byID[id] == g && !s.space.missing[g] {
			s.space.noteMissingSegment(g)
			isFound, isActiveMissing = true, isActiveMissing || g.isActive
		}
	}
	s.mutex.Unlock()
	if isActiveMissing {
		if err := s.requestSeal(); err != nil {
			s.logFailure("cannot seal a missing segment", err)
		}
	}
	return isFound
}

func (w *watchdog) markIfMissing(item *Item, fragment *protocol.Fragment) error {
	if w.store.isClosed.Load() {
		return ErrClosed
	}
	isMissing, err := w.store.hasRecord(fragment.Location, w.store.space.isMissing)
	if !isMissing {
		return err
	}
	return w.store.MarkDamaged(item.Key, fragment, fmt.Errorf("%w: a segment is missing or truncated", ErrCorrupt))
}

// hasRecord reports whether the fragment at location has a record for which isMatch, which is called under Store.mutex, is true.
// A lost piece has missingLocation.
func (s *Store) hasRecord(location protocol.Location, isMatch func(record protocol.Location) bool) (bool, error) {
	if !logrecord.IsBlobLocation(location) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return isMatch(location), nil
	}
	b, err := s.copyBlob(logrecord.BlobID(location.Segment))
	if b.endRecord.Length != 0 {
		// Reads do not need this record, but a rebuild of the index does.
		b.extents = append(b.extents, logrecord.Extent{Location: b.endRecord})
	}
	if !b.isFinished && len(b.extents) != 0 {
		b.extents = append(b.extents, logrecord.Extent{Location: missingLocation})
	}
	for _, e := range b.extents {
		if isFound, err := s.hasRecord(e.Location, isMatch); isFound || err != nil {
			return isFound, err
		}
	}
	return false, err
}
