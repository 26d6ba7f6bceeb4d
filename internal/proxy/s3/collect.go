package s3

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"ecstore/internal/base/interruptible"
	"ecstore/internal/control/catalog"
	"ecstore/internal/object"
	"ecstore/internal/proxy/s3/multipart"
)

const collectionInterval = time.Hour

// RunCollector deletes abandoned uploads and orphans about once per collectionInterval until ctx ends. The
// interval is randomized, so that proxies that start together do not scan together.
func RunCollector(ctx context.Context, store object.Store, expiry *multipart.Expiry, logger *slog.Logger) {
	for interruptible.Sleep(ctx, collectionInterval/2+rand.N(collectionInterval)) {
		if !store.GetClusterVersion().IsOperational() {
			continue
		}
		uploadKeyCount, uploadError := multipart.CollectUploads(ctx, store, expiry)
		orphanCount, orphanError := CollectOrphans(ctx, store, expiry.Catalog)
		if err := errors.Join(uploadError, orphanError); err != nil && ctx.Err() == nil {
			logger.Warn("collection incomplete", "upload_key_count", uploadKeyCount, "orphan_count", orphanCount, "error", err)
		} else if uploadKeyCount+orphanCount > 0 {
			logger.Info("collected abandoned multipart uploads and objects of deleted buckets", "upload_key_count", uploadKeyCount, "orphan_count", orphanCount)
		}
	}
}

// CollectOrphans deletes the objects of deleted buckets, which writes have committed after the last listing of DeleteBucket. No such
// write was acknowledged. It also deletes their deletion records and their records of expiry. Several processes may run it at the same time.
func CollectOrphans(ctx context.Context, store object.Store, buckets catalog.Catalog) (deletedCount int, _ error) {
	for _, namespace := range []string{"", object.EntryNamespace, object.ExpiryKeyPrefix} {
		count, err := collectNamespace(ctx, store, buckets, namespace)
		deletedCount += count
		if err != nil {
			return deletedCount, err
		}
	}
	return deletedCount, nil
}

// collectNamespace is CollectOrphans for the keys that consist of namespace and a key prefix of a bucket.
func collectNamespace(ctx context.Context, store object.Store, buckets catalog.Catalog, namespace string) (deletedCount int, _ error) {
	request := object.ListRequest{Prefix: namespace, Delimiter: "/", Limit: maxPageSize, IncludesHidden: true}
	for entry, err := range object.ListAll(store.List, request) {
		if err != nil {
			return deletedCount, err
		}
		keyPrefix := entry.Key[len(namespace):]
		name, _, isObject := catalog.ParseKey(keyPrefix)
		if !isObject {
			break // The hidden keys follow those of all buckets.
		}
		if bucket, err := buckets.GetBucket(ctx, name); err == nil && bucket.FormatKey("") == keyPrefix {
			continue
		}
		// An emptied versioned bucket leaves a deletion record for each of its versions.
		for count := maxPageSize; count == maxPageSize && ctx.Err() == nil; {
			count, err = deleteOrphans(ctx, store, buckets, namespace, keyPrefix)
			deletedCount += count
		}
		if err != nil {
			return deletedCount, err
		}
	}
	return deletedCount, nil
}

// deleteOrphans deletes one page of keyPrefix. It deletes only the versions that it has listed before it read the
// evidence, so a bucket that a later restore revives loses nothing.
func deleteOrphans(ctx context.Context, store object.Store, buckets catalog.Catalog, namespace, keyPrefix string) (deletedCount int, _ error) {
	page, err := store.List(object.ListRequest{Prefix: namespace + keyPrefix, Limit: maxPageSize, IncludesHidden: true})
	if err != nil {
		return 0, err
	}
	if isDeleted, err := buckets.IsPrefixDeleted(ctx, keyPrefix); !isDeleted {
		return 0, err
	}
	for _, entry := range page.Entries {
		if err := store.DeleteIf(entry.Key, object.RequireVersion(entry.Info.Version), nil); err == nil {
			deletedCount++
		} else if !errors.Is(err, object.ErrPreconditionFailed) && !errors.Is(err, object.ErrNotFound) {
			return deletedCount, err
		}
	}
	return deletedCount, nil
}
