// Package mirror copies revocations and bucket configurations to the storage servers, so that a proxy
// that is cut off from the control plane stops granting access that was withdrawn.
package mirror

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"slices"
	"time"

	"ecstore/internal/catalog"
	"ecstore/internal/object"
)

const pollInterval = time.Second

// Replica is a proxy's copy of the catalog.
type Replica interface {
	// HasLease has the meaning that it has in catalog.Catalog.
	HasLease() bool
	// ListEntries returns the copy, without contacting the control plane.
	ListEntries() (buckets []*catalog.Bucket, accessKeyIDs []string)
	// RemoveAccessKey, RemoveBucket and ApplyConfiguration change only the copy.
	RemoveAccessKey(id string)
	// RemoveBucket does nothing if the bucket has changed since ListEntries.
	RemoveBucket(bucket *catalog.Bucket)
	// ApplyConfiguration adopts the policy, CORS rules and ACL of source, if they are newer.
	ApplyConfiguration(source *catalog.Bucket)
}

// StoreRevocation records that the access key id is revoked.
func StoreRevocation(store object.Store, id string) error {
	return storeRecord(store, object.FormatRevocationKey(id), nil)
}

// StoreFence records that deletion number deletionCount of bucket has begun.
func StoreFence(store object.Store, bucket *catalog.Bucket, deletionCount int) error {
	return storeRecord(store, object.FormatFenceKey(bucket.Name, bucket.Created, deletionCount), nil)
}

// StoreConfiguration records the current configuration of the named bucket. It repeats that if the
// configuration has changed meanwhile, because it may have overwritten the newer record.
func StoreConfiguration(ctx context.Context, store object.Store, source catalog.Catalog, name string) error {
	for storedVersion := -1; ; {
		buckets, err := source.ListBuckets(ctx)
		index := slices.IndexFunc(buckets, func(bucket *catalog.Bucket) bool { return bucket.Name == name })
		if err != nil || index < 0 || buckets[index].ConfigurationVersion == storedVersion {
			return err
		}
		content, err := json.Marshal(buckets[index])
		if err == nil {
			err = storeRecord(store, object.FormatConfigurationKey(name, buckets[index].Created), content)
		}
		if err != nil {
			return err
		}
		storedVersion = buckets[index].ConfigurationVersion
	}
}

func storeRecord(store object.Store, key string, content []byte) error {
	_, err := store.Put(object.PutRequest{
		Key: key, Body: bytes.NewReader(content), Size: int64(len(content)), Finish: func(uint64) (string, error) { return "", nil },
	})
	return err
}

// RunFollower applies the records to replica once per pollInterval while that has no lease, until ctx ends.
func RunFollower(ctx context.Context, store object.Store, replica Replica, logger *slog.Logger) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pollInterval):
		}
		if replica.HasLease() {
			continue
		}
		if err := applyRecords(store, replica); err != nil {
			logger.Debug("cannot read the catalog's mirror", "error", err)
		}
	}
}

func applyRecords(store object.Store, replica Replica) (err error) {
	buckets, accessKeyIDs := replica.ListEntries()
	for _, id := range accessKeyIDs {
		err = errors.Join(err, visitRecord(store, object.FormatRevocationKey(id), func([]byte) error {
			replica.RemoveAccessKey(id)
			return nil
		}))
	}
	for _, bucket := range buckets {
		// The name may belong to a new bucket by now, which the old policy must not open.
		err = errors.Join(err, visitRecord(store, object.FormatFenceKey(bucket.Name, bucket.Created, bucket.DeletionCount+1), func([]byte) error {
			replica.RemoveBucket(bucket)
			return nil
		}))
		err = errors.Join(err, visitRecord(store, object.FormatConfigurationKey(bucket.Name, bucket.Created), func(content []byte) error {
			var recorded catalog.Bucket
			if err := json.Unmarshal(content, &recorded); err != nil {
				return err
			}
			replica.ApplyConfiguration(&recorded)
			return nil
		}))
	}
	return err
}

// visitRecord calls visit with the content of key, if that exists.
func visitRecord(store object.Store, key string, visit func(content []byte) error) error {
	record, err := store.Get(object.GetRequest{Key: key})
	if errors.Is(err, object.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	defer record.Close()
	if record.Body == nil {
		return visit(record.Bytes.GetBytes())
	}
	var content bytes.Buffer
	if err := record.Body.WriteRange(&content, 0, record.Size); err != nil {
		return err
	}
	return visit(content.Bytes())
}
