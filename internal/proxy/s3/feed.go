package s3

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"ecstore/internal/base/format"
	"ecstore/internal/control/catalog"
	"ecstore/internal/s3api/feedapi"
	"ecstore/internal/s3api/notification"
	"ecstore/internal/s3api/s3err"
)

const (
	// feedStartTimeout allows for the takeover of a shard whose owner has just crashed, and is below the SDKs' read timeouts.
	feedStartTimeout = 25 * time.Second
	maxJSONSize      = 4 << 10
	// cursorMemory holds the largest stored cursor, or the status of a feed, and its encoding.
	cursorMemory    = 2 * feedapi.MaxStoredCursorSize
	jsonContentType = "Content-Type: application/json\r\n"
)

// requireFeedSupport fails below version 4, where an older proxy would refuse the bucket's record.
func (s *Server) requireFeedSupport() error {
	if s.config.Feeds == nil {
		return s3err.NotImplemented.Errorf("this server has no change feed")
	}
	if err := s.config.Store.GetClusterVersion().Require(format.Version4, "a change feed"); err != nil {
		return s3err.NotImplemented.Errorf("%v", err)
	}
	return nil
}

func (s *Server) requireFeed(bucket *catalog.Bucket) error {
	if err := s.requireFeedSupport(); err != nil || bucket.HasFeed() {
		return err
	}
	return s3err.NoSuchChangeFeed.Errorf("bucket %q has no change feed; run `ecstore feed enable`, or add a notification rule", bucket.Name)
}

// collectFeed follows a change that may have ended the feed of bucket.
func (s *Server) collectFeed(bucket *catalog.Bucket) {
	if bucket.HasFeed() && s.config.Feeds != nil {
		s.config.Feeds.RequestCollection()
	}
}

// updateFeed returns once every proxy has the result of update, and every later change gets an event if that has a feed. It also
// waits if update changes nothing, because it may repeat a request that has not waited.
func (s *Server) updateFeed(r *request, update func(*catalog.Feed)) (updated catalog.Feed, _ error) {
	err := s.updateConfiguration(r, func(bucket *catalog.Bucket) {
		update(&bucket.Feed)
		updated = bucket.Feed
	})
	if err == nil {
		err = s.config.Catalog.WaitForAllProxies(context.Background())
	}
	if err != nil {
		return updated, convertCatalogError(err)
	}
	if updated.ID == "" {
		s.collectFeed(r.bucket)
		return updated, nil
	}
	return updated, s.config.Feeds.WaitForStart(updated.ID, feedStartTimeout)
}

// enableFeed leaves a feed that exists as it is.
func (s *Server) enableFeed(feed *catalog.Feed) {
	if feed.ID == "" {
		*feed = catalog.Feed{ID: s.config.Feeds.GenerateFeedID(), RetentionSeconds: int64(feedapi.DefaultRetention.Seconds()), IsImplicit: true}
	}
}

func (s *Server) putFeed(r *request) error {
	var configuration feedapi.Configuration
	if err := cmp.Or(s.requireFeedSupport(), r.readJSON(&configuration, maxJSONSize)); err != nil {
		return err
	}
	seconds, lowest, highest := configuration.RetentionSeconds, int64(feedapi.MinRetention.Seconds()), int64(feedapi.MaxRetention.Seconds())
	if seconds != 0 && (seconds < lowest || seconds > highest) {
		return s3err.InvalidArgument.Errorf("retention_seconds is %d, and must be from %d to %d", seconds, lowest, highest)
	}
	if _, err := s.updateFeed(r, func(feed *catalog.Feed) {
		s.enableFeed(feed)
		feed.RetentionSeconds, feed.IsImplicit = cmp.Or(seconds, feed.RetentionSeconds), false
	}); err != nil {
		return err
	}
	return r.sendStatus(http.StatusOK)
}

func (s *Server) getFeed(r *request) error {
	if err := s.requireFeed(r.bucket); err != nil {
		return err
	}
	if err := r.reserveMemory(cursorMemory); err != nil {
		return err
	}
	feed := &r.bucket.Feed
	cursors, err := s.config.Feeds.ListCursors(r.bucket)
	if err != nil {
		return err
	}
	status := feedapi.Status{Configuration: feedapi.Configuration{RetentionSeconds: feed.RetentionSeconds}, Cursors: cursors}
	if end, err := s.config.Feeds.OpenCursor(feed.ID, feedapi.CursorNow); err == nil {
		status.Watermark = end.GetWatermark()
	}
	return r.sendJSON(status)
}

