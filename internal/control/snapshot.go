package control

import (
	"fmt"
	"os"

	"ecstore/internal/base/fsutil"
	"ecstore/internal/control/catalog"
	"ecstore/internal/placement"
)

const snapshotFormat = 1

// snapshot is a state on disk: the cache file of a Client, and a backup. It holds secret keys.
type snapshot struct {
	Format   int      `json:"format"`
	Map      []byte   `json:"map"`
	Settings Settings `json:"settings"`
	catalog.Contents
}

func writeSnapshot(path string, s *state) error {
	data := encodeJSON(snapshot{snapshotFormat, s.clusterMap.Encode(), s.settings, s.catalog})
	return fsutil.WriteFile(path, []byte(data), 0o600)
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
	s.catalog.ApplyChange(&catalog.Change{Contents: stored.Contents})
	return s, nil
}
