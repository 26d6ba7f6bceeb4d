package engine

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/protocol"
)

func TestDropKeepsALaterLandingAlsoInAReplay(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	s := openStore(t, newManualOptions(fileSystem))
	require.NoError(t, s.RaiseFormat(format.Version2))
	expired, later := newLand(1, 0), newLand(1, 0)
	later.Fragment.Landed.Uptime++
	for key, lands := range map[string][]*protocol.Mutation{"abandoned": {expired}, "landed again": {expired, later}} {
		for _, land := range lands {
			require.NoError(t, s.Apply(key, testPartition, land, &protocol.Upload{Data: []byte("data")}))
		}
		require.NoError(t, s.Apply(key, testPartition, &protocol.Mutation{Kind: protocol.MutationDropFragment, Fragment: expired.Fragment, KeepsLaterLanding: true}, nil))
	}
	for _, store := range []*Store{s, openStore(t, newManualOptions(fileSystem.CrashClone(vfs.CrashCloneCfg{})))} {
		require.Empty(t, getState(t, store, "abandoned").Fragments)
		require.Len(t, getState(t, store, "landed again").Fragments, 1)
	}
}
