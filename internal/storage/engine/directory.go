package engine

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const (
	lockFileName  = "LOCK"
	probeFileName = "PROBE"
	// rebuildFileName exists from when the index is found corrupt until it has been rebuilt.
	rebuildFileName      = "REBUILD"
	indexDirectoryName   = "index"
	segmentDirectoryName = "segments"
	stateDirectoryName   = "states"
	// The next two directories hold what the latest rebuild has replaced.
	damagedIndexDirectoryName = "index.damaged"
	damagedStateDirectoryName = "states.damaged"
	// salvagedStateDirectoryName holds the replaced state log while a rebuild still needs it.
	salvagedStateDirectoryName = "states.salvaged"
	// progressFileName, in that directory, has the position up to which the new state log has replaced that one.
	progressFileName = "PROGRESS"
)

// directory is one directory of a store.
type directory struct {
	fs   vfs.FS
	path string
}

func (d directory) getPath(name string) string { return d.fs.PathJoin(d.path, name) }

// createDirectory makes path and its missing parents, durably.
func createDirectory(fileSystem vfs.FS, path string) error {
	_, err := fileSystem.Stat(path)
	if parent := fileSystem.PathDir(path); errors.Is(err, fs.ErrNotExist) && parent != path {
		if err = createDirectory(fileSystem, parent); err == nil {
			err = fileSystem.MkdirAll(path, 0o700)
		}
		if err == nil {
			err = syncDirectory(fileSystem, parent)
		}
	}
	return err
}

// readFile returns the first GiB of a file, and false if it does not exist.
func (d directory) readFile(name string) (content string, exists bool, err error) {
	file, err := d.fs.Open(d.getPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return "", false, nil
	}
	if err != nil {
		return "", false, err
	}
	data, err := io.ReadAll(io.LimitReader(file, 1<<30))
	return string(data), true, errors.Join(err, file.Close())
}

// writeFile replaces a file atomically and durably.
func (d directory) writeFile(name, content string) error {
	temporaryPath := d.getPath(name + ".tmp")
	file, err := d.fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write([]byte(content))
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := d.fs.Rename(temporaryPath, d.getPath(name)); err != nil {
		return err
	}
	return syncDirectory(d.fs, d.path)
}

func (d directory) removeFile(name string) error {
	if err := d.fs.Remove(d.getPath(name)); err != nil {
		return err
	}
	return syncDirectory(d.fs, d.path)
}

func (d directory) getSalvagedDirectory() directory {
	return directory{d.fs, d.getPath(salvagedStateDirectoryName)}
}

// readRebuildProgress returns the position in the replaced state log at which an interrupted rebuild continues, or 0.
func (d directory) readRebuildProgress() (position int64, _ error) {
	content, _, err := d.getSalvagedDirectory().readFile(progressFileName)
	position, _ = strconv.ParseInt(content, 10, 64)
	return position, err
}

// requestRebuild makes the next recovery rebuild the index.
func (d directory) requestRebuild(cause error) error {
	// An interrupted rebuild cannot continue with a damaged index.
	if err := d.getSalvagedDirectory().removeFile(progressFileName); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if _, isRequested, err := d.readFile(rebuildFileName); isRequested || err != nil {
		return err
	}
	if err := d.fs.RemoveAll(d.getPath(damagedIndexDirectoryName)); err != nil {
		return err
	}
	return d.writeFile(rebuildFileName, cause.Error())
}

// retireSalvagedStates atomically renames the replaced state log, so that no later rebuild takes its stale markers.
func (d directory) retireSalvagedStates() error {
	if err := d.fs.RemoveAll(d.getPath(damagedStateDirectoryName)); err != nil {
		return err
	}
	return errors.Join(d.moveDirectory(salvagedStateDirectoryName, damagedStateDirectoryName), syncDirectory(d.fs, d.path))
}

func (d directory) finishRebuild() error {
	if err := d.retireSalvagedStates(); err != nil {
		return err
	}
	return d.removeFile(rebuildFileName)
}

// HasReplacedIndex reports whether the store still has an index or a state log that a rebuild has replaced.
func (s *Store) HasReplacedIndex() bool {
	_, indexErr := s.fs.Stat(s.root.getPath(damagedIndexDirectoryName))
	_, statesErr := s.fs.Stat(s.root.getPath(damagedStateDirectoryName))
	return indexErr == nil || statesErr == nil
}

// RemoveReplacedIndex deletes what HasReplacedIndex reports.
func (s *Store) RemoveReplacedIndex() error {
	return errors.Join(s.fs.RemoveAll(s.root.getPath(damagedIndexDirectoryName)), s.fs.RemoveAll(s.root.getPath(damagedStateDirectoryName)))
}

// moveDirectory does nothing if source is missing, or if an interrupted rebuild has created destination.
func (d directory) moveDirectory(source, destination string) error {
	_, err := d.fs.Stat(d.getPath(destination))
	if errors.Is(err, fs.ErrNotExist) {
		err = d.fs.Rename(d.getPath(source), d.getPath(destination))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func formatNumberedName(number uint64, suffix string) string {
	return fmt.Sprintf("%016x%s", number, suffix)
}

func parseNumberedName(name, suffix string) (number uint64, isMatch bool) {
	digits, hasSuffix := strings.CutSuffix(name, suffix)
	number, err := strconv.ParseUint(digits, 16, 64)
	return number, hasSuffix && len(digits) == 16 && err == nil
}

// injectedError marks the errors of Options.InjectFault as failures of the disk, not of its contents.
type injectedError struct{ error }

func (e injectedError) Unwrap() error { return e.error }

func wrapWithFaults(fileSystem vfs.FS, injectFault func(FileOperation) error) vfs.FS {
	return errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) (err error) {
		switch operation.Kind {
		case errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt:
			err = injectFault(FileWrite)
		case errorfs.OpFileSync, errorfs.OpFileSyncData:
			err = injectFault(FileSync)
		}
		if err != nil {
			return injectedError{err}
		}
		return nil
	}))
}
