package control

import (
	"maps"
	"strings"

	"ecstore/internal/base/format"
	"ecstore/internal/control/catalog"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

// state is the replicated cluster state. A published state is immutable.
type state struct {
	clusterMap *placement.Map
	settings   Settings
	// requiredVersion is the value of versionKey. It and incarnations are empty in a cached state.
	requiredVersion format.Version
	incarnations    map[protocol.NodeID]uint64
	buckets         map[string]*catalog.Bucket
	accessKeys      map[string]*catalog.AccessKey
	// catalogRevision is the etcd revision of the last catalog change, or 0 in a cached state.
	catalogRevision int64
}

func newState() *state {
	return &state{incarnations: map[protocol.NodeID]uint64{}, buckets: map[string]*catalog.Bucket{}, accessKeys: map[string]*catalog.AccessKey{}}
}

func (s *state) clone() *state {
	next := *s
	next.buckets, next.accessKeys = maps.Clone(s.buckets), maps.Clone(s.accessKeys)
	next.incarnations = maps.Clone(s.incarnations)
	return &next
}

// applyKey records the change of one etcd key other than the map. A deleted key has no value.
func (s *state) applyKey(key, value []byte, revision int64) error {
	if name, found := strings.CutPrefix(string(key), bucketPrefix); found {
		return applyEntry(s.buckets, name, value)
	}
	if id, found := strings.CutPrefix(string(key), accessKeyPrefix); found {
		return applyEntry(s.accessKeys, id, value)
	}
	if name, found := strings.CutPrefix(string(key), incarnationPrefix); found {
		return s.applyIncarnation(name, value)
	}
	switch string(key) {
	case versionKey:
		version, err := decodeVersion(value)
		s.requiredVersion = version
		return err
	case catalogRevisionKey:
		s.catalogRevision = revision
	case settingsKey:
		settings, err := decodeJSON[Settings](key, value)
		if err != nil {
			return err
		}
		s.settings = *settings
	}
	return nil
}

func applyEntry[T any](entries map[string]*T, name string, value []byte) error {
	if len(value) == 0 {
		delete(entries, name)
		return nil
	}
	entry, err := decodeJSON[T]([]byte(name), value)
	if err == nil {
		entries[name] = entry
	}
	return err
}
