package control

import (
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/control/catalog"
)

// WriteIntent is a change that may be in the log, and is not applied to etcd yet.
type WriteIntent struct {
	Change catalog.Change `json:"change"`
	// DeletedPrefix, if not empty, is recorded under DeletedBucketPrefix with the change.
	DeletedPrefix string `json:"deleted_prefix,omitempty"`
	// IsCanceled means that the author has failed or timed out. The entry becomes an empty change, unless Change is stored already.
	IsCanceled bool `json:"is_canceled,omitempty"`
	// IsReleased means that no process is storing the entry.
	IsReleased bool `json:"is_released,omitempty"`
	// CreateRevision identifies the reservation, and ModRevision its holder.
	CreateRevision int64 `json:"-"`
	ModRevision    int64 `json:"-"`
}

// DecodeReservation returns nil for a deleted entry.
func DecodeReservation(entry *mvccpb.KeyValue) (*WriteIntent, error) {
	if len(entry.Value) == 0 {
		return nil, nil
	}
	r, err := DecodeJSON[WriteIntent](entry.Key, entry.Value)
	if err == nil {
		r.CreateRevision, r.ModRevision = entry.CreateRevision, entry.ModRevision
	}
	return r, err
}

// BuildEmptyChange returns the change that replaces that of r after a cancellation.
func (r WriteIntent) BuildEmptyChange() catalog.Change {
	return catalog.Change{Contents: catalog.Contents{LogSequence: r.Change.LogSequence}}
}

// IsPending is true while the reservation r exists.
func (r WriteIntent) IsPending() clientv3.Cmp {
	return clientv3.Compare(clientv3.CreateRevision(ReservationKey), "=", r.CreateRevision)
}
