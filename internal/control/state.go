package control

import (
	"maps"
	"strconv"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"ecstore/internal/base/format"
	"ecstore/internal/control/catalog"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

// state is the replicated cluster state. A published state is immutable.
type state struct {
	clusterMap *placement.Map
	settings   Settings
	// requiredVersion is the value of versionKey. It is 0 in a cached state.
	requiredVersion format.Version
	// membershipToken is the value of membershipTokenKey. It is 0 in a cached state.
	membershipToken uint64
	incarnations    map[protocol.NodeID]uint64
	catalog         catalog.Contents
	// catalogRevision is the etcd revision of the last catalog change, or 0 if catalog is not from etcd alone.
	catalogRevision int64
	// isReplayPending is set while restoredSequenceKey exists.
	isReplayPending bool
	// isAhead means that etcd had an older catalog than the local copy, which was kept.
	isAhead bool
	// knownSequence is the number of a change that is known to exist, and that catalog may lack.
	knownSequence int64
	// allowsLookahead means that catalog has every change from before version 3, whose authors stored no second entry. See Client.lookAhead.
	allowsLookahead bool
	// reservation is the value of reservationKey, or nil.
	reservation *writeIntent
	// unloggedRevocations has the IDs under revocationPrefix.
	unloggedRevocations map[string]*struct{}
}

func newState() *state {
	return &state{incarnations: map[protocol.NodeID]uint64{}, catalog: catalog.NewContents(), unloggedRevocations: map[string]*struct{}{}}
}

func (s *state) clone() *state {
	next := *s
	next.catalog = s.catalog.Clone()
	next.incarnations = maps.Clone(s.incarnations)
	next.unloggedRevocations = maps.Clone(s.unloggedRevocations)
	return &next
}

// updateLookahead requires that s has just been read from etcd.
func (s *state) updateLookahead(previous *state) {
	s.allowsLookahead = previous.allowsLookahead || s.catalogRevision != 0 && min(s.requiredVersion, s.clusterMap.ClusterVersion) >= format.Version3
}

// getLogProgress returns a number that changes with each change of the catalog, and with each holder of a reservation.
func (s *state) getLogProgress() int64 {
	if s.reservation != nil {
		return -s.reservation.ModRevision
	}
	return s.catalogRevision
}

// applyKey records the change of one etcd key other than the map. A deleted key has no value.
func (s *state) applyKey(entry *mvccpb.KeyValue) (err error) {
	key, value := entry.Key, entry.Value
	if name, found := strings.CutPrefix(string(key), bucketPrefix); found {
		return applyEntry(s.catalog.Buckets, name, key, value)
	}
	if id, found := strings.CutPrefix(string(key), accessKeyPrefix); found {
		return applyEntry(s.catalog.AccessKeys, id, key, value)
	}
	if id, found := strings.CutPrefix(string(key), revocationPrefix); found {
		return applyEntry(s.unloggedRevocations, id, key, value)
	}
	if name, found := strings.CutPrefix(string(key), incarnationPrefix); found {
		return s.applyIncarnation(name, value)
	}
	switch string(key) {
	case versionKey:
		version, err := decodeVersion(value)
		s.requiredVersion = version
		return err
	case membershipTokenKey:
		token, err := decodeJSON[uint64](key, value)
		if err != nil {
			return err
		}
		s.membershipToken = *token
	case catalogRevisionKey:
		s.catalogRevision = entry.ModRevision
	case logSequenceKey:
		s.catalog.LogSequence, err = decodeLogSequence(entry)
		return err
	case restoredSequenceKey:
		s.isReplayPending = true
		s.catalog.LogSequence, err = strconv.ParseInt(string(value), 10, 64)
		return err
	case reservationKey:
		s.reservation, err = decodeReservation(entry)
		return err
	case settingsKey:
		settings, err := decodeJSON[Settings](key, value)
		if err != nil {
			return err
		}
		s.settings = *settings
	}
	return nil
}

func applyEntry[T any](entries map[string]*T, name string, key, value []byte) error {
	if len(value) == 0 {
		delete(entries, name)
		return nil
	}
	entry, err := decodeJSON[T](key, value)
	if err == nil {
		entries[name] = entry
	}
	return err
}