func (s *Server) deleteFeed(r *request) error {
	if err := s.requireFeedSupport(); err != nil {
		return err
	}
	updated, err := s.updateFeed(r, func(feed *catalog.Feed) {
		if feed.Notifications == "" {
			*feed = catalog.Feed{}
		}
	})
	if updated.Notifications != "" {
		return s3err.InvalidRequest.Errorf("the notification rules of bucket %q need its change feed; remove them first", r.bucketName)
	} else if err != nil {
		return err
	}
	return r.sendStatus(http.StatusNoContent)
}

func (s *Server) putBucketNotification(r *request) error {
	if err := s.requireFeedSupport(); err != nil {
		return err
	}
	body, err := r.readBody(notification.MaxSize)
	if err != nil {
		return err
	}
	configuration, err := notification.Parse(string(body))
	if err != nil {
		return err
	}
	document, err := configuration.Encode()
	if err != nil {
		return err
	}
	if _, err := s.updateFeed(r, func(feed *catalog.Feed) {
		if document != "" {
			s.enableFeed(feed)
		} else if feed.IsImplicit {
			*feed = catalog.Feed{}
		}
		feed.Notifications = document
	}); err != nil {
		return err
	}
	return r.sendStatus(http.StatusOK)
}

func (s *Server) getBucketNotification(r *request) error {
	return r.sendDocument("NotificationConfiguration", s.getRules(r.bucket).notifications)
}

// parseCursorTarget returns the name and the prefix of the stored cursor that r addresses. The prefix is the subject of its authorization.
func (s *Server) parseCursorTarget(r *request) (name, prefix string, _ error) {
	name, prefix = r.query.Get(feedapi.CursorSubresource), r.query.Get("prefix")
	if !feedapi.IsValidName(name) {
		return "", "", s3err.InvalidArgument.Errorf("the cursor name %.80q does not consist of %s", name, feedapi.NameRule)
	}
	return name, prefix, cmp.Or(s.requireFeed(r.bucket), validateKey(prefix))
}

func (s *Server) getCursor(r *request) error {
	name, prefix, err := s.parseCursorTarget(r)
	if err != nil {
		return err
	}
	if err := r.reserveMemory(cursorMemory); err != nil {
		return err
	}
	stored, err := s.config.Feeds.LoadCursor(r.bucket, name, prefix)
	if err != nil {
		return err
	}
	return r.sendJSON(stored)
}

// checkCursorOwner keeps a restricted key from changing the cursor of another valid key, whose consumer would skip events unnoticed.
func (s *Server) checkCursorOwner(r *request, name, prefix string) error {
	if r.accessKey.HasSamePermissions(new(catalog.AccessKey)) {
		return nil
	}
	ownerID, err := s.config.Feeds.ReadCursorOwner(r.bucket.Feed.ID, name, prefix)
	if err != nil || ownerID == "" || ownerID == r.accessKey.ID {
		return err
	}
	owner, err := s.config.Catalog.GetAccessKey(context.Background(), ownerID)
	if errors.Is(err, catalog.ErrNoSuchAccessKey) || err == nil && owner.IsExpired(r.now) {
		return nil
	}
	return cmp.Or(convertCatalogError(err), error(s3err.AccessDenied.Errorf("another access key has stored the cursor %q; use another name, revoke that key, or delete the cursor with an unrestricted key", name)))
}

func (s *Server) putCursor(r *request) error {
	name, prefix, err := s.parseCursorTarget(r)
	var stored feedapi.StoredCursor
	if err := cmp.Or(err, r.readJSON(&stored, feedapi.MaxStoredCursorSize)); err != nil {
		return err
	}
	cursor, err := s.config.Feeds.OpenCursor(r.bucket.Feed.ID, stored.Cursor)
	if err == nil {
		err = s.checkCursorOwner(r, name, prefix)
	}
	if err == nil {
		err = s.config.Feeds.StoreCursor(r.bucket, name, prefix, r.accessKey.ID, cursor, stored.State, r)
	}
	if err != nil {
		return err
	}
	return r.sendStatus(http.StatusOK)
}

func (s *Server) deleteCursor(r *request) error {
	name, prefix, err := s.parseCursorTarget(r)
	if err == nil {
		err = s.checkCursorOwner(r, name, prefix)
	}
	if err == nil {
		err = s.config.Feeds.DeleteCursor(r.bucket, name, prefix, r)
	}
	if err != nil {
		return err
	}
	return r.sendStatus(http.StatusNoContent)
}

// readJSON leaves document unchanged if the body is empty.
func (r *request) readJSON(document any, maxSize int64) error {
	body, err := r.readBody(maxSize)
	if err != nil || len(body) == 0 {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	err = decoder.Decode(document)
	if err == nil && !json.Valid(body) {
		err = errors.New("text follows the document")
	}
	if err != nil {
		return s3err.InvalidArgument.Errorf("the body of %s is not the expected JSON document: %.200v", r.operation.name, err)
	}
	return nil
}
