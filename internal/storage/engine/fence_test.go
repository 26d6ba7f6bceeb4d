package engine

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/protocol"
)

func TestFencedCommitIsRefusedFromFormat3AlsoInAReplay(t *testing.T) {
	conditional, failed := newCommit(1), newDelete(2)
	conditional.State.ID.Version.Rank = 1
	conditional.State.ID.Metadata[protocol.RegisterHeaders] = protocol.NewMetadataTimestamp(uint64(time.Minute), 0)
	failed.ChecksFence = true
	for version, expected := range map[format.Version]*protocol.Mutation{format.Version2: failed, format.Version3: conditional} {
		fileSystem := vfs.NewCrashableMem()
		options := newManualOptions(fileSystem)
		options.InitialFormat = version
		s := openStore(t, options)
		require.NoError(t, s.Apply("key", testPartition, conditional, nil))
		require.NoError(t, s.Apply("key", testPartition, failed, nil))
		require.NoError(t, s.RaiseFormat(format.Version3))
		for _, store := range []*Store{s, openStore(t, newManualOptions(fileSystem.CrashClone(vfs.CrashCloneCfg{})))} {
			require.Equal(t, expected.State.ID.Version, getState(t, store, "key").State.ID.Version, "format=%d", version)
		}
	}
}
