package mirror

import (
	"ecstore/internal/control/catalog"
	"ecstore/internal/object"
)

// A fence is the record that a deletion of a bucket has begun. The deleter stores it before its last
// listing, and a writer without a lease looks for it after its commit, so one of them sees the other.
// Each deletion has its own fence, which is never removed.

// StoreFences records every deletion that bucket counts. A proxy may have missed the earlier ones
// too, and those may have failed before they stored their fences.
func StoreFences(store object.Store, bucket *catalog.Bucket) error {
	for count := 1; count <= bucket.DeletionCount; count++ {
		if err := storeRecord(store, object.FormatFenceKey(bucket.Name, bucket.Created, count), nil); err != nil {
			return err
		}
	}
	return nil
}

// HasPendingDeletion reports whether a deletion has begun that bucket does not count.
func HasPendingDeletion(store object.Store, bucket *catalog.Bucket) (bool, error) {
	_, exists, err := readRecord(store, object.FormatFenceKey(bucket.Name, bucket.Created, bucket.DeletionCount+1))
	return exists, err
}

// StoreDeletion records that the log has the deletion of the bucket with keyPrefix.
func (l *Log) StoreDeletion(keyPrefix string) error {
	return storeRecord(l.store, object.FormatDeletionKey(keyPrefix), nil)
}

// HasDeletion reports whether the record of StoreDeletion exists.
func (l *Log) HasDeletion(keyPrefix string) (bool, error) {
	_, exists, err := readRecord(l.store, object.FormatDeletionKey(keyPrefix))
	return exists, err
}
