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

func writeSnapshot(path string, s *state) error {
	stored := snapshot{Format: snapshotFormat, Map: s.clusterMap.Encode(), Settings: s.settings, Contents: s.catalog.BuildCheckpoint().Contents}
	for _, id := range s.catalog.ListUndecryptedKeys() {
		key := *stored.AccessKeys[id]
		key.Secret = unknownSecretPrefix + rand.Text()
		stored.AccessKeys[id] = &key
	}
	if s.clusterMap.ClusterVersion >= format.Version3 {
		stored.Incarnations, stored.AllowsLookahead = s.incarnations, s.allowsLookahead
	}
	stored.UnloggedRevocations = slices.Sorted(maps.Keys(s.unloggedRevocations))
	return fsutil.WriteFile(path, []byte(encodeWithChecksum("", stored, s.clusterMap.ClusterVersion)), 0o600)
}

func readSnapshot(path string) (*state, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return decodeSnapshot(path, data)
}

func decodeSnapshot(path string, data []byte) (*state, error) {
	data, err := removeChecksum(nil, bytes.TrimSpace(data))
	if err != nil {
		return nil, fmt.Errorf("decode %s: %w", path, err)
	}
	stored, err := decodeJSON[snapshot]([]byte(path), data)
	if err != nil {
		return nil, err
	}
	if stored.Format != snapshotFormat {
		return nil, fmt.Errorf("%s has format %d: expected %d", path, stored.Format, snapshotFormat)
	}
	s := newState()
	if s.clusterMap, err = placement.Decode(stored.Map); err != nil {
		return nil, fmt.Errorf("decode %s: %w", path, err)
	}
	s.settings, s.allowsLookahead = stored.Settings, stored.AllowsLookahead
	maps.Copy(s.incarnations, stored.Incarnations)
	for _, id := range stored.UnloggedRevocations {
		s.unloggedRevocations[id] = new(struct{})
	}
	for _, key := range stored.AccessKeys {
		if key != nil && strings.HasPrefix(key.Secret, unknownSecretPrefix) {
			key.Secret = ""
		}
	}
	s.catalog.ApplyChange(&catalog.Change{Contents: stored.Contents})
	return s, nil
}
