package catalog

import (
	"cmp"
	"maps"
	"slices"
)

// Contents is the catalog after one change.
type Contents struct {
	Buckets    map[string]*Bucket    `json:"buckets"`
	AccessKeys map[string]*AccessKey `json:"access_keys"`
	// LogSequence is the number of that change in the catalog's log, or 0 before the log has started.
	LogSequence int64 `json:"log_sequence,omitempty"`
}

// Change is one entry of the catalog's log. A nil bucket is deleted, and a nil access key is revoked.
type Change struct {
	Contents
	// IsCheckpoint means that Contents is the whole catalog.
	IsCheckpoint bool `json:"is_checkpoint,omitempty"`
}

// NewContents returns an empty catalog.
func NewContents() Contents {
	return Contents{Buckets: map[string]*Bucket{}, AccessKeys: map[string]*AccessKey{}}
}

// Clone returns a copy that shares only the immutable entries.
func (c Contents) Clone() Contents {
	return Contents{maps.Clone(c.Buckets), maps.Clone(c.AccessKeys), c.LogSequence}
}

// ListBuckets returns the buckets in the order of their names.
func (c Contents) ListBuckets() []*Bucket {
	return slices.SortedFunc(maps.Values(c.Buckets), func(a, b *Bucket) int { return cmp.Compare(a.Name, b.Name) })
}

// ApplyChange is idempotent. An access key without a Secret, which could not be decrypted, is not added.
func (c *Contents) ApplyChange(change *Change) {
	if change.IsCheckpoint {
		clear(c.Buckets)
		maps.DeleteFunc(c.AccessKeys, func(id string, _ *AccessKey) bool { return change.AccessKeys[id] == nil })
	}
	for name, bucket := range change.Buckets {
		if bucket == nil {
			delete(c.Buckets, name)
		} else {
			c.Buckets[name] = bucket
		}
	}
	for id, key := range change.AccessKeys {
		if key == nil {
			delete(c.AccessKeys, id)
		} else if key.Secret != "" {
			c.AccessKeys[id] = key
		}
	}
	c.LogSequence = change.LogSequence
}
