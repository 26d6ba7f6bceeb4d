package indexdb

import (
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"ecstore/internal/storage/engine/diskio"
)

// fencedFS is the file system of one instance. It refuses every change once the instance is
// fenced, which makes it safe to hide from Pebble the errors that it cannot handle.
type fencedFS struct {
	vfs.FS
	instance *instance
}

func NewFencedFS(instance *instance) fencedFS {
	return fencedFS{errorfs.Wrap(instance.owner.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return instance.getFailure()
		}
		return nil
	})), instance}
}

// Lock does nothing: the store has locked the parent directory, and a fenced instance stays open
// until its successor is.
func (fencedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// Create leaves only the errors of tables to Pebble, which recovers from those.
func (f fencedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, ".sst") {
		return f.FS.Create(name, category)
	}
	// Pebble does not sync the directory between creating a manifest and the marker that names it.
	if strings.HasPrefix(f.PathBase(name), "marker.") {
		f.instance.fenceIfFailed(diskio.SyncDirectory(f, f.PathDir(name)))
	}
	file, err := f.FS.Create(name, category)
	f.instance.fenceIfFailed(err)
	if err != nil {
		return vfs.NewMem().Create("discarded", category)
	}
	return fencedFile{file, f.instance}, nil
}

func (f fencedFS) Remove(name string) error {
	if strings.HasSuffix(name, ".sst") && f.instance.getFailure() == nil && f.instance.owner.obsolete.deferRemoval(name) {
		return nil
	}
	return f.FS.Remove(name)
}

func (f fencedFS) OpenDir(name string) (vfs.File, error) {
	directory, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return fencedFile{directory, f.instance}, nil
}

// fencedFile fences its instance instead of returning a write error. After such an error in a
// manifest or a directory, Pebble panics, retries forever or continues with inconsistent metadata.
type fencedFile struct {
	vfs.File
	instance *instance
}

func (f fencedFile) Write(data []byte) (int, error) {
	_, err := f.File.Write(data)
	f.instance.fenceIfFailed(err)
	return len(data), nil
}

func (f fencedFile) Sync() error {
	f.instance.fenceIfFailed(f.File.Sync())
	return nil
}

func (f fencedFile) SyncData() error {
	f.instance.fenceIfFailed(f.File.SyncData())
	return nil
}

func (i *instance) fenceIfFailed(err error) {
	if err != nil {
		i.Fence(err)
	}
}
