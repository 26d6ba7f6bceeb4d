package control

import (
	"fmt"
	"maps"
	"os"

	"ecstore/internal/base/format"
	"ecstore/internal/base/fsutil"
	"ecstore/internal/control/catalog"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

const snapshotFormat = 1

// snapshot is a state on disk: the cache file of a Client, and a backup. It holds secret keys.
type snapshot struct {
	Format   int      `json:"format"`
	Map      []byte   `json:"map"`
	Settings Settings `json:"settings"`
	// Contents includes the keys whose secrets are unknown, with an empty one.
	catalog.Contents
	// Incarnations needs cluster version 3.
	Incarnations map[protocol.NodeID]uint64 `json:"incarnations,omitempty"`
}

func writeSnapshot(path string, s *state) error {
	stored := snapshot{Format: snapshotFormat, Map: s.clusterMap.Encode(), Settings: s.settings, Contents: s.catalog.BuildCheckpoint().Contents}
	if s.clusterMap.ClusterVersion >= format.Version3 {
		stored.Incarnations = s.incarnations
	}
	return fsutil.WriteFile(path, []byte(encodeJSON(stored)), 0o600)
}

func readSnapshot(path string) (*state, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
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
	s.settings = stored.Settings
	maps.Copy(s.incarnations, stored.Incarnations)
	s.catalog.ApplyChange(&catalog.Change{Contents: stored.Contents})
	return s, nil
}
