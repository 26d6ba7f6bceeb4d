package control

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"ecstore/internal/base/format"
	"ecstore/internal/base/fsutil"
	"ecstore/internal/control/catalog"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

const snapshotFormat = 1

// unknownSecretPrefix starts the random placeholder of an unknown secret. An older release would accept signatures with an empty one.
const unknownSecretPrefix = "unknown:"

// snapshot is a state on disk: the cache file of a Client, and a backup. It holds secret keys.
type snapshot struct {
	Format   int      `json:"format"`
	Map      []byte   `json:"map"`
	Settings Settings `json:"settings"`
	// Contents includes the keys whose secrets are unknown, with a placeholder.
	catalog.Contents
	// Incarnations needs cluster version 3.
	Incarnations map[protocol.NodeID]uint64 `json:"incarnations,omitempty"`
	// UnloggedRevocations is empty below cluster version 3.
	UnloggedRevocations []string `json:"unlogged_revocations,omitempty"`
	// AllowsLookahead is false below cluster version 3, and in a backup.
	AllowsLookahead bool `json:"allows_lookahead,omitempty"`
}

// WriteSnapshot stores s in the cache or backup file at path.
func WriteSnapshot(path string, s *State) error {
	stored := snapshot{Format: snapshotFormat, Map: s.ClusterMap.Encode(), Settings: s.Settings, Contents: s.Catalog.BuildCheckpoint().Contents}
	for _, id := range s.Catalog.ListUndecryptedKeys() {
		key := *stored.AccessKeys[id]
		key.Secret = unknownSecretPrefix + rand.Text()
		stored.AccessKeys[id] = &key
	}
	if s.ClusterMap.ClusterVersion >= format.Version3 {
		stored.Incarnations, stored.AllowsLookahead = s.Incarnations, s.AllowsLookahead
	}
	stored.UnloggedRevocations = slices.Sorted(maps.Keys(s.UnloggedRevocations))
	return fsutil.WriteFile(path, []byte(EncodeWithChecksum("", stored, s.ClusterMap.ClusterVersion)), 0o600)
}

// ReadSnapshot loads a file of WriteSnapshot.
func ReadSnapshot(path string) (*State, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return DecodeSnapshot(path, data)
}

// DecodeSnapshot decodes data, the content of a file of WriteSnapshot. Errors name path.
func DecodeSnapshot(path string, data []byte) (*State, error) {
	data, err := removeChecksum(nil, bytes.TrimSpace(data))
	if err != nil {
		return nil, fmt.Errorf("decode %s: %w", path, err)
	}
	stored, err := DecodeJSON[snapshot]([]byte(path), data)
	if err != nil {
		return nil, err
	}
	if stored.Format != snapshotFormat {
		return nil, fmt.Errorf("%s has format %d: expected %d", path, stored.Format, snapshotFormat)
	}
	s := NewState()
	if s.ClusterMap, err = placement.Decode(stored.Map); err != nil {
		return nil, fmt.Errorf("decode %s: %w", path, err)
	}
	s.Settings, s.AllowsLookahead = stored.Settings, stored.AllowsLookahead
	maps.Copy(s.Incarnations, stored.Incarnations)
	for _, id := range stored.UnloggedRevocations {
		s.UnloggedRevocations[id] = new(struct{})
	}
	for _, key := range stored.AccessKeys {
		if key != nil && strings.HasPrefix(key.Secret, unknownSecretPrefix) {
			key.Secret = ""
		}
	}
	s.Catalog.ApplyChange(&catalog.Change{Contents: stored.Contents})
	return s, nil
}
