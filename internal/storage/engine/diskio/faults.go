package diskio

import (
	"errors"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// FileOperation is a kind of file system call that Options.InjectFault can fail.
type FileOperation uint8

const (
	// FileWrite creates a file or writes to one.
	FileWrite FileOperation = iota + 1
	// FileSync syncs a file or a directory.
	FileSync
)

// injectedError marks the errors of Options.InjectFault as failures of the disk, not of its contents.
type injectedError struct{ error }

func (e injectedError) Unwrap() error { return e.error }

// CheckFault returns the error that injectFault, which may be nil, has for operation.
func CheckFault(injectFault func(FileOperation) error, operation FileOperation) error {
	if injectFault == nil {
		return nil
	}
	if err := injectFault(operation); err != nil {
		return injectedError{err}
	}
	return nil
}

func WrapWithFaults(fileSystem vfs.FS, injectFault func(FileOperation) error) vfs.FS {
	return errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		switch operation.Kind {
		case errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt:
			return CheckFault(injectFault, FileWrite)
		case errorfs.OpFileSync, errorfs.OpFileSyncData:
			return CheckFault(injectFault, FileSync)
		}
		return nil
	}))
}

// IsDiskFailure reports whether err is a failed system call, which says nothing about the stored data.
func IsDiskFailure(err error) bool {
	var errno syscall.Errno
	return errors.As(err, new(injectedError)) || (errors.As(err, &errno) && !errors.Is(errno, fs.ErrNotExist))
}
