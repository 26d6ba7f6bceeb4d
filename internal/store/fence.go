package store

import (
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// fencedFS is the file system of one indexInstance. It refuses every change once the instance is
// fenced, which makes it safe to hide from Pebble the errors that it cannot handle.
type fencedFS struct {
	vfs.FS
	instance *indexInstance
}

func newFencedFS(instance *indexInstance) fencedFS {
	return fencedFS{errorfs.Wrap(instance.owner.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return instance.getFailure()
		}
		return nil
	})), instance}
}

// handleWriteError fences the instance, and hides the error while pebble.Open is running: Open waits
// for a manifest write that it retries forever. The instance is discarded when Open returns.
func (i *indexInstance) handleWriteError(err error) error {
	if err == nil {
		return nil
	}
	if i.fence(err); i.isOpen.Load() {
		return err
	}
	return nil
}

// Lock does nothing: the store has locked the parent directory, and a fenced instance stays open
// until its successor is.
func (fencedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func (f fencedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	// Pebble does not sync the directory between creating a manifest and the marker that names it.
	if strings.HasPrefix(f.PathBase(name), "marker.") {
		if err := syncDirectory(f, f.PathDir(name)); err != nil {
			f.instance.fence(err)
		}
	}
	file, err := f.FS.Create(name, category)
	if err == nil {
		return fencedFile{file, f.instance}, nil
	}
	if err = f.instance.handleWriteError(err); err != nil {
		return nil, err
	}
	return vfs.NewMem().Create("discarded", category)
}

func (f fencedFS) OpenDir(name string) (vfs.File, error) {
	directory, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return fencedDirectory{directory, f.instance}, nil
}

type fencedFile struct {
	vfs.File
	instance *indexInstance
}

func (f fencedFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	if err = f.instance.handleWriteError(err); err != nil {
		return count, err
	}
	return len(data), nil
}

func (f fencedFile) Sync() error { return f.instance.handleWriteError(f.File.Sync()) }

func (f fencedFile) SyncData() error { return f.instance.handleWriteError(f.File.SyncData()) }

type fencedDirectory struct {
	vfs.File
	instance *indexInstance
}

// Sync always hides an error, at which Pebble would panic.
func (d fencedDirectory) Sync() error {
	_ = d.instance.handleWriteError(d.File.Sync())
	return nil
}
