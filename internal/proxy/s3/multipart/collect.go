package multipart

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"ecstore/internal/object"
	"ecstore/internal/s3api/metadata"
	"ecstore/internal/s3api/s3err"
)

const (
	// maxConcurrency bounds the store calls of one operation on many parts.
	maxConcurrency = 32
	scanPageSize   = 1000
)

// CollectUploads aborts the uploads that have reached their expiry, by the servers' clocks, resolves the interrupted
// completions of the others, and deletes the parts of uploads that have ended. It returns the number of keys that it deleted,
// and the first error; a key that fails does not stop it. Several processes may run it at the same time.
func CollectUploads(ctx context.Context, store object.Store, expiry *Expiry) (deletedCount int, err error) {
	var resolutions errgroup.Group
	resolutions.SetLimit(maxConcurrency)
	recordCount, recordError := deleteKeys(ctx, store, object.UploadNamespace, func(upload Upload, record object.Info) (bool, error) {
		headers, err := metadata.DecodeHeaders(record.Headers)
		if err != nil {
			return false, err
		}
		now, err := store.ReadClock(upload.Key)
		if err != nil {
			return false, err
		}
		abortTime, err := expiry.getAbortTime(ctx, upload.Key, headers.LastModified)
		isExpired := err == nil && now.After(abortTime)
		if isExpired {
			expiry.logExpiry(upload)
		} else {
			resolutions.Go(func() error { return upload.resolveCompletion(store) })
		}
		return isExpired, err
	}, deleteExpiredRecord)
	partCount, partError := deleteKeys(ctx, store, object.PartNamespace, func(upload Upload, _ object.Info) (bool, error) {
		_, err := upload.GetRecord(store)
		if errors.Is(err, ErrNoSuchUpload) {
			return true, nil
		}
		return false, err
	}, deletePart)
	return recordCount + partCount, cmp.Or(recordError, partError, resolutions.Wait())
}

func (u Upload) resolveCompletion(store object.Store) error {
	err := store.ResolveCompose(u.formatRecordKey())
	if errors.Is(err, object.ErrNotFound) || errors.Is(err, object.ErrSuperseded) {
		return nil
	}
	return err
}

// deleteExpiredRecord first decides the outcome of the upload, so that a completion in progress keeps its parts.
func deleteExpiredRecord(store object.Store, key string) error {
	err := store.CancelCompose(key, nil)
	if err != nil && !errors.Is(err, object.ErrOtherCompletion) && !errors.Is(err, object.ErrNotFound) {
		return err
	}
	return store.Delete(key, nil)
}

func deletePart(store object.Store, key string) error { return store.Delete(key, nil) }

// FindUploads returns the uploads to the store keys with keyPrefix.
func FindUploads(store object.Store, keyPrefix string) (uploads []Upload, _ error) {
	var parseError error
	err := scanKeys(context.Background(), store, object.UploadNamespace+keyPrefix, func(key string, _ object.Info) {
		upload, err := parseKey(key)
		uploads, parseError = append(uploads, upload), cmp.Or(parseError, err)
	})
	return uploads, cmp.Or(err, parseError)
}

// DeleteRecords ends uploads that no request can reach any more. CollectUploads deletes their parts, and in time
// also the records whose deletion fails here.
func DeleteRecords(store object.Store, uploads []Upload) {
	var group errgroup.Group
	group.SetLimit(maxConcurrency)
	for _, upload := range uploads {
		group.Go(func() error { return store.Delete(upload.formatRecordKey(), nil) })
	}
	_ = group.Wait()
}

// Abort ends the upload and deletes its parts. It returns ErrNoSuchUpload if a completion has published the object.
func (u Upload) Abort(store object.Store, client object.Client) error {
	switch err := store.CancelCompose(u.formatRecordKey(), client); {
	case err == nil:
		return u.deleteUpload(store)
	case errors.Is(err, object.ErrNotFound):
		return ErrNoSuchUpload
	case errors.Is(err, object.ErrOtherCompletion):
		return cmp.Or[error](u.deleteUpload(store), ErrNoSuchUpload)
	case errors.Is(err, object.ErrClaimed):
		return errClaimed
	default:
		return err
	}
}

// deleteUpload removes an upload whose outcome is decided.
func (u Upload) deleteUpload(store object.Store) error {
	return u.deleteParts(store, store.Delete(u.formatRecordKey(), nil))
}

// deleteParts follows the deletion of the record, which has returned recordError.
func (u Upload) deleteParts(store object.Store, recordError error) error {
	if recordError != nil {
		return reportPossibleEffect(recordError)
	}
	// The upload has ended, whatever happens here: CollectUploads deletes the parts that remain.
	_, _ = deleteKeys(context.Background(), store, u.formatPartPrefix(), selectAll, deletePart)
	return nil
}

// reportPossibleEffect converts the error of a late step, since SlowDown tells the client that nothing was done.
func reportPossibleEffect(err error) error {
	if errors.Is(err, object.ErrOverloaded) {
		return s3err.ServiceUnavailable.Errorf("the proxy became overloaded after the request may have taken effect; retry with backoff")
	}
	return err
}

func selectAll(Upload, object.Info) (bool, error) { return true, nil }

// deleteKeys applies deleteKey to the keys with prefix whose upload isSelected, which it calls once per upload,
// with the first of its keys.
func deleteKeys(ctx context.Context, store object.Store, prefix string, isSelected func(Upload, object.Info) (bool, error),
	deleteKey func(object.Store, string) error) (int, error) {
	var deletedCount atomic.Int64
	var group errgroup.Group
	group.SetLimit(maxConcurrency)
	var current Upload
	var isCurrentSelected bool
	var selectError error
	scanError := scanKeys(ctx, store, prefix, func(key string, info object.Info) {
		upload, err := parseKey(key)
		if err == nil && upload != current {
			current = upload
			isCurrentSelected, err = isSelected(upload, info)
		}
		selectError = cmp.Or(selectError, err)
		if err != nil || !isCurrentSelected {
			return
		}
		group.Go(func() error {
			err := deleteKey(store, key)
			if err == nil {
				deletedCount.Add(1)
			}
			return err
		})
	})
	err := cmp.Or(scanError, selectError, group.Wait())
	return int(deletedCount.Load()), err
}

func scanKeys(ctx context.Context, store object.Store, prefix string, visit func(key string, info object.Info)) error {
	for entry, err := range object.ListAll(store.List, object.ListRequest{Prefix: prefix, Limit: scanPageSize}) {
		if err != nil {
			return err
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		visit(entry.Key, entry.Info)
	}
	return nil
}
