package engine

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"syscall"
	"time"

	"ecstore/internal/storage/engine/diskio"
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
	// HasResumedRebuild says that Open has continued a rebuild of the index that a crash had interrupted.
	HasResumedRebuild bool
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
		options.FS = diskio.WrapWithFaults(options.FS, func(operation FileOperation) error {
			time.Sleep(options.getSyncDelay(operation))
			return options.InjectFault(operation)
		})
	}
	if _, err := inspectPairing(&options); err != nil {
		return nil, err
	}
	if err := diskio.CreateDirectory(options.FS, options.Directory); err != nil {
		return nil, fmt.Errorf("create directory=%q: %w", options.Directory, err)
	}
	root := diskio.Directory{FS: options.FS, Path: cmp.Or(options.FlashDirectory, options.Directory)}
	disableWrites := func(cause error) {
		options.Logger.Warn("opening the store read-only", "directory", root.Path, "cause", cause.Error())
		options.FS = diskio.NewReadOnlyFS(options.FS)
		root.FS = options.FS
	}
	locks, err := lockDirectories(&options)
	if options.AllowsReadOnly && errors.Is(err, syscall.EROFS) {
		disableWrites(err)
		locks, err = lockDirectories(&options)
	}
	if err != nil {
		return nil, err
	}
	options.scaleSegments()
	s, err := recoverStore(options, root, nil)
	if errors.Is(err, errNoCheckpointSpace) {
		s, err = recoverStore(options, root, &holePuncher{offsets: make(map[uint64]uint32)})
	}
	if errors.Is(err, ErrIndexDamaged) {
		err = restartRebuild(root, err)
		if err == nil {
			s, err = recoverStore(options, root, nil)
		}
	}
	if options.AllowsReadOnly && diskio.IsDiskFailure(err) {
		disableWrites(err)
		// %v hides ErrIndexDamaged, for which the caller would repeat Open.
		if s, err = recoverStore(options, root, nil); err != nil {
			err = fmt.Errorf("read-only recovery failed, so copy the directory to a working disk: %v", err)
		}
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the store in directory=%q: %w", root.Path, err), locks.release())
	}
	if s.recovery.Damage != nil {
		options.Logger.Warn("the store was recovered from damage", "directory", root.Path, "cause", s.recovery.Damage.Error(),
			"may_lack_markers", s.recovery.MayLackMarkers, "resumed_rebuild", s.recovery.HasResumedRebuild)
	}
	s.locks, s.opener = locks, nil
	return s, nil
}

// directoryLocks holds the lock of the data directory, and that of the flash directory if there is one.
type directoryLocks []io.Closer

func lockDirectories(options *Options) (locks directoryLocks, _ error) {
	for _, directory := range []string{options.Directory, options.FlashDirectory} {
		if directory == "" {
			continue
		}
		lock, err := options.FS.Lock(options.FS.PathJoin(directory, lockFileName))
		if err != nil {
			return nil, errors.Join(fmt.Errorf("lock directory=%q, which another process may be using: %w", directory, err), locks.release())
		}
		locks = append(locks, lock)
	}
	return locks, nil
}

func (locks directoryLocks) release() (err error) {
	for _, lock := range locks {
		err = errors.Join(err, lock.Close())
	}
	return err
}

// GetRecovery returns what Open found.
func (s *Store) GetRecovery() Recovery { return s.recovery }

// errNoCheckpointSpace ends a recovery that has decoded the whole log, and is to be repeated with a holePuncher.
var errNoCheckpointSpace = errors.New("the disk lacks the space for a checkpoint")

func recoverStore(options Options, root diskio.Directory, puncher *holePuncher) (_ *Store, err error) {
	if options.FlashDirectory != "" {
		if err := pairDirectories(&options); err != nil {
			return nil, err
		}
	}
	s := newStore(options, root)
	s.opener.puncher = puncher
	defer func() {
		if err != nil {
			s.closeFiles()
		}
	}()
	version, err := readFormat(root)
	if err != nil {
		return nil, err
	}
	s.recovery.IsNew = version == 0
	s.format.Store(uint32(version))
	var rebuildCause string
	if rebuildCause, s.opener.isRebuilding, err = root.ReadFile(rebuildFileName); err != nil {
		return nil, err
	}
	if s.opener.isRebuilding {
		s.opener.noteFragmentDamage("rebuilt from the segments: %s", rebuildCause)
		if s.opener.salvagedLogs, err = listSalvagedLogs(root); err != nil {
			return nil, err
		}
		s.opener.rebuildProgress = s.opener.salvagedLogs[len(s.opener.salvagedLogs)-1].progress
		s.recovery.HasResumedRebuild = s.opener.rebuildProgress != 0
	}
	if err := s.opener.prepareDirectories(); err != nil {
		return nil, err
	}
	if err := s.opener.loadState(); err != nil {
		if diskio.IsDiskFailure(err) || errors.Is(err, ErrUnknownFormat) {
			return nil, err
		}
		return nil, fmt.Errorf("%w: %v", ErrIndexDamaged, err)
	}
	return s, s.opener.finishRecovery()
}

func (s *Store) isReadOnly() bool {
	_, isReadOnly := s.fs.(diskio.ReadOnlyFS)
	return isReadOnly
}
