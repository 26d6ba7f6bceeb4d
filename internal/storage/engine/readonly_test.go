package engine

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestStoreOpensReadOnlyOnADiskThatFailsWrites(t *testing.T) {
	for errno, isFailing := range map[syscall.Errno]func(errorfs.OpKind) bool{
		syscall.EIO:   func(kind errorfs.OpKind) bool { return kind == errorfs.OpFileSync || kind == errorfs.OpFileSyncData },
		syscall.EROFS: func(kind errorfs.OpKind) bool { return kind.ReadOrWrite() == errorfs.OpIsWrite },
	} {
		t.Run(errno.Error(), func(t *testing.T) {
			var hasFailed atomic.Bool
			memory := vfs.NewMem()
			options := newManualOptions(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if hasFailed.Load() && isFailing(operation.Kind) {
					return errno
				}
				return nil
			})))
			s := openStore(t, options)
			writeVersion(t, s, "checkpointed", 1, 1000)
			requestCheckpoint(t, s)
			writeVersion(t, s, "logged", 2, 1000)
			hasFailed.Store(true)
			require.Error(t, s.Close())
			_, err := Open(options)
			require.ErrorIs(t, err, errno)

			options.AllowsReadOnly = true
			s = openStore(t, options)
			require.NoError(t, s.GetRecovery().Damage)
			files := memory.String()
			hasFailed.Store(false)
			require.Error(t, putRecord(s, "name", "value"))
			require.ErrorIs(t, s.CheckWrites(), syscall.EROFS)
			requireVersion(t, s, "checkpointed", 1, 1000)
			requireVersion(t, s, "logged", 2, 1000)
			require.ErrorIs(t, s.Close(), syscall.EROFS)
			require.Equal(t, files, memory.String())
			require.NoError(t, putRecord(openStore(t, options), "name", "value"))
		})
	}
}
