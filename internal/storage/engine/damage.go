package engine

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/diskio"
	"ecstore/internal/storage/engine/logrecord"
)

// missingLocation stands for a record that no segment holds. No segment has the ID 0.
var missingLocation = protocol.Location{Length: 1}

// MarkDamaged applies protocol.MutationMarkDamaged, and may read the disk. It does not wait for its log
// record, so it also works on a disk that fails writes. The record precedes every later change, such as
// the progress of a scrub.
func (s *Store) MarkDamaged(key string, fragment *protocol.Fragment, cause error) error {
	if err := s.watchdog.getFailure(); err != nil {
		return err
	}
	if err := s.checkpointer.waitForCheckpoint(); err != nil {
		return err
	}
	e, err := s.pinEntry(key)
	if err != nil {
		return err
	}
	defer e.unpin()
	s.mutex.Lock()
	mark := logrecord.Record{Kind: logrecord.KindMutation, Key: key, Partition: e.summary.Partition, Mutation: protocol.Mutation{Kind: protocol.MutationMarkDamaged, Fragment: *fragment}}
	isChanged := s.applyMutation(e, mark.Partition, &mark.Mutation, s.getUptime())
	s.mutex.Unlock()
	if isChanged {
		o := newOperation(len(key))
		o.Record, o.isLazy = mark, true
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
		s.watchdog.stop(readErr)
	case errors.Is(readErr, fs.ErrNotExist) && s.watchdog.checkDirectory() == nil:
		s.watchdog.listingDue.notify()
	}
	return errors.Join(readErr, s.MarkDamaged(key, fragment, readErr))
}

// CheckWrites overwrites and syncs a small file. It returns ErrNoSpace if the store refuses fragments.
func (s *Store) CheckWrites() error {
	if err := s.watchdog.checkDirectory(); err != nil {
		return err
	}
	var err error
	for _, t := range s.listTiers() {
		err = errors.Join(err, t.noteWrite(t.writeProbe()))
	}
	s.committer.isFailing.Store(err != nil)
	if err != nil {
		return fmt.Errorf("write %s: %w", probeFileName, err)
	}
	if s.measureTiers().isFull {
		return s.capacity.newNoSpaceError()
	}
	if s.checkpointer.isFailing.Load() {
		return errors.New("the latest checkpoint of the index has failed")
	}
	return nil
}

func (t *tier) writeProbe() error {
	file, err := t.store.fs.OpenReadWrite(t.store.fs.PathJoin(t.root, probeFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(make([]byte, diskio.BlockBytes), 0)
	return errors.Join(err, file.SyncData(), file.Close())
}

// sealIfMissing keeps compaction from appending to a deleted file.
func (s *Store) sealIfMissing(output *logWriter) {
	s.mutex.Lock()
	isMissing := s.space.missing[output.active]
	s.mutex.Unlock()
	if isMissing {
		s.sealSegment(output)
	}
}

// noteMissingSegment requires Store.mutex, as does isMissing.
func (a *spaceAccount) noteMissingSegment(g *segment) {
	s := a.store
	s.space.missing[g] = true
	s.options.Logger.Error("a segment is missing or truncated", "path", g.getPath(), "live_bytes", g.liveBytes)
}

func (a *spaceAccount) isMissing(record protocol.Location) bool {
	return !logrecord.IsBlobLocation(record) && a.store.space.missing[a.store.segments.byID[record.Segment]]
}

// copyBlob returns the zero blob for one that has been freed.
func (s *Store) copyBlob(id logrecord.BlobID) (blob, error) {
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
	return blob{id: id, isFinished: b.isFinished, extents: slices.Clone(b.extents), endRecord: b.endRecord}, nil
}
