package storage

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine"
)

func TestStreamsAreBoundedAndExpire(t *testing.T) {
	disk, err := engine.Open(engine.Options{Directory: "store", FS: vfs.NewMem()})
	require.NoError(t, err)
	defer disk.Close()
	land := protocol.Mutation{Kind: protocol.MutationLand, Fragment: protocol.Fragment{Version: protocol.VersionID{1}}}
	require.NoError(t, disk.Apply("key", 0, &land, &protocol.Upload{Data: []byte("fragment")}))
	state, err := disk.GetState("key")
	require.NoError(t, err)
	openStream := func(table *streamTable, id protocol.StreamID) error {
		reader, err := disk.OpenFragment("key", &state.Fragments[0])
		require.NoError(t, err)
		return table.addFragment(0, id, fragmentID{}, &openFragment{FragmentReader: reader})
	}

	bounded := newStreamTable(1, time.Hour)
	require.NoError(t, openStream(bounded, 1))
	require.ErrorIs(t, openStream(bounded, 2), errTooManyStreams)
	open, reader := bounded.acquireReader(1, fragmentID{})
	bounded.closeStream(1)
	_, err = reader.ReadAt(make([]byte, 4), 0)
	require.NoError(t, err, "a window in progress outlives the close")
	bounded.releaseStream(open)
	require.NoError(t, openStream(bounded, 2))
	bounded.closeAll()

	expiring := newStreamTable(1, time.Millisecond)
	require.NoError(t, openStream(expiring, 1))
	require.Eventually(t, func() bool { return expiring.countStreams() == 0 }, time.Minute, time.Millisecond)
}
