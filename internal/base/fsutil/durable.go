// Package fsutil locks directories, and creates files and directories that survive a power loss once
// the call returns. That takes a sync of the parent directory too, which renameio leaves out.
package fsutil

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// WriteFile atomically creates or replaces the file at path. It gets mode whatever the umask and
// the mode of the file that it replaces.
func WriteFile(path string, content []byte, mode fs.FileMode) error {
	return WriteStream(path, mode, newContentWriter(content))
}

// WriteStream is WriteFile for the content that write produces. If write fails, path is unchanged.
func WriteStream(path string, mode fs.FileMode, write func(io.Writer) error) error {
	// The rename would replace a device or a pipe by a regular file, instead of writing to it.
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("path=%q exists and is not a regular file", path)
	}
	return publishFile(path, mode, write, (*renameio.PendingFile).CloseAtomicallyReplace)
}

// CreateFile is like WriteFile, but fails with fs.ErrExist instead of replacing a file.
func CreateFile(path string, content []byte, mode fs.FileMode) error {
	return publishFile(path, mode, newContentWriter(content), func(file *renameio.PendingFile) error {
		if err := file.Sync(); err != nil {
			return err
		}
		return os.Link(file.Name(), path)
	})
}

// CreateDirectory creates path and its missing parents with mode 0700.
func CreateDirectory(path string) error {
	path = filepath.Clean(path)
	parent := filepath.Dir(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := CreateDirectory(parent); err != nil {
		return err
	}
	// Unlike Mkdir, MkdirAll succeeds if another process has just created the directory.
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return syncDirectory(parent)
}

func newContentWriter(content []byte) func(io.Writer) error {
	return func(destination io.Writer) error {
		_, err := destination.Write(content)
		return err
	}
}

// publishFile keeps the temporary file beside path, so that a secret is never written elsewhere.
func publishFile(path string, mode fs.FileMode, write func(io.Writer) error, publish func(*renameio.PendingFile) error) error {
	directory := filepath.Dir(path)
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(directory), renameio.WithStaticPermissions(mode))
	if err != nil {
		return err
	}
	err = write(file)
	if err == nil {
		err = publish(file)
	}
	if err = errors.Join(err, file.Cleanup()); err != nil {
		return err
	}
	return syncDirectory(directory)
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
