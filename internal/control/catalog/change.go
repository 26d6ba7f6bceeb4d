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
	// undecryptedKeys holds, without their Secret, the keys that exist but are missing from AccessKeys. It is nil if there are none.
	undecryptedKeys map[string]*AccessKey
}

// Change is one entry of the catalog's log. A nil bucket is deleted, and a nil access key is revoked.
type Change struct {
	Contents
	// IsCheckpoint means that Contents is the whole catalog.
	IsCheckpoint bool `json:"is_checkpoint,omitempty"`
	// AccessRemoval, unless it is zero, describes the only bucket of the change, which the log then omits.
	AccessRemoval AccessRemoval `json:"access_removal,omitzero"`
}

// GetLoggedBuckets returns the buckets that the entry of c contains.
func (c *Change) GetLoggedBuckets() map[string]*Bucket {
	if c.AccessRemoval != (AccessRemoval{}) {
		return nil
	}
	return c.Buckets
}

// NewContents returns an empty catalog.
func NewContents() Contents {
	return Contents{Buckets: map[string]*Bucket{}, AccessKeys: map[string]*AccessKey{}}
}

// Clone returns a copy that shares only the immutable entries.
func (c Contents) Clone() Contents {
	return Contents{maps.Clone(c.Buckets), maps.Clone(c.AccessKeys), c.LogSequence, maps.Clone(c.undecryptedKeys)}
}

// BuildCheckpoint returns the Change that replaces another catalog by c. That catalog keeps the secrets that c lacks.
func (c Contents) BuildCheckpoint() Change {
	checkpoint := Change{Contents: c.Clone(), IsCheckpoint: true}
	maps.Copy(checkpoint.AccessKeys, c.undecryptedKeys)
	checkpoint.undecryptedKeys = nil
	return checkpoint
}

// ListBuckets returns the buckets in the order of their names.
func (c Contents) ListBuckets() []*Bucket {
	return slices.SortedFunc(maps.Values(c.Buckets), func(a, b *Bucket) int { return cmp.Compare(a.Name, b.Name) })
}

// ListUndecryptedKeys returns the sorted IDs of the access keys whose secrets c lacks.
func (c Contents) ListUndecryptedKeys() []string { return slices.Sorted(maps.Keys(c.undecryptedKeys)) }

// AdoptSecrets completes the undecrypted keys of c that source has in the same state. Another state may have a secret that has been withdrawn.
func (c *Contents) AdoptSecrets(source Contents) {
	for id, undecrypted := range c.undecryptedKeys {
		if key := source.AccessKeys[id]; undecrypted.HasSameState(key) {
			c.AccessKeys[id] = key
			delete(c.undecryptedKeys, id)
		}
	}
	if len(c.undecryptedKeys) == 0 {
		c.undecryptedKeys = nil
	}
}

// ApplyChange is idempotent. An access key without a Secret, which could not be decrypted, is in AccessKeys afterwards only if c has that state of it.
func (c *Contents) ApplyChange(change *Change) {
	if change.IsCheckpoint {
		clear(c.Buckets)
		c.undecryptedKeys = nil
		maps.DeleteFunc(c.AccessKeys, func(id string, _ *AccessKey) bool { return change.AccessKeys[id] == nil })
	}
	for name, bucket := range change.Buckets {
		if bucket == nil {
			delete(c.Buckets, name)
		} else {
			c.Buckets[name] = bucket
		}
	}
	if bucket := c.Buckets[change.AccessRemoval.BucketName]; bucket != nil {
		c.Buckets[bucket.Name] = change.AccessRemoval.applyTo(*bucket)
	}
	for id, key := range change.AccessKeys {
		delete(c.undecryptedKeys, id)
		switch {
		case key == nil:
			delete(c.AccessKeys, id)
		case key.Secret != "":
			c.AccessKeys[id] = key
		case !key.HasSameState(c.AccessKeys[id]):
			delete(c.AccessKeys, id)
			if c.undecryptedKeys == nil {
				c.undecryptedKeys = map[string]*AccessKey{}
			}
			c.undecryptedKeys[id] = key
		}
	}
	c.LogSequence = change.LogSequence
}
