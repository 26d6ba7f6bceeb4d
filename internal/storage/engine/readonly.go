package engine

import (
	"io"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// readOnlyFS fails every change with EROFS, even if the disk accepts writes again. A store on it has replayed
// its log without syncing it, so no later change may depend on that log.
type readOnlyFS struct{ vfs.FS }

func newReadOnlyFS(fileSystem vfs.FS) readOnlyFS {
	return readOnlyFS{errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return syscall.EROFS
		}
		return nil
	}))}
}

// OpenReadWrite implements vfs.FS. errorfs classifies it as a read, although it can create the file.
func (readOnlyFS) OpenReadWrite(string, vfs.DiskWriteCategory, ...vfs.OpenOption) (vfs.File, error) {
	return nil, syscall.EROFS
}

// Lock implements vfs.FS without a lock, which would need a writable file.
func (readOnlyFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func (s *Store) isReadOnly() bool {
	_, isReadOnly := s.fs.(readOnlyFS)
	return isReadOnly
}
