package engine

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/storage/engine/indexdb"
)

func TestIndexTableOutlivesTheIteratorsOfAFencedInstance(t *testing.T) {
	fileSystem := vfs.NewMem()
	s := openStoppedStore(t, newManualOptions(fileSystem))
	path := fileSystem.PathJoin(s.index.Directory, "000900.sst")
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	iterator, err := s.index.NewIterator([]byte{indexdb.TableListable}, []byte{indexdb.TableListable + 1})
	require.NoError(t, err)
	s.index.Current.Fence(syscall.ENOSPC)
	require.NoError(t, s.index.MakeWritable())
	_ = indexdb.NewFencedFS(s.index.Current).Remove(path) // Pebble also removes it, but asynchronously.
	_, err = fileSystem.Stat(path)
	require.NoError(t, iterator.Close())
	require.NoError(t, err)
	waitUntil(t, "the removal of the table", func() bool {
		_, err := fileSystem.Stat(path)
		return err != nil
	})
}
