package engine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/diskformat"
)

// Recovery describes what Open found.
type Recovery struct {
	// IsNew is true if the directory held no store.
	IsNew bool
	// Damage is not nil if acknowledged changes may have been lost. The store then holds what could
	// be salvaged.
	Damage error
	// MayLackMarkers says that Damage is not limited to fragments. The store then has no named records.
	MayLackMarkers bool
	// ReplayedRecordCount is the number of log records after the last checkpoint.
	ReplayedRecordCount int
}

// Open opens or creates the store in options.Directory. Damage is not an error: see GetRecovery.
// With ErrUnknownFormat, the segments and the index are unchanged.
func Open(options Options) (*Store, error) {
	s, err := openStopped(options)
	if err == nil {
		s.start()
	}
	return s, err
}

// openStopped is Open without the background goroutines.
func openStopped(options Options) (*Store, error) {
	options.setDefaults()
	if err := options.validate(); err != nil {
		return nil, err
	}
	if options.InjectFault != nil {
		options.FS = wrapWithFaults(options.FS, options.InjectFault)
	}
	root := directory{options.FS, options.Directory}
	if err := createDirectory(root.fs, root.path); err != nil {
		return nil, fmt.Errorf("create directory=%q: %w", root.path, err)
	}
	disableWrites := func(cause error) {
		options.Logger.Warn("opening the store read-only", "directory", root.path, "cause", cause.Error())
		options.FS = newReadOnlyFS(options.FS)
		root.fs = options.FS
	}
	lock, err := root.fs.Lock(root.getPath(lockFileName))
	if options.AllowsReadOnly && errors.Is(err, syscall.EROFS) {
		disableWrites(err)
		lock, err = root.fs.Lock(root.getPath(lockFileName))
	}
	if err != nil {
		return nil, fmt.Errorf("lock directory=%q, which another process may be using: %w", root.path, err)
	}
	options.scaleSegments()
	s, err := recoverStore(options, root, nil)
	if errors.Is(err, errNoCheckpointSpace) {
		s, err = recoverStore(options, root, &holePuncher{offsets: make(map[uint64]uint32)})
	}
	if errors.Is(err, ErrIndexDamaged) {
		if err = root.restartRebuild(err); err == nil {
			s, err = recoverStore(options, root, nil)
		}
	}
	if options.AllowsReadOnly && isDiskFailure(err) {
		disableWrites(err)
		// %v hides ErrIndexDamaged, for which the caller would repeat Open.
		if s, err = recoverStore(options, root, nil); err != nil {
			err = fmt.Errorf("read-only recovery failed, so copy the directory to a working disk: %v", err)
		}
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the store in directory=%q: %w", root.path, err), lock.Close())
	}
	if s.recovery.Damage != nil {
		options.Logger.Warn("the store was recovered from damage", "directory", root.path, "cause", s.recovery.Damage.Error(), "may_lack_markers", s.recovery.MayLackMarkers)
	}
	s.lock = lock
	return s, nil
}

// GetRecovery returns what Open found.
func (s *Store) GetRecovery() Recovery { return s.recovery }

// errNoCheckpointSpace ends a recovery that has decoded the whole log, and is to be repeated with a holePuncher.
var errNoCheckpointSpace = errors.New("the disk lacks the space for a checkpoint")

func recoverStore(options Options, root directory, puncher *holePuncher) (_ *Store, err error) {
	s := newStore(options, root)
	s.puncher = puncher
	defer func() {
		if err != nil {
			s.closeFiles()
		}
	}()
	version, err := root.readFormat()
	if err != nil {
		return nil, err
	}
	s.recovery.IsNew = version == 0
	s.format.Store(uint32(version))
	var rebuildCause string
	if rebuildCause, s.isRebuilding, err = root.readFile(rebuildFileName); err != nil {
		return nil, err
	}
	if s.isRebuilding {
		s.noteFragmentDamage("rebuilt from the segments: %s", rebuildCause)
		if s.salvagedLogs, err = root.listSalvagedLogs(); err != nil {
			return nil, err
		}
		s.rebuildProgress = s.salvagedLogs[len(s.salvagedLogs)-1].progress
	}
	if err := s.prepareDirectories(); err != nil {
		return nil, err
	}
	if err := s.loadState(); err != nil {
		if isDiskFailure(err) || errors.Is(err, ErrUnknownFormat) {
			return nil, err
		}
		return nil, fmt.Errorf("%w: %v", ErrIndexDamaged, err)
	}
	return s, s.finishRecovery()
}

