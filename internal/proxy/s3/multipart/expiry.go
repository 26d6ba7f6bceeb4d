package multipart

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"ecstore/internal/control/catalog"
	"ecstore/internal/s3api/lifecycle"
)

// DefaultExpiry is the recommended value of Expiry.Default.
const DefaultExpiry = 7 * 24 * time.Hour

// Expiry decides when an unfinished upload is aborted. It is for one goroutine.
type Expiry struct {
	Catalog catalog.Catalog
	// Default is the maximum age of an upload that no lifecycle rule selects.
	Default time.Duration
	// AuditLogger, if not nil, gets a line for each expired upload.
	AuditLogger *slog.Logger

	// rules is the parsed form of document.
	document string
	rules    *lifecycle.Configuration
}

// getAbortTime takes the store key of the object.
func (e *Expiry) getAbortTime(ctx context.Context, storeKey string, initiated time.Time) (time.Time, error) {
	bucketName, key, _ := catalog.ParseKey(storeKey)
	bucket, err := e.Catalog.GetBucketForExpiry(ctx, bucketName)
	if errors.Is(err, catalog.ErrNoSuchBucket) || err == nil && (bucket.Lifecycle == "" || bucket.FormatKey(key) != storeKey) {
		return initiated.Add(e.Default), nil
	} else if err != nil {
		return time.Time{}, err
	}
	if bucket.Lifecycle != e.document {
		rules, err := lifecycle.Parse(bucket.Lifecycle)
		if err != nil {
			return time.Time{}, err
		}
		e.document, e.rules = bucket.Lifecycle, rules
	}
	if abortTime, isFound := e.rules.FindAbortTime(key, initiated); isFound {
		return abortTime, nil
	}
	return initiated.Add(e.Default), nil
}

// logExpiry precedes the abort of upload, which a later pass repeats if it fails.
func (e *Expiry) logExpiry(upload Upload) {
	if e.AuditLogger != nil {
		bucketName, key, _ := catalog.ParseKey(upload.Key)
		e.AuditLogger.Info("upload expired", "bucket", bucketName, "key", key, "upload_id", upload.ID.String())
	}
}
