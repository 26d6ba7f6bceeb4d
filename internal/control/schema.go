package control

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

// The etcd keys. Storage servers watch ClusterPrefix and proxies WatchedPrefix, so neither receives
// the full map when it changes.
const (
	WatchedPrefix = "/v1/watched/"

	ClusterPrefix = WatchedPrefix + "cluster/"
	// MapDeltaKey holds the last change of MapKey, and is written in the same transaction.
	MapDeltaKey = ClusterPrefix + "map-delta"
	// MapVersionKey holds a MapIdentity, and is written in the same transaction.
	MapVersionKey = ClusterPrefix + "map-version"
	// MembershipTokenKey holds a random number from the latest change of membership, from cluster version 4 on.
	MembershipTokenKey = ClusterPrefix + "membership-token"
	SettingsKey        = ClusterPrefix + "settings"
	// incarnationPrefix holds the newest incarnation of each server, by node ID.
	incarnationPrefix = ClusterPrefix + "server-incarnations/"
	// VersionKey holds the version that every process must support. It is absent in a cluster that
	// only version 1 has written. The cluster version is the format of the map, and never higher.
	VersionKey = ClusterPrefix + "version"

	CatalogPrefix   = WatchedPrefix + "catalog/"
	BucketPrefix    = CatalogPrefix + "buckets/"
	AccessKeyPrefix = CatalogPrefix + "keys/"
	// CatalogRevisionKey is written in every transaction that changes the catalog.
	CatalogRevisionKey = CatalogPrefix + "revision"
	// LogSequenceKey exists once the log has started. Its value plus its etcd version is the number of
	// the last change, so concurrent changes do not conflict on it.
	LogSequenceKey = CatalogPrefix + "log-sequence"
	// RestoredSequenceKey holds the LogSequence of a restored backup, until the later changes are replayed.
	RestoredSequenceKey = CatalogPrefix + "restored-sequence"
	// ReservationKey holds a reservation. No other change commits while it exists.
	ReservationKey = CatalogPrefix + "reservation"
	// RevocationPrefix holds the ID of each revoked key until the next entry of the log includes it.
	RevocationPrefix = CatalogPrefix + "revocations/"

	MapKey = "/v1/map"
	// InitialNodeCountKey is absent in a restored control plane.
	InitialNodeCountKey = "/v1/initial-node-count"
	// RestoreKey exists from Restore until ResumeMembership.
	RestoreKey = "/v1/restore"
	// UploadPeriodKey expires UploadPeriodSeconds after the start of a replay, which cannot end before.
	UploadPeriodKey  = "/v1/upload-period"
	FirstStartPrefix = "/v1/first-start/"
	ReportPrefix     = "/v1/reports/"
	// ReplicaPrefix holds one key per running proxy, with the catalog revision that it has applied.
	ReplicaPrefix = "/v1/replicas/"
	// RegistrationPrefix holds a registration for each upgraded process, during an upgrade.
	RegistrationPrefix = "/v1/registrations/"
	// OldClientPrefix holds, for each control member and server, the name of an old process that has recently used it.
	OldClientPrefix = "/v1/old-clients/"
	// DeletedBucketPrefix holds the store key prefix of each bucket that was deleted from version 2 on. A backup omits
	// these keys, because a restore can revive a bucket.
	DeletedBucketPrefix = "/v1/deleted-buckets/"
	// RevokedKeyPrefix holds the ID of each access key that this control plane has revoked. A backup omits these keys.
	RevokedKeyPrefix = "/v1/revoked-keys/"
	// SkippedEntriesKey holds an operator.CatalogLoss from before it takes effect until a command has printed it.
	SkippedEntriesKey = "/v1/skipped-entries"
	// ActionKey holds the latest Action, from version 2 on.
	ActionKey = "/v1/operator-action"
	// PendingVotesKey holds succession.PendingVotes.Record, from cluster version 3 on.
	PendingVotesKey = "/v1/pending-votes"
	// FeedRestartKey exists from the acceptance of a loss until the change feeds have restarted, from cluster version 4 on.
	FeedRestartKey = "/v1/feed-restart"
	// OutboxPrefix holds the entries that have a number and are not in the catalog's log yet.
	OutboxPrefix       = "/v1/catalog-outbox/"
	reachabilityPrefix = "/v1/reachability/"
	// ReachabilityRequestKey is written to make every proxy ping the storage servers.
	ReachabilityRequestKey = reachabilityPrefix + "request"
	// ReachabilityAnswerPrefix holds one ReachabilityAnswer per running proxy.
	ReachabilityAnswerPrefix = reachabilityPrefix + "answers/"
)

