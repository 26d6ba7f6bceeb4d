package diskio

import (
	"io"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// ReadOnlyFS fails every change with EROFS, even if the disk accepts writes again. A store on it has replayed
// its log without syncing it, so no later change may depend on that log.
type ReadOnlyFS struct{ vfs.FS }

func NewReadOnlyFS(fileSystem vfs.FS) ReadOnlyFS {
	return ReadOnlyFS{errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return syscall.EROFS
		}
		return nil
	}))}
}

// OpenReadWrite implements vfs.FS. errorfs classifies it as a read, although it can create the file.
func (ReadOnlyFS) OpenReadWrite(string, vfs.DiskWriteCategory, ...vfs.OpenOption) (vfs.File, error) {
	return nil, syscall.EROFS
}

// Lock implements vfs.FS without a lock, which would need a writable file.
func (ReadOnlyFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }
