package fsutil

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func requireOnlyFile(t *testing.T, path, expectedContent string) {
	t.Helper()
	entries, err := os.ReadDir(filepath.Dir(path))
	require.NoError(t, err)
	require.Len(t, entries, 1)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o600), info.Mode())
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expectedContent, string(content))
}

func TestWriteFileReplacesContentAndMode(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte("old"), 0o644))
	require.NoError(t, WriteFile(path, []byte("new"), 0o600))
	requireOnlyFile(t, path, "new")
}

func TestFailedWritesLeaveTheFileUnchanged(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "parent", "child")
	require.NoError(t, CreateDirectory(directory+"/"))
	require.NoError(t, CreateDirectory(directory))
	path := filepath.Join(directory, "file")
	require.NoError(t, CreateFile(path, []byte("first"), 0o600))
	require.ErrorIs(t, CreateFile(path, []byte("second"), 0o600), fs.ErrExist)
	require.ErrorIs(t, WriteStream(path, 0o600, func(destination io.Writer) error {
		io.WriteString(destination, "partial")
		return io.ErrUnexpectedEOF
	}), io.ErrUnexpectedEOF)
	requireOnlyFile(t, path, "first")
}

func TestWriteFileKeepsANamedPipe(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pipe")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	require.ErrorContains(t, WriteFile(path, []byte("content"), 0o600), "not a regular file")
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, fs.ModeNamedPipe, info.Mode().Type())
}
