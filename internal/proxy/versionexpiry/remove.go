package versionexpiry

import (
	"context"
	"errors"
	"strings"
	"time"

	"ecstore/internal/control/catalog"
	"ecstore/internal/object"
	"ecstore/internal/protocol/history"
	"ecstore/internal/s3api/lifecycle"
	"ecstore/internal/s3api/metadata"
	"ecstore/internal/s3api/versionapi"
)

var errNoLease = errors.New("the lifecycle rules may be outdated without the control plane")

// readRules returns rules that include every change which has been acknowledged. A removal calls it after it has read its
// version, so a rule never removes a version that was written or tagged after the removal of the rule.
func (t *turn) readRules(ctx context.Context) (*lifecycle.Configuration, error) {
	bucket, err := t.readBucket(ctx)
	if err != nil {
		return nil, err
	} else if bucket.Lifecycle == "" {
		return new(lifecycle.Configuration), nil
	}
	t.rulesMutex.Lock()
	defer t.rulesMutex.Unlock()
	if bucket.Lifecycle != t.document {
		rules, err := lifecycle.Parse(bucket.Lifecycle)
		if err != nil {
			return nil, err
		}
		t.document, t.rules = bucket.Lifecycle, rules
	}
	return t.rules, nil
}

func (t *turn) readBucket(ctx context.Context) (*catalog.Bucket, error) {
	if !t.Catalog.HasLease() {
		return nil, errNoLease
	}
	bucket, err := t.Catalog.GetBucket(ctx, t.bucket.Name)
	if err == nil && !t.bucket.HasSameIdentity(bucket) {
		err = catalog.ErrNoSuchBucket
	}
	return bucket, err
}

// addTags completes a listed object with the tags of info.
func addTags(listed *lifecycle.Object, info *object.Info) error {
	tags, err := metadata.DecodeTags(info.Tags)
	listed.TagQuery, listed.HasUnknownTags = tags.Query, false
	return err
}

func (t *turn) recordRemoval(kind, key string, id object.HistoryID) {
	t.removals.WithLabelValues(kind).Inc()
	t.AuditLogger.Info("expired version", "bucket", t.bucket.Name, "key", key, "version_id", versionapi.FormatID(id), "kind", kind)
}

func getLater(a, b time.Time) time.Time {
	if a.Before(b) {
		return b
	}
	return a
}

func (t *turn) expireNoncurrent(ctx context.Context, storeKey string, id object.HistoryID, listed lifecycle.NoncurrentVersion) error {
	isRemoved, err := t.Store.ExpireEntry(storeKey, id, func(info object.Info, archived time.Time) (bool, error) {
		rules, err := t.readRules(ctx)
		if err == nil {
			err = addTags(&listed.Object, &info)
		}
		listed.Written = getLater(listed.Written, archived)
		return err == nil && !info.GetEnvelope().IsDeletionRecord && rules.IsNoncurrentExpired(&listed, t.getTime()), err
	})
	if isRemoved {
		t.recordRemoval("noncurrent", listed.Key, id)
	}
	return err
}

// expireCurrent writes a delete marker, as a client's DELETE does.
func (t *turn) expireCurrent(ctx context.Context, storeKey string, listed lifecycle.Object) error {
	head, err := t.Store.Get(object.GetRequest{Key: storeKey, MetadataOnly: true})
	if errors.Is(err, object.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	id := head.GetEnvelope().HistoryID
	listed.Size, listed.Written = head.Size, head.StoredTime
	if listed.Written.IsZero() {
		listed.Written = getLater(metadata.GetDate(head.Headers), versionapi.GetTime(id))
	}
	rules, rulesErr := t.readRules(ctx)
	bucket, bucketErr := t.readBucket(ctx)
	if err := errors.Join(rulesErr, bucketErr, addTags(&listed, &head.Info)); err != nil || !rules.IsExpired(&listed, t.getTime()) {
		return err
	}
	_, err = t.Store.Put(object.PutRequest{
		Key: storeKey, Versioning: bucket.GetWriteVersioning(true), Body: strings.NewReader(""),
		Headers: metadata.Headers{LastModified: t.getTime()}.Encode(), DateHeaders: metadata.DateHeaders,
		Finish: func(uint64) (string, error) { return object.Envelope{IsHidden: true}.Wrap(""), nil },
		Condition: &object.Condition{GetDate: metadata.GetDate, DependsOnTags: true, Matches: func(current object.Info) bool {
			return current.Version == head.Version && current.TagTimestamp == head.TagTimestamp
		}},
	})
	if err == nil {
		t.recordRemoval("current", listed.Key, id)
	} else if errors.Is(err, object.ErrPreconditionFailed) || errors.Is(err, object.ErrKeyAbsent) {
		return nil
	}
	return err
}

// expireDeleteMarker takes a marker without older versions, so its deletion makes none current.
func (t *turn) expireDeleteMarker(ctx context.Context, storeKey string, id object.HistoryID, listed lifecycle.Object) error {
	_, err := t.Store.DeleteVersion(storeKey, id, func(info *object.Info) error {
		rules, err := t.readRules(ctx)
		if err == nil && (info == nil || info.GetEnvelope().HistoryID != id || !rules.IsDeleteMarkerExpired(&listed, t.getTime())) {
			return object.ErrPreconditionFailed
		}
		return err
	}, nil)
	if err == nil {
		t.recordRemoval("delete_marker", listed.Key, id)
	} else if errors.Is(err, object.ErrPreconditionFailed) {
		return nil
	}
	return err
}

func (t *turn) removeRecord(storeKey string, id object.HistoryID) error {
	isRemoved, err := t.Store.ExpireEntry(storeKey, id, func(info object.Info, written time.Time) (bool, error) {
		return info.GetEnvelope().IsDeletionRecord && t.getTime().Sub(written) >= history.MinRecordAge, nil
	})
	if isRemoved {
		t.removals.WithLabelValues("record").Inc()
	}
	return err
}