// isDiskFailure reports whether err is a failed system call, which says nothing about the stored data.
func isDiskFailure(err error) bool {
	var errno syscall.Errno
	return errors.As(err, new(injectedError)) || (errors.As(err, &errno) && !errors.Is(errno, fs.ErrNotExist))
}

func (s *Store) prepareDirectories() error {
	beginsRebuild := s.isRebuilding && s.rebuildProgress == 0
	if beginsRebuild {
		err := errors.Join(s.root.moveDirectory(indexDirectoryName, damagedIndexDirectoryName), s.root.moveDirectory(stateDirectoryName, salvagedStateDirectoryName))
		if err != nil {
			return err
		}
	}
	if s.recovery.IsNew || beginsRebuild {
		if err := errors.Join(s.fs.RemoveAll(s.index.directory), s.fs.RemoveAll(s.states.log.path)); err != nil {
			return err
		}
	}
	for _, path := range []string{s.index.directory, s.states.log.path, s.segments.directory} {
		if err := createDirectory(s.fs, path); err != nil {
			return err
		}
	}
	if s.isReadOnly() {
		return nil
	}
	// A process crash may have left entries that are not yet durable.
	return errors.Join(syncDirectory(s.fs, s.root.path), syncDirectory(s.fs, s.segments.directory))
}

func (s *Store) loadState() error {
	if err := s.index.verifyManifest(); err != nil {
		return err
	}
	// An existing index is read-only until the log tail has been decoded.
	if err := s.index.open(!s.recovery.IsNew && !s.isRebuilding); err != nil {
		return err
	}
	var header checkpointRecord
	isFound, err := s.index.get([]byte{tableCheckpoint}, header.decode)
	switch {
	case err != nil:
		return err
	case s.rebuildProgress != 0 && (header.states == nil || header.position != s.applied):
		// The progress file is removed before the replay of the log, except by the release of format 2.
		return errors.New("it has no checkpoint record of the interrupted rebuild")
	case s.hasNewerCheckpointCopy(&header):
		return errors.New("its checkpoint record is older than the copy in the state log")
	case isFound:
		s.applied, s.sequence, s.copyBytes = header.position, header.boots[len(header.boots)-1].Sequence, header.copyBytes
		s.earlierBoots = header.boots[max(0, len(header.boots)-maxBootCount):]
	case !s.recovery.IsNew && !s.isRebuilding:
		return errors.New("it has no checkpoint record")
	}
	var unlisted *logPosition
	if s.index.current.isReadOnly {
		if unlisted, err = s.index.findUnlistedCheckpoint(s.applied.logPosition); err != nil {
			return err
		}
	}
	if err := errors.Join(s.loadSegments(), s.loadTables()); err != nil {
		return err
	}
	switch {
	case s.isRebuilding && header.states != nil:
		if err = s.states.load(*header.states, s.keyCounts[FilterAll]); err == nil {
			err = s.salvageMarkers()
		}
	case s.isRebuilding:
		err = s.salvageMarkers()
	case header.states != nil:
		err = s.states.load(*header.states, s.keyCounts[FilterAll])
	case isFound:
		err = s.convertIndex(&header)
	}
	if err != nil {
		return err
	}
	if err := s.replayLog(); err != nil || unlisted == nil {
		return err
	}
	return s.verifyUnlistedCheckpoint(*unlisted)
}