// RequestTimeout bounds one etcd request.
const RequestTimeout = 5 * time.Second

// Errors about the life cycle of a cluster.
var (
	ErrNotInitialized     = errors.New("the control plane has no cluster map: run `ecstore control restore` if the cluster has ever stored data, and `ecstore init` only for a new one")
	ErrAlreadyInitialized = errors.New("the control plane already has a cluster map")
	ErrClusterMismatch    = errors.New("the directory belongs to another cluster")
	ErrMembershipPaused   = errors.New("membership changes are paused after a restore, or because the control plane was outdated: run `ecstore control resume`")
)

// Settings are the cluster-wide values that an operator can change at run time.
type Settings struct {
	// RepairBytesPerSecond bounds the repair traffic of each server. With 0, repair uses all spare capacity.
	RepairBytesPerSecond int64 `json:"repair_bytes_per_second"`
	// ScrubGeneration increases when an operator requests a scrub of every server.
	ScrubGeneration uint64 `json:"scrub_generation"`
	// DeadServerTimeout is how long a server may be down before it is replaced. 0 means forever.
	DeadServerTimeout time.Duration `json:"dead_server_timeout"`
	// MembershipPaused is set from a restore, or the discovery of an outdated control plane, until Operator.ResumeMembership.
	MembershipPaused bool `json:"membership_paused"`
	// AwaitsUpgradeRepair is set from before the rise to cluster version 3 until repair has resolved the failed changes of
	// versions 1 and 2. It is a setting so that caches and backups have it.
	AwaitsUpgradeRepair bool `json:"awaits_upgrade_repair,omitempty"`
}

// DefaultSettings are the settings of a new cluster.
var DefaultSettings = Settings{DeadServerTimeout: 15 * time.Minute}

// MapIdentity is the value of MapVersionKey.
type MapIdentity struct {
	ClusterID string `json:"cluster_id"`
	Version   uint64 `json:"version"`
}

// PartitionEpoch names a partition at the epoch in which a server finished its work on it.
type PartitionEpoch struct {
	Partition protocol.PartitionID `json:"partition"`
	Epoch     protocol.Epoch       `json:"epoch"`
}

// Report is a message from a storage server to the controller, which deletes it.
type Report struct {
	Node   protocol.NodeID  `json:"node"`
	Joined []PartitionEpoch `json:"joined,omitempty"`
	Copied []PartitionEpoch `json:"copied,omitempty"`
	Clean  []PartitionEpoch `json:"clean,omitempty"`
}

// EncodeJSON encodes the plain structs of the control plane, which cannot fail.
func EncodeJSON(value any) string {
	data, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return string(data)
}

// DecodeJSON rejects an unknown field, which a reader would ignore and a writer would erase.
func DecodeJSON[T any](key, data []byte) (*T, error) {
	data, err := removeChecksum(key, data)
	if err != nil {
		return nil, fmt.Errorf("decode %s: %w", key, err)
	}
	value := new(T)
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return nil, fmt.Errorf("decode %s: %w", key, err)
	}
	return value, nil
}

// PutMap returns the operations that replace base with next.
func PutMap(base, next *placement.Map) []clientv3.Op {
	return []clientv3.Op{
		clientv3.OpPut(MapKey, string(next.Encode())),
		clientv3.OpPut(MapDeltaKey, string(next.EncodeDelta(base))),
		clientv3.OpPut(MapVersionKey, EncodeJSON(MapIdentity{next.ClusterID, next.Version})),
		PutMaximum(VersionKey, uint64(next.ClusterVersion)),
	}
}

// PutMaximum returns the operation that stores a positive number, unless key has one at least as high.
func PutMaximum(key string, number uint64) clientv3.Op {
	return clientv3.OpTxn([]clientv3.Cmp{HasMinimum(key, number)}, nil, []clientv3.Op{clientv3.OpPut(key, FormatSortableNumber(number))})
}

// HasMinimum compares the value of PutMaximum with a positive number. It is false if key does not exist.
func HasMinimum(key string, number uint64) clientv3.Cmp {
	return clientv3.Compare(clientv3.Value(key), ">", FormatSortableNumber(number-1))
}

// FormatSortableNumber pads with zeros, because etcd compares values as strings.
func FormatSortableNumber(number uint64) string { return fmt.Sprintf("%020d", number) }

// HasRevision compares the last modification of key. Revision 0 means that key does not exist.
func HasRevision(key string, revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(key), "=", revision)
}
