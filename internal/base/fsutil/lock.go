package fsutil

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

const fileName = "process.lock"

// LockDirectory creates directory if needed and locks it until the returned file is closed or the
// process ends. On a read-only file system the lock is shared, and so excludes only processes that can write.
func LockDirectory(directory string) (*os.File, error) {
	if err := CreateDirectory(directory); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(directory, fileName), os.O_RDWR|os.O_CREATE, 0o600)
	lock := syscall.Flock_t{Type: syscall.F_WRLCK}
	if errors.Is(err, syscall.EROFS) {
		if existing, openErr := os.Open(filepath.Join(directory, fileName)); openErr == nil {
			file, err, lock.Type = existing, nil, syscall.F_RDLCK
		}
	}
	if err != nil {
		return nil, err
	}
	if err := syscall.FcntlFlock(file.Fd(), syscall.F_SETLK, &lock); err != nil {
		file.Close()
		if pid := FindLockHolder(directory); pid != 0 {
			return nil, fmt.Errorf("directory %s is in use by process %d", directory, pid)
		}
		return nil, fmt.Errorf("lock directory %s: %w", directory, err)
	}
	return file, nil
}

// FindLockHolder returns the ID of the process that has locked directory, or 0. The holder itself must
// not call it, because closing any descriptor of the file releases a POSIX lock.
func FindLockHolder(directory string) int {
	file, err := os.Open(filepath.Join(directory, fileName))
	if err != nil {
		return 0
	}
	defer file.Close()
	lock := syscall.Flock_t{Type: syscall.F_WRLCK}
	if err := syscall.FcntlFlock(file.Fd(), syscall.F_GETLK, &lock); err != nil || lock.Type == syscall.F_UNLCK {
		return 0
	}
	return max(int(lock.Pid), 0)
}
