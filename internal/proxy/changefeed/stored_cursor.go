package changefeed

import (
	"bytes"
	"cmp"
	"errors"
	"strings"

	"ecstore/internal/object"
	"ecstore/internal/s3api/feedapi"
	"ecstore/internal/s3api/s3err"
)

// A stored cursor is an object with the cursor as its attributes, which a listing returns, and the state as its bytes. Its key has the prefix of
// the consumer, so an access key can reach only the cursors within its scope. Its tags are its owner, which is the ID of the access key that has stored it last.

func formatCursorKey(feedID, name, prefix string) string {
	return object.FormatFeedCursorKey(feedID, name+"/"+prefix)
}

// buildStoredCursor returns an expired cursor for a record without one, which `ecstore repair accept-loss` writes for a lost record.
func buildStoredCursor(feedID, name, prefix string, info *object.Info) feedapi.StoredCursor {
	expired := Cursor{feedID: feedID}
	stored := feedapi.StoredCursor{Name: name, Prefix: prefix, Cursor: cmp.Or(info.Attributes, expired.String()), StoredTime: parseStoredTime(info)}
	if cursor, err := parseCursor(stored.Cursor, feedID); err == nil {
		stored.Watermark = cursor.GetWatermark()
	}
	return stored
}

// LoadCursor returns the cursor that StoreCursor has stored with name and prefix.
func (s *Service) LoadCursor(feedID, name, prefix string) (feedapi.StoredCursor, error) {
	state, info, err := object.ReadContent(s.Store, formatCursorKey(feedID, name, prefix))
	if errors.Is(err, object.ErrNotFound) {
		err = s3err.NoSuchCursor.Errorf("the feed has no cursor with the name %q and the prefix %.64q", name, prefix)
	}
	if err != nil {
		return feedapi.StoredCursor{}, err
	}
	stored := buildStoredCursor(feedID, name, prefix, &info)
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

// StoreCursor replaces the cursor with name and prefix. Concurrent creations can exceed feedapi.MaxStoredCursors.
func (s *Service) StoreCursor(name, prefix, owner string, cursor *Cursor, state []byte, client object.Client) error {
	key := formatCursorKey(cursor.feedID, name, prefix)
	_, err := s.Store.Get(object.GetRequest{Key: key, MetadataOnly: true})
	if errors.Is(err, object.ErrNotFound) {
		err = s.checkCursorCount(cursor.feedID)
	}
	if err != nil {
		return err
	}
	_, err = s.Store.Put(object.PutRequest{
		Key: key, Client: client, Body: bytes.NewReader(state), Size: int64(len(state)), Tags: owner, DateHeaders: formatStoredTime,
		Finish: func(uint64) (string, error) { return cursor.String(), nil },
	})
	return err
}

func (s *Service) checkCursorCount(feedID string) error {
	cursors, err := s.ListCursors(feedID)
	if len(cursors) >= feedapi.MaxStoredCursors {
		return s3err.InvalidRequest.Errorf("the feed has reached the limit of %d stored cursors; delete one first", feedapi.MaxStoredCursors)
	}
	return err
}

// DeleteCursor also succeeds for a cursor that does not exist.
func (s *Service) DeleteCursor(feedID, name, prefix string, client object.Client) error {
	return s.Store.Delete(formatCursorKey(feedID, name, prefix), client)
}

// ListCursors returns the stored cursors of a feed, as an empty slice if it has none.
func (s *Service) ListCursors(feedID string) ([]feedapi.StoredCursor, error) {
	keyPrefix, cursors := object.FormatFeedCursorKey(feedID, ""), []feedapi.StoredCursor{}
	for entry, err := range object.ListAll(s.Store.List, object.ListRequest{Prefix: keyPrefix, Limit: feedapi.MaxStoredCursors}) {
		if err != nil {
			return cursors, err
		}
		name, prefix, _ := strings.Cut(entry.Key[len(keyPrefix):], "/")
		cursors = append(cursors, buildStoredCursor(feedID, name, prefix, &entry.Info))
	}
	return cursors, nil
}
