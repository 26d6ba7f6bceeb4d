package engine

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestIndexTableOutlivesTheIteratorsOfAFencedInstance(t *testing.T) {
	fileSystem := vfs.NewMem()
	s := openStoppedStore(t, newManualOptions(fileSystem))
	path := fileSystem.PathJoin(s.index.Directory, "000900.sst")
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	iterator, err := s.index.newIterator([]byte{tableListable}, []byte{tableListable + 1})
	require.NoError(t, err)
	s.index.current.fence(syscall.ENOSPC)
	require.NoError(t, s.index.makeWritable())
	_ = newFencedFS(s.index.current).Remove(path) // Pebble also removes it, but asynchronously.
	_, err = fileSystem.Stat(path)
	require.NoError(t, iterator.close())
	require.NoError(t, err)
	waitUntil(t, "the removal of the table", func() bool {
		_, err := fileSystem.Stat(path)
		return err != nil
	})
}
