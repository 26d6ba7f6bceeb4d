package engine

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ecstore/internal/protocol"
)

// intervalsPerListing is the number of checkpoint intervals between two listings of the segments.
const intervalsPerListing = 12

// missingLocation stands for a record that no segment holds. No segment has the ID 0.
var missingLocation = protocol.Location{Length: 1}

// MarkDamaged applies protocol.MutationMarkDamaged, and may read the disk. It does not wait for its log
// record, so it also works on a disk that fails writes. The record precedes every later change, such as
// the progress of a scrub.
func (s *Store) MarkDamaged(key string, fragment *protocol.Fragment, cause error) error {
	if err := s.getFailure(); err != nil {
		return err
	}
	if err := s.waitForCheckpoint(); err != nil {
		return err
	}
	e, err := s.pinEntry(key)
	if err != nil {
		return err
	}
	defer e.unpin()
	s.mutex.Lock()
	mark := record{kind: recordMutation, key: key, partition: e.summary.partition, mutation: protocol.Mutation{Kind: protocol.MutationMarkDamaged, Fragment: *fragment}}
	isChanged := s.applyMutation(e, mark.partition, &mark.mutation, s.getUptime())
	s.mutex.Unlock()
	if isChanged {
		o := newOperation(len(key))
		o.record, o.isLazy = mark, true
		_ = s.enqueue(o, controlQueueBytes) // Without the record, the next checkpoint has the mark.
		s.counters.damagedFragmentCount.Add(1)
		s.logFailure("marked a fragment as damaged", fmt.Errorf("key=%q index=%d: %w", key, fragment.Index, cause))
	}
	return nil
}

// handleReadError marks fragment as damaged if readErr concerns its bytes, and returns readErr.
func (s *Store) handleReadError(key string, fragment *protocol.Fragment, readErr error) error {
	switch {
	case readErr == nil, errors.Is(readErr, ErrNotFound), errors.Is(readErr, ErrClosed):
		return readErr
	case errors.Is(readErr, ErrUnknownFormat):
		s.stop(readErr)
	case errors.Is(readErr, fs.ErrNotExist) && s.checkDirectory() == nil:
		s.listingDue.notify()
	}
	return errors.Join(readErr, s.MarkDamaged(key, fragment, readErr))
}

// stop makes the store refuse every change and leave its files as they are.
func (s *Store) stop(cause error) {
	if s.failure.CompareAndSwap(nil, &cause) {
		s.reportFailure(cause)
	}
}

// getFailure returns the cause of stop, or nil.
func (s *Store) getFailure() error {
	if cause := s.failure.Load(); cause != nil {
		return *cause
	}
	return nil
}

// reportFailure keeps the first cause for Options.OnFailure.
func (s *Store) reportFailure(cause error) {
	select {
	case s.failures <- cause:
	default:
	}
}

// forwardFailure is not in s.background, so that the callback can call Close.
func (s *Store) forwardFailure() {
	select {
	case cause := <-s.failures:
		s.options.OnFailure(cause)
	case <-s.closing:
	}
}

// checkDirectory stops the store if its directory has vanished. Only otherwise is a missing file damage.
func (s *Store) checkDirectory() error {
	if _, err := s.fs.Stat(s.segments.directory); errors.Is(err, fs.ErrNotExist) {
		s.stop(fmt.Errorf("%w: path=%q was unmounted, renamed or deleted", ErrDirectoryMissing, s.segments.directory))
	}
	return s.getFailure()
}

// handleIndexDamage makes the next Open rebuild the index, unless its checksums are valid.
func (s *Store) handleIndexDamage(cause error) {
	if errors.Is(cause, ErrUnknownFormat) {
		s.stop(cause)
	}
	if s.checkDirectory() != nil {
		return
	}
	s.damageOnce.Do(func() {
		s.options.Logger.Error("the index is corrupt, and is rebuilt at the next start",
			"directory", s.options.Directory, "error", errors.Join(cause, s.root.requestRebuild(cause)))
		s.reportFailure(fmt.Errorf("%w: %w", ErrIndexDamaged, cause))
	})
}

