package changefeed

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"ecstore/internal/base/format"
	"ecstore/internal/control/catalog"
	"ecstore/internal/object"
	"ecstore/internal/s3api/feedapi"
	"ecstore/internal/s3api/s3err"
)

// A stored cursor is an object with the cursor as its attributes, which a listing returns, and the state as its bytes. Its key has the prefix of
// the consumer, so an access key can reach only the cursors within its scope. Its tags are its owner, which is the ID of the access key that has stored it last.
// From cluster version 5 on it is also in catalog.Bucket.Cursors, and has expired if only that has it.

// deletedAttributes marks the record of a cursor while its name is being removed from the catalog. It is no valid cursor.
const deletedAttributes = "deleted"

func formatCursorKey(feedID, name, prefix string) string {
	return object.FormatFeedCursorKey(feedID, name+"/"+prefix)
}

// buildStoredCursor returns an expired cursor if info has none.
func buildStoredCursor(feedID, name, prefix string, info *object.Info) feedapi.StoredCursor {
	expired := Cursor{feedID: feedID}
	stored := feedapi.StoredCursor{Name: name, Prefix: prefix, Cursor: cmp.Or(info.Attributes, expired.String()), StoredTime: parseStoredTime(info)}
	if cursor, err := parseCursor(stored.Cursor, feedID); err == nil {
		stored.Watermark = cursor.GetWatermark()
	}
	return stored
}

// LoadCursor returns the cursor that StoreCursor has stored with name and prefix.
func (s *Service) LoadCursor(bucket *catalog.Bucket, name, prefix string) (feedapi.StoredCursor, error) {
	state, info, err := object.ReadContent(s.Store, formatCursorKey(bucket.Feed.ID, name, prefix))
	switch isMissing := errors.Is(err, object.ErrNotFound); {
	case isMissing && bucket.Cursors.Contains(name, prefix):
		return buildStoredCursor(bucket.Feed.ID, name, prefix, new(object.Info)), nil
	case isMissing || err == nil && info.Attributes == deletedAttributes:
		return feedapi.StoredCursor{}, s3err.NoSuchCursor.Errorf("the feed has no cursor with the name %q and the prefix %.64q", name, prefix)
	case err != nil:
		return feedapi.StoredCursor{}, err
	}
	stored := buildStoredCursor(bucket.Feed.ID, name, prefix, &info)
	if len(state) > 0 {
		stored.State = state
	}
	return stored, nil
}

// ReadCursorOwner returns "" if the cursor does not exist, or if an earlier release has stored it.
func (s *Service) ReadCursorOwner(feedID, name, prefix string) (string, error) {
	stored, err := s.Store.Get(object.GetRequest{Key: formatCursorKey(feedID, name, prefix), MetadataOnly: true})
	if errors.Is(err, object.ErrNotFound) {
		return "", nil
	}
	return stored.Tags, err
}

// StoreCursor replaces the cursor with name and prefix. Concurrent creations can exceed feedapi.MaxStoredCursors. The record precedes
// the name, with which a failure would leave a new consumer an expired cursor.
func (s *Service) StoreCursor(bucket *catalog.Bucket, name, prefix, owner string, cursor *Cursor, state []byte, client object.Client) error {
	key, isInCatalog := formatCursorKey(cursor.feedID, name, prefix), bucket.Cursors.Contains(name, prefix)
	if !isInCatalog {
		if err := s.checkCursorCount(bucket, key); err != nil {
			return err
		}
	}
	err := s.writeCursorRecord(key, cursor.String(), owner, state, client)
	if err != nil || isInCatalog || s.Store.GetClusterVersion() < format.Version5 {
		return err
	}
	isFull := false
	err = s.updateCursorSet(bucket, func(cursors catalog.CursorSet) catalog.CursorSet {
		// This bounds the bucket's record against concurrent creations.
		if isFull = cursors.Count() >= 2*feedapi.MaxStoredCursors; isFull {
			return cursors
		}
		return cursors.Add(name, prefix)
	})
	if isFull {
		return errTooManyCursors
	}
	return err
}

