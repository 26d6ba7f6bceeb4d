package control

import (
	"errors"
	"fmt"
	"maps"
	"strconv"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/base/format"
	"ecstore/internal/control/catalog"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

// State is the replicated cluster state. A published state is immutable.
type State struct {
	ClusterMap *placement.Map
	Settings   Settings
	// RequiredVersion is the value of VersionKey. It is 0 in a cached state.
	RequiredVersion format.Version
	// MembershipToken is the value of MembershipTokenKey. It is 0 in a cached state.
	MembershipToken uint64
	Incarnations    map[protocol.NodeID]uint64
	Catalog         catalog.Contents
	// CatalogRevision is the etcd revision of the last catalog change, or 0 if catalog is not from etcd alone.
	CatalogRevision int64
	// IsReplayPending is set while RestoredSequenceKey exists.
	IsReplayPending bool
	// IsAhead means that etcd had an older catalog than the local copy, which was kept.
	IsAhead bool
	// KnownSequence is the number of a change that is known to exist, and that catalog may lack.
	KnownSequence int64
	// AllowsLookahead means that catalog has every change from before version 3, whose authors stored no second entry. See Client.lookAhead.
	AllowsLookahead bool
	// Reservation is the value of ReservationKey, or nil.
	Reservation *WriteIntent
	// UnloggedRevocations has the IDs under RevocationPrefix.
	UnloggedRevocations map[string]*struct{}
}

// NewState returns a State with an empty catalog and no map.
func NewState() *State {
	return &State{Incarnations: map[protocol.NodeID]uint64{}, Catalog: catalog.NewContents(), UnloggedRevocations: map[string]*struct{}{}}
}

// Clone returns a copy of s that the caller may change before it publishes it.
func (s *State) Clone() *State {
	next := *s
	next.Catalog = s.Catalog.Clone()
	next.Incarnations = maps.Clone(s.Incarnations)
	next.UnloggedRevocations = maps.Clone(s.UnloggedRevocations)
	return &next
}

// UpdateLookahead requires that s has just been read from etcd.
func (s *State) UpdateLookahead(previous *State) {
	s.AllowsLookahead = previous.AllowsLookahead || s.CatalogRevision != 0 && min(s.RequiredVersion, s.ClusterMap.ClusterVersion) >= format.Version3
}

// GetLogProgress returns a number that changes with each change of the catalog, and with each holder of a reservation.
func (s *State) GetLogProgress() int64 {
	if s.Reservation != nil {
		return -s.Reservation.ModRevision
	}
	return s.CatalogRevision
}

// ApplyKey records the change of one etcd key other than the map. A deleted key has no value.
func (s *State) ApplyKey(entry *mvccpb.KeyValue) (err error) {
	key, value := entry.Key, entry.Value
	if name, found := strings.CutPrefix(string(key), BucketPrefix); found {
		return applyEntry(s.Catalog.Buckets, name, key, value)
	}
	if id, found := strings.CutPrefix(string(key), AccessKeyPrefix); found {
		return applyEntry(s.Catalog.AccessKeys, id, key, value)
	}
	if id, found := strings.CutPrefix(string(key), RevocationPrefix); found {
		return applyEntry(s.UnloggedRevocations, id, key, value)
	}
	if name, found := strings.CutPrefix(string(key), incarnationPrefix); found {
		return s.applyIncarnation(name, value)
	}
	switch string(key) {
	case VersionKey:
		version, err := DecodeVersion(value)
		s.RequiredVersion = version
		return err
	case MembershipTokenKey:
		token, err := DecodeJSON[uint64](key, value)
		if err != nil {
			return err
		}
		s.MembershipToken = *token
	case CatalogRevisionKey:
		s.CatalogRevision = entry.ModRevision
	case LogSequenceKey:
		s.Catalog.LogSequence, err = DecodeLogSequence(entry)
		return err
	case RestoredSequenceKey:
		s.IsReplayPending = true
		s.Catalog.LogSequence, err = strconv.ParseInt(string(value), 10, 64)
		return err
	case ReservationKey:
		s.Reservation, err = DecodeReservation(entry)
		return err
	case SettingsKey:
		settings, err := DecodeJSON[Settings](key, value)
		if err != nil {
			return err
		}
		s.Settings = *settings
	}
	return nil
}

func applyEntry[T any](entries map[string]*T, name string, key, value []byte) error {
	if len(value) == 0 {
		delete(entries, name)
		return nil
	}
	entry, err := DecodeJSON[T](key, value)
	if err == nil {
		entries[name] = entry
	}
	return err
}

// DecodeLogSequence returns the number of the last change from the entry of LogSequenceKey.
func DecodeLogSequence(entry *mvccpb.KeyValue) (int64, error) {
	offset, err := strconv.ParseInt(string(entry.Value), 10, 64)
	return offset + entry.Version, err
}

func (s *State) applyIncarnation(name string, value []byte) error {
	node, nodeErr := strconv.ParseUint(name, 10, 32)
	incarnation, err := strconv.ParseUint(string(value), 10, 64)
	if err = errors.Join(nodeErr, err); err != nil {
		return fmt.Errorf("decode %s%s: %w", incarnationPrefix, name, err)
	}
	s.Incarnations[protocol.NodeID(node)] = max(incarnation, s.Incarnations[protocol.NodeID(node)])
	return nil
}

func PutIncarnation(node protocol.NodeID, incarnation uint64) clientv3.Op {
	return PutMaximum(incarnationPrefix+strconv.Itoa(int(node)), incarnation)
}

// PutIncarnations returns the operations that publish those of incarnations that are newer than published.
func PutIncarnations(incarnations, published map[protocol.NodeID]uint64) (operations []clientv3.Op) {
	for node, incarnation := range incarnations {
		if incarnation > published[node] {
			operations = append(operations, PutIncarnation(node, incarnation))
		}
	}
	return operations
}
