// Package control is the control plane: an embedded etcd member (Server), the controller that
// changes membership, the replica of the cluster state in every other process (Client), and the
// administrative operations (Operator). No read or write of an object waits for it.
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

// The etcd keys. Storage servers watch clusterPrefix and proxies watchedPrefix, so neither receives
// the full map when it changes.
const (
	watchedPrefix = "/v1/watched/"

	clusterPrefix = watchedPrefix + "cluster/"
	// mapDeltaKey holds the last change of mapKey, and is written in the same transaction.
	mapDeltaKey = clusterPrefix + "map-delta"
	// mapVersionKey holds a mapIdentity, and is written in the same transaction.
	mapVersionKey = clusterPrefix + "map-version"
	// membershipTokenKey holds a random number from the latest change of membership, from cluster version 4 on.
	membershipTokenKey = clusterPrefix + "membership-token"
	settingsKey        = clusterPrefix + "settings"
	// incarnationPrefix holds the newest incarnation of each server, by node ID.
	incarnationPrefix = clusterPrefix + "server-incarnations/"
	// versionKey holds the version that every process must support. It is absent in a cluster that
	// only version 1 has written. The cluster version is the format of the map, and never higher.
	versionKey = clusterPrefix + "version"

	catalogPrefix   = watchedPrefix + "catalog/"
	bucketPrefix    = catalogPrefix + "buckets/"
	accessKeyPrefix = catalogPrefix + "keys/"
	// catalogRevisionKey is written in every transaction that changes the catalog.
	catalogRevisionKey = catalogPrefix + "revision"
	// logSequenceKey exists once the log has started. Its value plus its etcd version is the number of
	// the last change, so concurrent changes do not conflict on it.
	logSequenceKey = catalogPrefix + "log-sequence"
	// restoredSequenceKey holds the LogSequence of a restored backup, until the later changes are replayed.
	restoredSequenceKey = catalogPrefix + "restored-sequence"
	// reservationKey holds a reservation. No other change commits while it exists.
	reservationKey = catalogPrefix + "reservation"
	// revocationPrefix holds the ID of each revoked key until the next entry of the log includes it.
	revocationPrefix = catalogPrefix + "revocations/"

	mapKey = "/v1/map"
	// initialNodeCountKey is absent in a restored control plane.
	initialNodeCountKey = "/v1/initial-node-count"
	// restoreKey exists from Restore until ResumeMembership.
	restoreKey = "/v1/restore"
	// uploadPeriodKey expires uploadPeriodSeconds after the start of a replay, which cannot end before.
	uploadPeriodKey  = "/v1/upload-period"
	firstStartPrefix = "/v1/first-start/"
	reportPrefix     = "/v1/reports/"
	// replicaPrefix holds one key per running proxy, with the catalog revision that it has applied.
	replicaPrefix = "/v1/replicas/"
	// registrationPrefix holds a registration for each upgraded process, during an upgrade.
	registrationPrefix = "/v1/registrations/"
	// oldClientPrefix holds, for each control member and server, the name of an old process that has recently used it.
	oldClientPrefix = "/v1/old-clients/"
	// deletedBucketPrefix holds the store key prefix of each bucket that was deleted from version 2 on. A backup omits
	// these keys, because a restore can revive a bucket.
	deletedBucketPrefix = "/v1/deleted-buckets/"
	// actionKey holds the latest Action, from version 2 on.
	actionKey = "/v1/operator-action"
	// pendingVotesKey holds succession.PendingVotes.Record, from cluster version 3 on.
	pendingVotesKey = "/v1/pending-votes"
	// outboxPrefix holds the entries that have a number and are not in the catalog's log yet.
	outboxPrefix = "/v1/catalog-outbox/"
	// reachabilityRequestKey is written to make every proxy ping the storage servers.
	reachabilityRequestKey = "/v1/reachability/request"
	// reachabilityAnswerPrefix holds one reachabilityAnswer per running proxy.
	reachabilityAnswerPrefix = "/v1/reachability/answers/"
)

// requestTimeout bounds one etcd request.
const requestTimeout = 5 * time.Second

// Errors about the life cycle of a cluster.
var (
	ErrNotInitialized     = errors.New("the control plane has no cluster map: run `ecstore control restore` if the cluster has ever stored data, and `ecstore init` only for a new one")
	ErrAlreadyInitialized = errors.New("the control plane already has a cluster map")
	errClusterMismatch    = errors.New("the directory belongs to another cluster")
	errMembershipPaused   = errors.New("membership changes are paused after a restore, or because the control plane was outdated: run `ecstore control resume`")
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
}

// DefaultSettings are the settings of a new cluster.
var DefaultSettings = Settings{DeadServerTimeout: 15 * time.Minute}

type mapIdentity struct {
	ClusterID string `json:"cluster_id"`
	Version   uint64 `json:"version"`
}

// PartitionEpoch names a partition at the epoch in which a server finished its work on it.
type PartitionEpoch struct {
	Partition protocol.PartitionID `json:"partition"`
	Epoch     protocol.Epoch       `json:"epoch"`
}

// report is a message from a storage server to the controller, which deletes it.
type report struct {
	Node   protocol.NodeID  `json:"node"`
	Joined []PartitionEpoch `json:"joined,omitempty"`
	Copied []PartitionEpoch `json:"copied,omitempty"`
	Clean  []PartitionEpoch `json:"clean,omitempty"`
}

// encodeJSON encodes the plain structs of this package, which cannot fail.
func encodeJSON(value any) string {
	data, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return string(data)
}

// decodeJSON rejects an unknown field, which a reader would ignore and a writer would erase.
func decodeJSON[T any](key, data []byte) (*T, error) {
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

// putMap returns the operations that replace base with next.
func putMap(base, next *placement.Map) []clientv3.Op {
	return []clientv3.Op{
		clientv3.OpPut(mapKey, string(next.Encode())),
		clientv3.OpPut(mapDeltaKey, string(next.EncodeDelta(base))),
		clientv3.OpPut(mapVersionKey, encodeJSON(mapIdentity{next.ClusterID, next.Version})),
		putMaximum(versionKey, uint64(next.ClusterVersion)),
	}
}

// putMaximum returns the operation that stores a positive number, unless key has one at least as high.
func putMaximum(key string, number uint64) clientv3.Op {
	return clientv3.OpTxn([]clientv3.Cmp{hasMinimum(key, number)}, nil, []clientv3.Op{clientv3.OpPut(key, formatSortableNumber(number))})
}

// hasMinimum compares the value of putMaximum with a positive number. It is false if key does not exist.
func hasMinimum(key string, number uint64) clientv3.Cmp {
	return clientv3.Compare(clientv3.Value(key), ">", formatSortableNumber(number-1))
}

// formatSortableNumber pads with zeros, because etcd compares values as strings.
func formatSortableNumber(number uint64) string { return fmt.Sprintf("%020d", number) }

// hasRevision compares the last modification of key. Revision 0 means that key does not exist.
func hasRevision(key string, revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(key), "=", revision)
}
