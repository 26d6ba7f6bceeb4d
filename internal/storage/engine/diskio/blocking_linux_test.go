package diskio

import (
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestDefaultFSReadsUncachedBytesBesideCollections(t *testing.T) {
	content := make([]byte, 1<<20)
	rand.NewChaCha8([32]byte{}).Read(content)
	file, err := DefaultFS.Create(filepath.Join(t.TempDir(), "file"), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.IsType(t, new(yieldingFile), file)
	require.NoError(t, WriteAndSync(file, content, 0, 1<<20))
	var readers sync.WaitGroup
	for reader := range 4 {
		readers.Go(func() {
			for offset := reader; offset < len(content)-100_000; offset += 100_000 {
				assert.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
				buffer := make([]byte, 100_000)
				count, err := file.ReadAt(buffer, int64(offset))
				assert.NoError(t, err)
				assert.Equal(t, content[offset:][:len(buffer)], buffer[:count])
				runtime.GC()
			}
		})
	}
	readers.Wait()

	count, err := file.ReadAt(make([]byte, 10), int64(len(content)-4))
	require.Equal(t, 4, count)
	require.Equal(t, io.EOF, err)
	require.NoError(t, file.Close())
	_, err = file.ReadAt(make([]byte, 10), 0)
	require.ErrorIs(t, err, os.ErrClosed)
	require.ErrorIs(t, file.SyncData(), os.ErrClosed)
}

func TestDefaultFSReportsAFailedSync(t *testing.T) {
	// A character device supports no sync.
	file, err := DefaultFS.Open(os.DevNull)
	require.NoError(t, err)
	defer file.Close()
	require.ErrorIs(t, file.Sync(), unix.EINVAL)
	require.ErrorIs(t, file.SyncData(), unix.EINVAL)
}
