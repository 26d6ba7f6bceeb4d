package engine

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
)

func TestOldIndexDirectoryLosesNoFragment(t *testing.T) {
	for _, version := range []format.Version{format.Version2, format.Version3} {
		for _, isWrittenAfterCopy := range []bool{false, true} {
			t.Run(fmt.Sprintf("format=%d/written_after_copy=%t", version, isWrittenAfterCopy), func(t *testing.T) {
				options, backup := newManualOptions(vfs.NewMem()), vfs.NewMem()
				options.InitialFormat = version
				runStore := func(use func(*Store)) {
					s := openStore(t, options)
					use(s)
					require.NoError(t, s.Close())
				}
				writeKey := func(s *Store) { writeVersion(t, s, "key", 1, 1000) }
				// A server stores a record at each start.
				recordBoot := func(s *Store) { require.NoError(t, putRecord(s, "boot", "value")) }
				if isWrittenAfterCopy {
					runStore(recordBoot)
				} else {
					runStore(writeKey)
				}
				indexDirectory := options.FS.PathJoin(options.Directory, indexDirectoryName)
				_, err := vfs.Clone(options.FS, backup, indexDirectory, "index")
				require.NoError(t, err)
				if isWrittenAfterCopy {
					runStore(writeKey)
				}
				s := openStoppedStore(t, options)
				compactAndDeleteSegments(t, s)
				require.NoError(t, s.Close())
				runStore(recordBoot)

				require.NoError(t, options.FS.RemoveAll(indexDirectory))
				_, err = vfs.Clone(backup, options.FS, "index", indexDirectory)
				require.NoError(t, err)
				s = openStoppedStore(t, options)
				requireVersion(t, s, "key", 1, 1000)
				require.ErrorIs(t, s.GetRecovery().Damage, ErrCorrupt)
			})
		}
	}
}
