package engine

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/protocol"
	"ecstore/internal/testutil/knownissue"
)

func readManifest(t *testing.T, s *Store) (name, content string) {
	name, markerErr := atomicfs.ReadMarker(s.fs, s.index.directory, "manifest")
	content, _, err := directory{s.fs, s.index.directory}.readFile(name)
	require.NoError(t, errors.Join(markerErr, err))
	return name, content
}

func TestCorruptManifestIsDistinguishedFromATornOne(t *testing.T) {
	options := newManualOptions(vfs.NewMem())
	options.InitialFormat = format.Version2
	s := openStoppedStore(t, options)
	_, earlier := readManifest(t, s)
	require.NoError(t, s.Close())
	name, content := readManifest(t, s)
	require.Greater(t, len(content), len(earlier))
	verifyContent := func(content string) error {
		require.NoError(t, directory{s.fs, s.index.directory}.writeFile(name, content))
		return s.index.verifyManifest()
	}
	require.NoError(t, verifyContent(earlier+strings.Repeat("\x00", len(content)-len(earlier))))
	for offset := range len(content) {
		require.NoError(t, verifyContent(content[:offset+1]), "offset=%d", offset)
		corrupt := []byte(content)
		corrupt[offset] ^= 1 << (offset % 8)
		require.ErrorIs(t, verifyContent(string(corrupt)), ErrCorrupt, "offset=%d", offset)
	}
	require.ErrorContains(t, openStoppedStore(t, options).GetRecovery().Damage, "invalid chunk")
}

func TestKnownIssueTruncatedManifestIsAcceptedAtFormat2(t *testing.T) {
	options := newManualOptions(vfs.NewMem())
	options.InitialFormat = format.Version2
	require.NoError(t, openStoppedStore(t, options).Close())
	s := openStoppedStore(t, options)
	_, earlier := readManifest(t, s)
	require.NoError(t, s.Close())
	name, content := readManifest(t, s)
	require.Greater(t, len(content), len(earlier))
	require.NoError(t, directory{s.fs, s.index.directory}.writeFile(name, content[:len(earlier)]))
	damage := openStoppedStore(t, options).GetRecovery().Damage
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.ErrorIs(t, damage, ErrCorrupt) })
}

func TestIndexThatIsOlderThanTheStateLogIsRebuilt(t *testing.T) {
	fileSystem, backup := vfs.NewMem(), vfs.NewMem()
	s := openStore(t, newManualOptions(fileSystem))
	writeVersion(t, s, "landed", 1, 100)
	landed := getState(t, s, "landed")
	require.NoError(t, s.Close())
	for _, prefix := range []string{"earlier", "later"} {
		require.NoError(t, backup.RemoveAll(s.index.directory))
		_, err := vfs.Clone(fileSystem, backup, s.index.directory, s.index.directory)
		require.NoError(t, err)
		s = openStoppedStore(t, newManualOptions(fileSystem))
		for number := range keysPerStateFile {
			changeUnloggedState(t, s, fmt.Sprint(prefix, number), func(state *protocol.KeyState) { restoreState(state, landed) })
		}
		require.NoError(t, s.Close())
	}
	require.NoError(t, fileSystem.RemoveAll(s.index.directory))
	_, err := vfs.Clone(backup, fileSystem, s.index.directory, s.index.directory)
	require.NoError(t, err)
	s = openStoppedStore(t, newManualOptions(fileSystem))
	require.ErrorContains(t, s.GetRecovery().Damage, "older than")
	require.False(t, s.GetRecovery().MayLackMarkers)
	require.NotNil(t, getState(t, s, "later0").State.Marker)
}
