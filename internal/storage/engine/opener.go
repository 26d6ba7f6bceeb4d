package engine

import (
	"cmp"
	"errors"

	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/diskformat"
	"ecstore/internal/storage/engine/diskio"
	"ecstore/internal/storage/engine/indexdb"
	"ecstore/internal/storage/engine/logrecord"
)

// opener holds the state of one attempt to recover a store. It runs on the goroutine of Open, before any other has started.
type opener struct {
	store *Store
	// isReplaying is true while the log is applied, and isRebuilding while the index is rebuilt from the segments.
	isReplaying, isRebuilding bool
	// salvagedPosition is not nil if a rebuild has recovered every key state and named record as of that position.
	salvagedPosition *appliedPosition
	// salvagedLogs is the result of listSalvagedLogs, and rebuildProgress the progress of the last.
	salvagedLogs    []salvagedLog
	rebuildProgress int64
	// salvagesOnlyFragments says that a rebuild is reading records of which it lacks nothing but the fragments.
	salvagesOnlyFragments bool
	salvaged              map[logrecord.BlobID]*salvagedBlob
	targetReader          logrecord.GroupReader
	// puncher is nil unless the disk has lacked the space for a checkpoint.
	puncher *holePuncher
}

// The next three methods are for the code that both Open and a running store use.

func (s *Store) isReplaying() bool { return s.opener != nil && s.opener.isReplaying }

func (s *Store) isRebuilding() bool { return s.opener != nil && s.opener.isRebuilding }

func (s *Store) salvagesOnlyFragments() bool {
	return s.opener != nil && s.opener.salvagesOnlyFragments
}

