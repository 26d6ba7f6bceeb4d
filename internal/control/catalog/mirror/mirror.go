// Package mirror copies revocations, bucket configurations and bucket deletions to the storage servers,
// so that a proxy that is cut off from the control plane stops granting access that was withdrawn.
package mirror

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"slices"
	"time"

	"ecstore/internal/control/catalog"
	"ecstore/internal/object"
)

const (
	pollInterval = time.Second
	// startTimeout bounds the wait for the first poll, whose reads can each last a deadline.
	startTimeout = 10 * time.Second
)

// Replica is a proxy's copy of the catalog.
type Replica interface {
	// HasLease has the meaning that it has in catalog.Catalog.
	HasLease() bool
	// HasStartedFromCache reports whether the first copy came from a file, which can have any age.
	HasStartedFromCache() bool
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

// StartFollower applies the records to replica once per pollInterval while that has no lease, until ctx
// ends. For a replica that has started from its cache, it returns after the first poll.
func StartFollower(ctx context.Context, store object.Store, replica Replica, logger *slog.Logger) {
	pollRecords := func() {
		if replica.HasLease() {
			return
		}
		if err := applyRecords(store, replica); err != nil {
			logger.Debug("cannot read the catalog's mirror", "error", err)
		}
	}
	startCtx, reportStart := context.WithTimeout(ctx, startTimeout)
	go func() {
		if replica.HasStartedFromCache() {
			pollRecords()
		}
		for reportStart(); ; pollRecords() {
			select {
			case <-ctx.Done():
				return
			case <-time.After(pollInterval):
			}
		}
	}()
	<-startCtx.Done()
}

func applyRecords(store object.Store, replica Replica) (err error) {
	buckets, accessKeyIDs := replica.ListEntries()
	for _, id := range accessKeyIDs {
		_, isRevoked, readError := readRecord(store, object.FormatRevocationKey(id))
		if err = errors.Join(err, readError); isRevoked {
			replica.RemoveAccessKey(id)
		}
	}
	for _, bucket := range buckets {
		// The name may belong to a new bucket by now, which the old policy must not open.
		isFenced, readError := IsFenced(store, bucket)
		if isFenced {
			replica.RemoveBucket(bucket)
		}
		err = errors.Join(err, readError, applyConfiguration(store, replica, bucket))
	}
	return err
}

func applyConfiguration(store object.Store, replica Replica, bucket *catalog.Bucket) error {
	content, exists, err := readRecord(store, object.FormatConfigurationKey(bucket.Name, bucket.Created))
	if !exists {
		return err
	}
	var recorded catalog.Bucket
	if err := json.Unmarshal(content, &recorded); err != nil {
		return err
	}
	replica.ApplyConfiguration(&recorded)
	return nil
}

// readRecord returns exists=false with every error.
func readRecord(store object.Store, key string) (content []byte, exists bool, _ error) {
	record, err := store.Get(object.GetRequest{Key: key})
	if errors.Is(err, object.ErrNotFound) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	defer record.Close()
	if record.Body == nil {
		return bytes.Clone(record.Bytes.GetBytes()), true, nil
	}
	var streamed bytes.Buffer
	err = record.Body.WriteRange(&streamed, 0, record.Size)
	return streamed.Bytes(), err == nil, err
}
