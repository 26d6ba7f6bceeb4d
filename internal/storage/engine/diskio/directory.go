package diskio

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Directory is one directory of a store.
type Directory struct {
	FS   vfs.FS
	Path string
}

func (d Directory) GetPath(name string) string { return d.FS.PathJoin(d.Path, name) }

// CreateDirectory makes path and its missing parents, durably.
func CreateDirectory(fileSystem vfs.FS, path string) error {
	_, err := fileSystem.Stat(path)
	if parent := fileSystem.PathDir(path); errors.Is(err, fs.ErrNotExist) && parent != path {
		err = CreateDirectory(fileSystem, parent)
		if err == nil {
			err = fileSystem.MkdirAll(path, 0o700)
		}
		if err == nil {
			err = SyncDirectory(fileSystem, parent)
		}
	}
	return err
}

func SyncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// ReadFile returns the first GiB of a file, and false if it does not exist.
func (d Directory) ReadFile(name string) (content string, exists bool, err error) {
	file, err := d.FS.Open(d.GetPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return "", false, nil
	}
	if err != nil {
		return "", false, err
	}
	data, err := io.ReadAll(io.LimitReader(file, 1<<30))
	return string(data), true, errors.Join(err, file.Close())
}

// TemporarySuffix ends the name of a file that WriteFile has yet to rename.
const TemporarySuffix = ".tmp"

// WriteFile replaces a file atomically and durably.
func (d Directory) WriteFile(name, content string) error {
	temporaryPath := d.GetPath(name + TemporarySuffix)
	file, err := d.FS.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write([]byte(content))
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := d.FS.Rename(temporaryPath, d.GetPath(name)); err != nil {
		return err
	}
	return SyncDirectory(d.FS, d.Path)
}

func (d Directory) RemoveFile(name string) error {
	if err := d.FS.Remove(d.GetPath(name)); err != nil {
		return err
	}
	return SyncDirectory(d.FS, d.Path)
}

// MoveDirectory does nothing if source is missing, or if an interrupted rebuild has created destination.
func (d Directory) MoveDirectory(source, destination string) error {
	_, err := d.FS.Stat(d.GetPath(destination))
	if errors.Is(err, fs.ErrNotExist) {
		err = d.FS.Rename(d.GetPath(source), d.GetPath(destination))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// CopyTree copies a file or a directory, and syncs everything but the parent of destination. It skips a missing source.
func CopyTree(fileSystem vfs.FS, source, destination string) error {
	info, err := fileSystem.Stat(source)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case !info.IsDir():
		return vfs.Copy(fileSystem, source, destination)
	}
	names, err := fileSystem.List(source)
	if err := errors.Join(err, fileSystem.MkdirAll(destination, 0o700)); err != nil {
		return err
	}
	for _, name := range names {
		if err := CopyTree(fileSystem, fileSystem.PathJoin(source, name), fileSystem.PathJoin(destination, name)); err != nil {
			return err
		}
	}
	return SyncDirectory(fileSystem, destination)
}

func FormatNumberedName(number uint64, suffix string) string {
	return fmt.Sprintf("%016x%s", number, suffix)
}

func ParseNumberedName(name, suffix string) (number uint64, isMatch bool) {
	digits, hasSuffix := strings.CutSuffix(name, suffix)
	number, err := strconv.ParseUint(digits, 16, 64)
	return number, hasSuffix && len(digits) == 16 && err == nil
}