func (op *opener) prepareDirectories() error {
	s := op.store
	beginsRebuild := op.isRebuilding && op.rebuildProgress == 0
	if beginsRebuild {
		err := errors.Join(s.root.MoveDirectory(indexDirectoryName, damagedIndexDirectoryName), s.root.MoveDirectory(stateDirectoryName, salvagedStateDirectoryName))
		if err != nil {
			return err
		}
	}
	if s.recovery.IsNew || beginsRebuild {
		if err := errors.Join(s.fs.RemoveAll(s.index.Directory), s.fs.RemoveAll(s.states.Log.Path)); err != nil {
			return err
		}
	}
	if err := errors.Join(diskio.CreateDirectory(s.fs, s.index.Directory), diskio.CreateDirectory(s.fs, s.states.Log.Path)); err != nil {
		return err
	}
	for _, t := range s.listTiers() {
		err := diskio.CreateDirectory(s.fs, t.directory)
		if err == nil && !s.isReadOnly() {
			// A process crash may have left entries that are not yet durable.
			err = errors.Join(diskio.SyncDirectory(s.fs, t.root), diskio.SyncDirectory(s.fs, t.directory))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (op *opener) loadState() error {
	s := op.store
	if err := s.index.VerifyManifest(); err != nil {
		return err
	}
	// An existing index is read-only until the log tail has been decoded.
	if err := s.index.Open(!s.recovery.IsNew && !op.isRebuilding); err != nil {
		return err
	}
	var header checkpointRecord
	isFound, err := s.index.Get([]byte{indexdb.TableCheckpoint}, header.decode)
	switch {
	case err != nil:
		return err
	case op.rebuildProgress != 0 && (header.states == nil || header.position != s.applied):
		// The progress file is removed before the replay of the log, except by the release of format 2.
		return errors.New("it has no checkpoint record of the interrupted rebuild")
	case op.hasNewerCheckpointCopy(&header):
		return errors.New("its checkpoint record is older than the copy in the state log")
	case isFound:
		s.applied, s.sequence, s.copyBytes = header.position, header.boots[len(header.boots)-1].Sequence, header.copyBytes
		s.earlierBoots = header.boots[max(0, len(header.boots)-maxBootCount):]
	case !s.recovery.IsNew && !op.isRebuilding:
		return errors.New("it has no checkpoint record")
	}
	var unlisted *logrecord.Position
	if s.index.IsReadOnly() {
		if unlisted, err = findUnlistedCheckpoint(s.index, s.applied.Position); err != nil {
			return err
		}
	}
	if err := errors.Join(op.loadSegments(), op.loadTables()); err != nil {
		return err
	}
	switch {
	case op.isRebuilding && header.states != nil:
		err = s.states.Load(*header.states, s.keyCounts[FilterAll])
		if err == nil {
			err = op.salvageMarkers()
		}
	case op.isRebuilding:
		err = op.salvageMarkers()
	case header.states != nil:
		err = s.states.Load(*header.states, s.keyCounts[FilterAll])
	case isFound:
		err = op.convertIndex(&header)
	}
	if err != nil {
		return err
	}
	if err := op.replayLog(); err != nil {
		return err
	}
	return op.verifyCheckpointIsLatest(unlisted)
}

func (op *opener) loadSegments() error {
	s := op.store
	indexed := make(map[uint64]*segment)
	err := s.index.VisitNumericTable(indexdb.TableSegment, func(id uint64, value *diskformat.Reader) {
		indexed[id] = &segment{id: id, liveBytes: value.ReadSize()}
		isSorted := value.Len() != 0 && value.ReadBool()
		indexed[id].isUnsorted = s.bulk != nil && !isSorted
		if value.Len() != 0 {
			indexed[id].lastRecord = protocol.Location{Segment: id, Offset: value.ReadUvarint32(), Length: value.ReadUvarint32()}
		}
	})
	if err != nil {
		return err
	}
	tiers := s.listTiers()
	for _, t := range tiers {
		if err := op.loadSegmentFiles(t, indexed); err != nil {
			return err
		}
	}
	for _, g := range indexed {
		if g.tier == nil {
			// The index does not say which tier had the file, so it counts for the largest one.
			g.tier, g.fileBytes = tiers[len(tiers)-1], g.liveBytes
			s.space.registerSegment(g)
			s.space.noteMissingSegment(g)
		}
	}
	lastID := s.applied.Segment
	for id := range s.segments.byID {
		lastID = max(lastID, id)
	}
	s.lastSegmentCounter.Store(uint64(logrecord.GetSegmentCounter(lastID)))
	return nil
}

// loadSegmentFiles registers the files of t. indexed has the segments with live records.
func (op *opener) loadSegmentFiles(t *tier, indexed map[uint64]*segment) error {
	s := op.store
	ids, err := t.listFiles()
	if err != nil {
		return err
	}
	for _, id := range ids {
		if s.segments.byID[id] != nil {
			continue // No step of the store puts one segment in both tiers, so this file is an operator's copy.
		}
		info, err := s.fs.Stat(t.getPath(id))
		if err != nil {
			return err
		}
		// Generation 1 keeps every file until the first checkpoint of this boot.
		g := cmp.Or(indexed[id], &segment{id: id, isUnsorted: s.bulk != nil})
		g.tier, g.fileBytes = t, info.Size()
		s.space.registerSegment(g)
		if g.liveBytes == 0 {
			s.space.adjustLiveBytes(g, 0)
		} else if g.fileBytes < g.getMinFileBytes() {
			s.space.noteMissingSegment(g)
		}
	}
	if t.isBulk() {
		op.verifySegmentEnds(ids)
	}
	return nil
}

func (op *opener) loadTables() error {
	s := op.store
	return errors.Join(
		op.loadUsage(),
		s.index.VisitNumericTable(indexdb.TablePartition, func(id uint64, value *diskformat.Reader) {
			p := s.getPartition(protocol.PartitionID(id))
			readPartition(value, p)
			for filter, count := range p.keyCounts {
				s.keyCounts[filter] += count
			}
		}),
		s.index.VisitNumericTable(indexdb.TableRelease, func(id uint64, value *diskformat.Reader) {
			s.releases[logrecord.BlobID(id)] = release{count: value.ReadUvarint()}
		}),
		s.index.VisitTable(indexdb.TableNamed, func(name, value []byte) error {
			s.named[string(name)] = append([]byte(nil), value...)
			return nil
		}))
}

// finishRecovery makes the creation of the store, its rebuild, or the loss of its named records, durable before
// anybody can act on it. Otherwise the first checkpoint is left to the background.
func (op *opener) finishRecovery() error {
	s := op.store
	if s.isReadOnly() && !s.recovery.MayLackMarkers {
		return nil
	}
	if err := s.states.RemoveUnusedFiles(); err != nil {
		return err
	}
	if op.puncher == nil && !s.recovery.IsNew && !op.isRebuilding && op.lacksCheckpointSpace() {
		return errNoCheckpointSpace
	}
	if s.recovery.MayLackMarkers {
		for name := range s.named {
			s.setNamedRecord(name, nil)
		}
	} else if !s.recovery.IsNew && !op.isRebuilding {
		// On a disk without any free space, the read-only index serves until a checkpoint succeeds.
		if err := s.index.MakeWritable(); err != nil {
			s.logFailure("the index is read-only", err)
		}
		return nil
	}
	wasRebuilding := op.isRebuilding
	op.isRebuilding = false
	if err := s.checkpointer.writeCheckpoint(); err != nil {
		return err
	}
	if s.recovery.IsNew {
		if err := s.RaiseFormat(s.options.InitialFormat); err != nil {
			return err
		}
	}
	if wasRebuilding {
		// The rebuild of an unconverted store has converted it.
		if err := writeFormat(s.root, s.GetFormat()); err != nil {
			return err
		}
		return finishRebuild(s.root)
	}
	return nil
}
