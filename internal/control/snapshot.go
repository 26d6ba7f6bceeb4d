package control

import (
	"fmt"
	"maps"
	"os"

	"ecstore/internal/base/fsutil"
	"ecstore/internal/control/catalog"
	"ecstore/internal/placement"
)

const snapshotFormat = 1

// snapshot is a state on disk: the cache file of a Client, and a backup. It holds secret keys.
type snapshot struct {
	Format     int                           `json:"format"`
	Map        []byte                        `json:"map"`
	Settings   Settings                      `json:"settings"`
	Buckets    map[string]*catalog.Bucket    `json:"buckets"`
	AccessKeys map[string]*catalog.AccessKey `json:"access_keys"`
}

func writeSnapshot(path string, s *state) error {
	data := encodeJSON(snapshot{snapshotFormat, s.clusterMap.Encode(), s.settings, s.buckets, s.accessKeys})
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
	maps.Copy(s.buckets, stored.Buckets)
	maps.Copy(s.accessKeys, stored.AccessKeys)
	return s, nil
}
