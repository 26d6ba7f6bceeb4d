package catalog

import (
	"time"

	"ecstore/internal/object"
)

// VersioningStatus says how the writes of a bucket treat the versions that they replace. It never returns to empty.
type VersioningStatus string

const (
	// VersioningPreparing is the first of the two changes that begin versioning. Writes are those of VersioningSuspended, but
	// other proxies may still make unversioned ones, so nothing may create an entry.
	VersioningPreparing VersioningStatus = "Preparing"
	// VersioningEnabled keeps each replaced version.
	VersioningEnabled VersioningStatus = "Enabled"
	// VersioningSuspended keeps the existing versions, and makes each write replace the null version of its key.
	VersioningSuspended VersioningStatus = "Suspended"
)

// Versioning is the configuration of a bucket's versioning.
type Versioning struct {
	Status VersioningStatus `json:"status"`
	// IntervalSeconds is the history interval, or 0 if every version is kept. It needs VersioningEnabled.
	IntervalSeconds int64 `json:"interval_seconds,omitempty"`
}

// IsVersioned reports whether the keys of the bucket may have a history, which only an object.VersionStore can change.
func (b *Bucket) IsVersioned() bool { return b.Versioning.Status != "" }

// GetWriteVersioning returns the value of object.PutRequest.Versioning. With keepsReplaced, it ignores the history interval.
func (b *Bucket) GetWriteVersioning(keepsReplaced bool) *object.Versioning {
	if !b.IsVersioned() {
		return nil
	}
	versioning := &object.Versioning{WritesNull: b.Versioning.Status != VersioningEnabled}
	if !keepsReplaced {
		versioning.Interval = time.Duration(b.Versioning.IntervalSeconds) * time.Second
	}
	return versioning
}
