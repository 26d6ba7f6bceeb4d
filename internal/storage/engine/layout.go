package engine

import (
	"errors"
	"io/fs"
	"strconv"

	"ecstore/internal/storage/engine/diskio"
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

func getSalvagedDirectory(d diskio.Directory) diskio.Directory {
	return diskio.Directory{FS: d.FS, Path: d.GetPath(salvagedStateDirectoryName)}
}

// salvagedLog is a replaced state log, and the position up to which its markers are in the next one, or 0.
type salvagedLog struct {
	diskio.Directory
	progress int64
}

// listSalvagedLogs returns the replaced state logs. Each but the first is in the directory of its predecessor, and the
// store's state log follows the last. The first may be missing.
func listSalvagedLogs(d diskio.Directory) (logs []salvagedLog, _ error) {
	for {
		d = getSalvagedDirectory(d)
		content, _, err := d.ReadFile(progressFileName)
		if err != nil {
			return nil, err
		}
		progress, _ := strconv.ParseInt(content, 10, 64)
		logs = append(logs, salvagedLog{d, progress})
		if _, err := d.FS.Stat(getSalvagedDirectory(d).Path); errors.Is(err, fs.ErrNotExist) {
			return logs, nil
		} else if err != nil {
			return nil, err
		}
	}
}

// restartRebuild is requestRebuild for a closed store whose index may be that of an interrupted rebuild. If the state
// log of that rebuild has the only copy of some markers, it becomes the last of listSalvagedLogs.
func restartRebuild(d diskio.Directory, cause error) error {
	logs, err := listSalvagedLogs(d)
	if err != nil {
		return err
	}
	if last := logs[len(logs)-1]; last.progress != 0 {
		// A missing state log becomes an empty one, which the rebuild reports as incomplete.
		if err := diskio.CreateDirectory(d.FS, d.GetPath(stateDirectoryName)); err != nil {
			return err
		}
		err := d.FS.Rename(d.GetPath(stateDirectoryName), getSalvagedDirectory(last.Directory).Path)
		if err := errors.Join(err, diskio.SyncDirectory(d.FS, last.Path), diskio.SyncDirectory(d.FS, d.Path)); err != nil {
			return err
		}
	}
	return requestRebuild(d, cause)
}

// requestRebuild makes the next recovery rebuild the index.
func requestRebuild(d diskio.Directory, cause error) error {
	if _, isRequested, err := d.ReadFile(rebuildFileName); isRequested || err != nil {
		return err
	}
	if err := d.FS.RemoveAll(d.GetPath(damagedIndexDirectoryName)); err != nil {
		return err
	}
	return d.WriteFile(rebuildFileName, cause.Error())
}

// retireSalvagedStates atomically renames a replaced state log, so that no later rebuild takes its stale markers.
func retireSalvagedStates(d diskio.Directory, salvaged diskio.Directory) error {
	if err := d.FS.RemoveAll(d.GetPath(damagedStateDirectoryName)); err != nil {
		return err
	}
	if err := d.FS.Rename(salvaged.Path, d.GetPath(damagedStateDirectoryName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return errors.Join(diskio.SyncDirectory(d.FS, d.FS.PathDir(salvaged.Path)), diskio.SyncDirectory(d.FS, d.Path))
}

func finishRebuild(d diskio.Directory) error {
	if err := retireSalvagedStates(d, getSalvagedDirectory(d)); err != nil {
		return err
	}
	return d.RemoveFile(rebuildFileName)
}

// HasReplacedIndex reports whether the store still has an index or a state log that a rebuild has replaced.
func (s *Store) HasReplacedIndex() bool {
	_, indexErr := s.fs.Stat(s.root.GetPath(damagedIndexDirectoryName))
	_, statesErr := s.fs.Stat(s.root.GetPath(damagedStateDirectoryName))
	return indexErr == nil || statesErr == nil
}

// RemoveReplacedIndex deletes what HasReplacedIndex reports.
func (s *Store) RemoveReplacedIndex() error {
	return errors.Join(s.fs.RemoveAll(s.root.GetPath(damagedIndexDirectoryName)), s.fs.RemoveAll(s.root.GetPath(damagedStateDirectoryName)))
}