// CheckWrites overwrites and syncs a small file. It returns ErrNoSpace if the store refuses fragments.
func (s *Store) CheckWrites() error {
	if err := s.checkDirectory(); err != nil {
		return err
	}
	file, err := s.fs.OpenReadWrite(s.root.getPath(probeFileName), vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.WriteAt(make([]byte, blockBytes), 0)
		err = errors.Join(err, file.SyncData(), file.Close())
	}
	if s.isCommitFailing.Store(err != nil); err != nil {
		return fmt.Errorf("write %s: %w", probeFileName, err)
	}
	if s.checkFreeSpace().isFull {
		return s.newNoSpaceError()
	}
	if s.isCheckpointFailing.Load() {
		return errors.New("the latest checkpoint of the index has failed")
	}
	return nil
}

// watchFiles finds a missing directory or segment without waiting for a read of it.
func (s *Store) watchFiles() {
	ticker := time.NewTicker(s.options.CheckpointInterval)
	defer ticker.Stop()
	needsMarking := s.GetStats().MissingBytes != 0
	for tickCount := 1; s.checkDirectory() == nil; tickCount++ {
		if tickCount%intervalsPerListing == 0 {
			needsMarking = s.findMissingSegments() || needsMarking
		}
		if s.checkFreeSpace(); needsMarking {
			err := s.visitFragments("", s.markIfMissing)
			if needsMarking = err != nil; needsMarking && !s.isClosed.Load() {
				s.logFailure("cannot mark the fragments of missing segments", err)
			}
		}
		select {
		case <-ticker.C:
		case <-s.listingDue:
			tickCount = -1
		case <-s.closing:
			return
		}
	}
}

// findMissingSegments reports whether it has added to s.space.missing.
func (s *Store) findMissingSegments() (isFound bool) {
	unlisted := s.segments.cloneIndex()
	names, err := s.fs.List(s.segments.directory)
	if err != nil {
		s.logFailure("cannot list the segments", err)
		return false
	}
	for _, name := range names {
		if id, isSegment := parseNumberedName(name, segmentSuffix); isSegment {
			delete(unlisted, id)
		}
	}
	isActiveMissing := false
	s.mutex.Lock()
	for id, g := range unlisted {
		if s.segments.byID[id] == g && !s.space.missing[g] {
			s.noteMissingSegment(g)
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

// sealMissingOutput keeps compaction from appending to a deleted file.
func (s *Store) sealMissingOutput() {
	s.mutex.Lock()
	isMissing := s.space.missing[s.compacted.active]
	s.mutex.Unlock()
	if isMissing {
		s.sealSegment(&s.compacted)
	}
}

// noteMissingSegment requires s.mutex, as does isMissing.
func (s *Store) noteMissingSegment(g *segment) {
	s.space.missing[g] = true
	s.options.Logger.Error("a segment is missing or truncated", "path", s.segments.getPath(g.id), "live_bytes", g.liveBytes)
}

func (s *Store) isMissing(record protocol.Location) bool {
	return !isBlobLocation(record) && s.space.missing[s.segments.byID[record.Segment]]
}

func (s *Store) markIfMissing(item *Item, fragment *protocol.Fragment) error {
	if s.isClosed.Load() {
		return ErrClosed
	}
	isMissing, err := s.hasMissingRecord(fragment.Location)
	if !isMissing {
		return err
	}
	return s.MarkDamaged(item.Key, fragment, fmt.Errorf("%w: a segment is missing or truncated", ErrCorrupt))
}

func (s *Store) hasMissingRecord(location protocol.Location) (bool, error) {
	if !isBlobLocation(location) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return s.isMissing(location), nil
	}
	b, err := s.copyBlob(blobID(location.Segment))
	if b.composition.Length != 0 {
		// Reads do not need this record, but a rebuild of the index does.
		b.extents = append(b.extents, extent{location: b.composition})
	}
	for _, e := range b.extents {
		if isMissing, err := s.hasMissingRecord(e.location); isMissing || err != nil {
			return isMissing, err
		}
	}
	return false, err
}

// copyBlob returns the zero blob for one that has been freed.
func (s *Store) copyBlob(id blobID) (blob, error) {
	b, err := s.pinBlob(id)
	if errors.Is(err, ErrNotFound) {
		return blob{}, nil
	}
	if err != nil {
		return blob{}, err
	}
	defer s.unpinBlob(b)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return blob{id: id, extents: slices.Clone(b.extents), composition: b.composition}, nil
}