func (s *Service) writeCursorRecord(key, attributes, owner string, state []byte, client object.Client) error {
	_, err := s.Store.Put(object.PutRequest{
		Key: key, Client: client, Body: bytes.NewReader(state), Size: int64(len(state)), Tags: owner, DateHeaders: formatStoredTime,
		Finish: func(uint64) (string, error) { return attributes, nil },
	})
	return err
}

// updateCursorSet returns once every proxy with a lease has the result.
func (s *Service) updateCursorSet(bucket *catalog.Bucket, update func(catalog.CursorSet) catalog.CursorSet) error {
	err := s.Catalog.UpdateBucket(context.Background(), bucket, func(current *catalog.Bucket) { current.Cursors = update(current.Cursors) })
	if err == nil {
		err = s.Catalog.WaitForReplicas(context.Background())
	}
	if err != nil {
		refusal := s3err.ServiceUnavailable.Errorf("the catalog has not stored the creation or deletion of the cursor; retry with backoff")
		return errors.Join(refusal, fmt.Errorf("update the cursors of bucket %q: %w", bucket.Name, err))
	}
	return nil
}

var errTooManyCursors = s3err.InvalidRequest.Errorf("the feed has reached the limit of %d stored cursors; delete one first", feedapi.MaxStoredCursors)

// checkCursorCount fails if the record with key would be one too many.
func (s *Service) checkCursorCount(bucket *catalog.Bucket, key string) error {
	if _, err := s.Store.Get(object.GetRequest{Key: key, MetadataOnly: true}); !errors.Is(err, object.ErrNotFound) {
		return err
	}
	cursors, err := s.ListCursors(bucket)
	if len(cursors) >= feedapi.MaxStoredCursors {
		return errTooManyCursors
	}
	return err
}

// DeleteCursor also succeeds for a cursor that does not exist. It takes effect with its first write, so that a running consumer never
// finds the name without the record, or the record without the name, and stores either again.
func (s *Service) DeleteCursor(bucket *catalog.Bucket, name, prefix string, client object.Client) error {
	key := formatCursorKey(bucket.Feed.ID, name, prefix)
	if bucket.Cursors.Contains(name, prefix) {
		if err := s.writeCursorRecord(key, deletedAttributes, "", nil, client); err != nil {
			return err
		}
		if err := s.updateCursorSet(bucket, func(cursors catalog.CursorSet) catalog.CursorSet { return cursors.Remove(name, prefix) }); err != nil {
			return err
		}
	}
	return s.Store.Delete(key, client)
}

// ListCursors returns the stored cursors of the bucket's feed, as an empty slice if it has none.
func (s *Service) ListCursors(bucket *catalog.Bucket) ([]feedapi.StoredCursor, error) {
	feedID, unlisted := bucket.Feed.ID, bucket.Cursors.ListPrefixes()
	keyPrefix, cursors := object.FormatFeedCursorKey(feedID, ""), []feedapi.StoredCursor{}
	for entry, err := range object.ListAll(s.Store.List, object.ListRequest{Prefix: keyPrefix, Limit: feedapi.MaxStoredCursors}) {
		if err != nil {
			return cursors, err
		}
		name, prefix, _ := strings.Cut(entry.Key[len(keyPrefix):], "/")
		unlisted[name] = slices.DeleteFunc(unlisted[name], func(other string) bool { return other == prefix })
		if entry.Info.Attributes != deletedAttributes {
			cursors = append(cursors, buildStoredCursor(feedID, name, prefix, &entry.Info))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(unlisted)) {
		for _, prefix := range unlisted[name] {
			cursors = append(cursors, buildStoredCursor(feedID, name, prefix, new(object.Info)))
		}
	}
	return cursors, nil
}
