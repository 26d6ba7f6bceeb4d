package diskio

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/testutil/testloop"
)

func TestSyncThreadWritesAndReportsEachFailedCall(t *testing.T) {
	task := testloop.Pool.NewTask(nil)
	thread, err := StartSyncThread(task)
	require.NoError(t, err)
	defer thread.Stop()
	path, data := filepath.Join(t.TempDir(), "segment"), bytes.Repeat([]byte("group"), 100_000)
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	// /dev/full fails each write. /dev/zero accepts it, and fails the sync.
	paths := []string{"/dev/full", "/dev/zero", path}
	files, errs := make([]*os.File, len(paths)), make([]error, len(paths))
	for index, path := range paths {
		files[index], err = os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(t, err)
		defer files[index].Close()
	}
	task.Run(func() {
		for index, file := range files {
			// Neither a collection nor a wake-up for another reason may end the wait.
			runtime.GC()
			task.Wake()
			errs[index] = thread.WriteAndSync(file.Fd(), data, BlockBytes)
		}
	})
	assert.Equal(t, []error{os.NewSyscallError("pwrite", syscall.ENOSPC), os.NewSyscallError("fdatasync", syscall.EINVAL), nil}, errs)
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, append(make([]byte, BlockBytes), data...), actual)
}
