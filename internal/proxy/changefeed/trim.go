package changefeed

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"ecstore/internal/base/interruptible"
	"ecstore/internal/control/catalog"
	"ecstore/internal/object"
)

const (
	trimInterval = 10 * time.Second
	// trimDelay is how long a segment outlasts the retention, so that a consumer which begins at the oldest event can pass it.
	trimDelay = time.Minute
	// maxTrimmedSegments bounds the segments of one log that one pass expires.
	maxTrimmedSegments = 1000

	collectionInterval = time.Hour
	// collectionDelay lets the owners learn that a feed has ended, so that they add no segment after its collection.
	collectionDelay      = 2 * takeoverTimeout
	collectionPageSize   = 1000
	maxConcurrentDeletes = 16
)

// runTrimmer deletes the segments that are older than their feed's retention, until ctx ends.
func (o *owner) runTrimmer(ctx context.Context) {
	for sweepTime := time.Now().Add(rand.N(collectionInterval - trimInterval)); interruptible.Sleep(ctx, trimInterval); {
		// Both this time and that of a segment are the servers', so no single wrong clock shortens the retention.
		now, err := o.service.Store.ReadClock(object.FormatFeedCheckpointKey(o.index))
		if err != nil {
			o.logFailure(fmt.Errorf("read the servers' clocks: %w", err))
			continue
		}
		isSweepDue := !time.Now().Before(sweepTime)
		if isSweepDue {
			sweepTime = sweepTime.Add(collectionInterval)
		}
		for _, log := range *o.logs.Load() {
			err := errors.Join(o.deleteExpired(ctx, log), o.expireSegments(ctx, log, now))
			if err == nil && isSweepDue {
				err = o.deleteOrphanedSegments(ctx, log)
			}
			if err != nil {
				o.logFailure(err)
			}
		}
	}
}

// deleteOrphanedSegments deletes the segments below the start of log: those of an earlier log whose checkpoint is gone, and those
// that a former owner has created after their trim. Only a stored start counts, because another owner can have stored a lower one.
func (o *owner) deleteOrphanedSegments(ctx context.Context, log *shardLog) error {
	prefix, start := object.FormatFeedShardPrefix(log.feedID, o.index), min(log.deleted.Load(), log.storedFirst.Load())
	// Most logs have no such segment, which a page of one entry shows.
	for request := (object.ListRequest{Prefix: prefix, Limit: 1}); ctx.Err() == nil; request.Limit = collectionPageSize {
		page, err := o.service.Store.List(request)
		if err != nil {
			return fmt.Errorf("list the segments of shard %d: %w", o.index, err)
		}
		for _, entry := range page.Entries {
			if number, err := object.ParseFeedSegmentNumber(entry.Key); err != nil || number >= start || ctx.Err() != nil {
				return err
			}
			if err := o.service.Store.Delete(entry.Key, nil); err != nil {
				return fmt.Errorf("delete the orphaned segment %q: %w", entry.Key, err)
			}
			request.StartAfter = entry.Key
		}
		if !page.Truncated || len(page.Entries) == 0 {
			break
		}
	}
	return nil
}

func (o *owner) deleteExpired(ctx context.Context, log *shardLog) error {
	for log.deleted.Load() < log.storedFirst.Load() && ctx.Err() == nil {
		id := segmentID{log.feedID, o.index, log.deleted.Load()}
		if err := o.service.Store.Delete(id.formatKey(), nil); err != nil {
			return fmt.Errorf("delete segment %d of shard %d: %w", id.number, id.shard, err)
		}
		log.deleted.Add(1)
	}
	return nil
}

func (o *owner) expireSegments(ctx context.Context, log *shardLog, now time.Time) error {
	for count := 0; count < maxTrimmedSegments && log.first.Load() < log.next.Load() && ctx.Err() == nil; count++ {
		id := segmentID{log.feedID, o.index, log.first.Load()}
		head, exists, err := o.service.readSegmentHead(id)
		if err != nil || exists && now.Sub(head.stored) < time.Duration(log.retention.Load())+trimDelay {
			return err
		}
		log.raiseFirst(id.number + 1)
	}
	return nil
}

// RequestCollection makes this proxy delete the records of ended feeds soon. It does not block.
func (s *Service) RequestCollection() {
	select {
	case s.collectionDue <- struct{}{}:
	default:
	}
}

// runCollector has a random interval, so that proxies that start together do not list together.
func (s *Service) runCollector(ctx context.Context) {
	for {
		select {
		case <-s.collectionDue:
		case <-time.After(collectionInterval/2 + rand.N(collectionInterval)):
		case <-ctx.Done():
		}
		if !interruptible.Sleep(ctx, collectionDelay) {
			return
		}
		if !s.Store.GetClusterVersion().IsOperational() {
			continue
		}
		if err := s.collectEndedFeeds(ctx); err != nil && ctx.Err() == nil {
			s.Logger.Warn("the collection of ended change feeds is incomplete", "error", err)
		}
	}
}

// collectEndedFeeds deletes the records of the feeds that the catalog lacks. A feed is in the catalog before it has a record,
// and its ID is never used again, so a record that was listed before a current catalog was read is garbage.
func (s *Service) collectEndedFeeds(ctx context.Context) error {
	request := object.ListRequest{Prefix: object.FeedNamespace, Delimiter: "/", Limit: collectionPageSize}
	for entry, err := range object.ListAll(s.Store.List, request) {
		if err != nil {
			return err
		}
		if err := s.collectPrefix(ctx, entry.Key); err != nil {
			return err
		}
	}
	return nil
}

// collectPrefix deletes the records of one feed if it has ended, or the checkpoints if all have.
func (s *Service) collectPrefix(ctx context.Context, prefix string) error {
	isUser := func(bucket *catalog.Bucket) bool {
		return bucket.HasFeed() && (prefix == object.FeedCheckpointPrefix || prefix == object.FormatFeedPrefix(bucket.Feed.ID))
	}
	if slices.ContainsFunc(s.feeds.Load().buckets, isUser) {
		return nil
	}
	for request := (object.ListRequest{Prefix: prefix, Limit: collectionPageSize}); ctx.Err() == nil; {
		page, err := s.Store.List(request)
		if err != nil || len(page.Entries) == 0 {
			return err
		}
		buckets, err := s.Catalog.ListBuckets(ctx)
		if err != nil || slices.ContainsFunc(buckets, isUser) {
			return err
		}
		var deletions errgroup.Group
		deletions.SetLimit(maxConcurrentDeletes)
		for _, entry := range page.Entries {
			request.StartAfter = entry.Key
			deletions.Go(func() error { return s.deleteListed(&entry) })
		}
		if err := deletions.Wait(); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// deleteListed spares a checkpoint that a new feed has written since the listing.
func (s *Service) deleteListed(entry *object.ListEntry) error {
	if !strings.HasPrefix(entry.Key, object.FeedCheckpointPrefix) {
		return s.Store.Delete(entry.Key, nil)
	}
	err := s.Store.DeleteIf(entry.Key, object.Condition{Matches: func(current object.Info) bool { return current.Version == entry.Info.Version }}, nil)
	if isConflict(err) {
		return nil
	}
	return err
}
