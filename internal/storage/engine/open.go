package engine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"syscall"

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
	s.lock, s.opener = lock, nil
	return s, nil
}

// GetRecovery returns what Open found.
func (s *Store) GetRecovery() Recovery { return s.recovery }

// errNoCheckpointSpace ends a recovery that has decoded the whole log, and is to be repeated with a holePuncher.
var errNoCheckpointSpace = errors.New("the disk lacks the space for a checkpoint")

func recoverStore(options Options, root directory, puncher *holePuncher) (_ *Store, err error) {
	s := newStore(options, root)
	s.opener.puncher = puncher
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
	if rebuildCause, s.opener.isRebuilding, err = root.readFile(rebuildFileName); err != nil {
		return nil, err
	}
	if s.opener.isRebuilding {
		s.opener.noteFragmentDamage("rebuilt from the segments: %s", rebuildCause)
		if s.opener.salvagedLogs, err = root.listSalvagedLogs(); err != nil {
			return nil, err
		}
		s.opener.rebuildProgress = s.opener.salvagedLogs[len(s.opener.salvagedLogs)-1].progress
	}
	if err := s.opener.prepareDirectories(); err != nil {
		return nil, err
	}
	if err := s.opener.loadState(); err != nil {
		if isDiskFailure(err) || errors.Is(err, ErrUnknownFormat) {
			return nil, err
		}
		return nil, fmt.Errorf("%w: %v", ErrIndexDamaged, err)
	}
	return s, s.opener.finishRecovery()
}

// isDiskFailure reports whether err is a failed system call, which says nothing about the stored data.
func isDiskFailure(err error) bool {
	var errno syscall.Errno
	return errors.As(err, new(injectedError)) || (errors.As(err, &errno) && !errors.Is(errno, fs.ErrNotExist))
}

// visitNumericTable is visitTable for a table whose keys come from formatNumericKey.
func (x *index) visitNumericTable(table byte, visit func(id uint64, value *diskformat.Reader)) error {
	return x.visitTable(table, func(key, value []byte) error {
		reader := diskformat.NewReader(value)
		if len(key) != 8 {
			reader.Fail("key_length=%d", len(key))
		} else {
			visit(binary.BigEndian.Uint64(key), &reader)
		}
		return finishDecoding(&reader, "index table "+string(table))
	})
}