func (s *Store) loadSegments() error {
	liveBytes := make(map[uint64]int64)
	if err := s.visitNumericTable(tableSegment, func(id uint64, value *diskformat.Reader) { liveBytes[id] = value.ReadSize() }); err != nil {
		return err
	}
	names, err := s.fs.List(s.segments.directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		id, isSegment := parseNumberedName(name, segmentSuffix)
		if !isSegment {
			continue
		}
		info, err := s.fs.Stat(s.segments.getPath(id))
		if err != nil {
			return err
		}
		// Generation 1 keeps every file until the first checkpoint of this boot.
		g := &segment{id: id, fileBytes: info.Size(), liveBytes: liveBytes[id]}
		s.registerSegment(g)
		if g.liveBytes == 0 {
			s.adjustLiveBytes(g, 0)
		} else if g.fileBytes < g.liveBytes {
			s.noteMissingSegment(g)
		}
		delete(liveBytes, id)
	}
	for id, byteCount := range liveBytes {
		g := &segment{id: id, fileBytes: byteCount, liveBytes: byteCount}
		s.registerSegment(g)
		s.noteMissingSegment(g)
	}
	lastID := s.applied.segment
	for id := range s.segments.byID {
		lastID = max(lastID, id)
	}
	s.lastSegmentCounter.Store(getCounter(lastID))
	return nil
}

func (s *Store) loadTables() error {
	return errors.Join(
		s.loadUsage(),
		s.visitNumericTable(tablePartition, func(id uint64, value *diskformat.Reader) {
			p := s.getPartition(protocol.PartitionID(id))
			readPartition(value, p)
			for filter, count := range p.keyCounts {
				s.keyCounts[filter] += count
			}
		}),
		s.visitNumericTable(tableRelease, func(id uint64, value *diskformat.Reader) {
			s.releases[blobID(id)] = release{count: value.ReadUvarint()}
		}),
		s.index.visitTable(tableNamed, func(name, value []byte) error {
			s.named[string(name)] = append([]byte(nil), value...)
			return nil
		}))
}

func (s *Store) visitNumericTable(table byte, visit func(id uint64, value *diskformat.Reader)) error {
	return s.index.visitTable(table, func(key, value []byte) error {
		reader := diskformat.NewReader(value)
		if len(key) != 8 {
			reader.Fail("key_length=%d", len(key))
		} else {
			visit(binary.BigEndian.Uint64(key), &reader)
		}
		return finishDecoding(&reader, "index table "+string(table))
	})
}

// finishRecovery makes the creation of the store, its rebuild, or the loss of its named records, durable before
// anybody can act on it. Otherwise the first checkpoint is left to the background.
func (s *Store) finishRecovery() error {
	if s.isReadOnly() && !s.recovery.MayLackMarkers {
		return nil
	}
	if err := s.states.removeUnusedFiles(); err != nil {
		return err
	}
	if s.puncher == nil && !s.recovery.IsNew && !s.isRebuilding && s.lacksCheckpointSpace() {
		return errNoCheckpointSpace
	}
	if s.recovery.MayLackMarkers {
		for name := range s.named {
			s.setNamedRecord(name, nil)
		}
	} else if !s.recovery.IsNew && !s.isRebuilding {
		// On a disk without any free space, the read-only index serves until a checkpoint succeeds.
		if err := s.index.makeWritable(); err != nil {
			s.logFailure("the index is read-only", err)
		}
		return nil
	}
	wasRebuilding := s.isRebuilding
	s.isRebuilding = false
	if err := s.writeCheckpoint(); err != nil {
		return err
	}
	if s.recovery.IsNew {
		if err := s.RaiseFormat(s.options.InitialFormat); err != nil {
			return err
		}
	}
	if wasRebuilding {
		// The rebuild of an unconverted store has converted it.
		if err := s.root.writeFormat(s.GetFormat()); err != nil {
			return err
		}
		return s.root.finishRebuild()
	}
	return nil
}
