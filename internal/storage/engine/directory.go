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

// salvagedLog is a replaced state log, and the position up to which its markers are in the next one, or 0.
type salvagedLog struct {
	directory
	progress int64
}

// listSalvagedLogs returns the replaced state logs. Each but the first is in the directory of its predecessor, and the
// store's state log follows the last. The first may be missing.
func (d directory) listSalvagedLogs() (logs []salvagedLog, _ error) {
	for {
		d = d.getSalvagedDirectory()
		content, _, err := d.readFile(progressFileName)
		if err != nil {
			return nil, err
		}
		progress, _ := strconv.ParseInt(content, 10, 64)
		logs = append(logs, salvagedLog{d, progress})
		if _, err := d.fs.Stat(d.getSalvagedDirectory().path); errors.Is(err, fs.ErrNotExist) {
			return logs, nil
		} else if err != nil {
			return nil, err
		}
	}
}

// restartRebuild is requestRebuild for a closed store whose index may be that of an interrupted rebuild. If the state
// log of that rebuild has the only copy of some markers, it becomes the last of listSalvagedLogs.
func (d directory) restartRebuild(cause error) error {
	logs, err := d.listSalvagedLogs()
	if err != nil {
		return err
	}
	if last := logs[len(logs)-1]; last.progress != 0 {
		// A missing state log becomes an empty one, which the rebuild reports as incomplete.
		if err := createDirectory(d.fs, d.getPath(stateDirectoryName)); err != nil {
			return err
		}
		err := d.fs.Rename(d.getPath(stateDirectoryName), last.getSalvagedDirectory().path)
		if err := errors.Join(err, syncDirectory(d.fs, last.path), syncDirectory(d.fs, d.path)); err != nil {
			return err
		}
	}
	return d.requestRebuild(cause)
}

// requestRebuild makes the next recovery rebuild the index.
func (d directory) requestRebuild(cause error) error {
	if _, isRequested, err := d.readFile(rebuildFileName); isRequested || err != nil {
		return err
	}
	if err := d.fs.RemoveAll(d.getPath(damagedIndexDirectoryName)); err != nil {
		return err
	}
	return d.writeFile(rebuildFileName, cause.Error())
}

// retireSalvagedStates atomically renames a replaced state log, so that no later rebuild takes its stale markers.
func (d directory) retireSalvagedStates(salvaged directory) error {
	if err := d.fs.RemoveAll(d.getPath(damagedStateDirectoryName)); err != nil {
		return err
	}
	if err := d.fs.Rename(salvaged.path, d.getPath(damagedStateDirectoryName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return errors.Join(syncDirectory(d.fs, d.fs.PathDir(salvaged.path)), syncDirectory(d.fs, d.path))
}

func (d directory) finishRebuild() error {
	if err := d.retireSalvagedStates(d.getSalvagedDirectory()); err != nil {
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
