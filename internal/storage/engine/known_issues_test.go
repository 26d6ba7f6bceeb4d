package engine

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/testutil/knownissue"
)

func TestKnownIssueFullFileSystemRefusesDeletes(t *testing.T) {
	d := newSmallDisk(t)
	require.NoError(t, errors.Join(d.writeKey(0), d.Close()))
	d.fileSystem.CapacityBytes.Store(1)
	d.openStore()
	err := d.Apply("key0", testPartition, newDelete(100), nil)
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, err) })
}

func TestKnownIssueOldIndexDirectoryIsAcceptedAtFormat2(t *testing.T) {
	options, backup := newManualOptions(vfs.NewMem()), vfs.NewMem()
	options.InitialFormat = format.Version2
	s := openStore(t, options)
	writeVersion(t, s, "key", 1, 1000)
	require.NoError(t, s.Close())
	_, err := vfs.Clone(options.FS, backup, s.index.Directory, "index")
	require.NoError(t, err)

	s = openStoppedStore(t, options)
	compactAndDeleteSegments(t, s)
	require.NoError(t, errors.Join(s.Close(), options.FS.RemoveAll(s.index.Directory)))
	_, err = vfs.Clone(backup, options.FS, "index", s.index.Directory)
	require.NoError(t, err)

	damage := openStoppedStore(t, options).GetRecovery().Damage
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.ErrorIs(t, damage, ErrCorrupt) })
}
