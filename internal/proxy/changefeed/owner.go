package changefeed

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"ecstore/internal/base/interruptible"
	"ecstore/internal/control/catalog"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/feed"
)

const (
	// minRoundInterval applies while a backlog is worked off.
	minRoundInterval = 20 * time.Millisecond
	// maxConcurrentLogs bounds the feeds to which one owner writes at once.
	maxConcurrentLogs = 8
)

// owner finds and stores the events of one shard, for as long as the checkpoint has this proxy's token.
type owner struct {
	*shard
	reader *feed.Reader
	feeds  *feedSet
	// logs has one element for each of feeds.buckets. Its slice is replaced and never modified, because the trimmer reads it.
	logs atomic.Pointer[[]*shardLog]
	// watermarkNanos is that of the latest committed round.
	watermarkNanos uint64
	// storedTime is when the latest successful write of the checkpoint began.
	storedTime time.Time
	// isCheckpointUrgent says that a request may be waiting for the start of a feed, or that a gap has expired the cursors.
	isCheckpointUrgent bool
}

// shardLog is the segments of one feed in one shard. The numbers have the meaning that they have in logBounds.
type shardLog struct {
	feedID               string
	retention            atomic.Int64
	deleted, first, next atomic.Uint64
	// storedFirst is the first of the stored checkpoint. Only segments below it are deleted, so that a consumer can tell
	// an expired cursor from a segment that has yet to be written.
	storedFirst atomic.Uint64
	// isEndKnown says that no segment had the number next before the present round began.
	isEndKnown bool
}

func newShardLog(bounds logBounds) *shardLog {
	log := &shardLog{feedID: bounds.feedID}
	log.deleted.Store(bounds.deleted)
	log.first.Store(bounds.first)
	log.next.Store(bounds.next)
	return log
}

// runOwner returns when ctx ends, or when another proxy owns the shard.
func (s *shard) runOwner(ctx context.Context, stored *checkpoint) {
	o := s.newOwner(stored)
	claim := new(object.Condition)
	if stored.exists {
		claim.Matches = func(current object.Info) bool { return current.Version == stored.version }
	}
	if _, err := o.storeCheckpoint(s.service.token, claim); err != nil {
		if !isConflict(err) {
			s.logFailure(err)
		}
		return
	}
	s.isOwned.Store(true)
	defer s.isOwned.Store(false)
	taskCtx, stopTasks := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer stopTasks()
	tasks.Go(func() { o.runTrimmer(taskCtx) })
	if s.index == 0 {
		tasks.Go(func() { s.service.measureConsumers(taskCtx) })
	}
	if !o.runRounds(ctx) {
		return
	}
	// Without this write, the successor would wait for takeoverTimeout.
	if _, err := o.storeCheckpoint("", o.buildOwnerCondition()); err != nil && !isConflict(err) {
		s.logFailure(err)
	}
	if feeds := s.service.feeds.Load(); len(feeds.buckets) == 0 && feeds.catalogSequence > o.feeds.catalogSequence {
		o.reader.ReleaseTombstones()
	}
}

func isConflict(err error) bool {
	return errors.Is(err, object.ErrPreconditionFailed) || errors.Is(err, object.ErrKeyAbsent)
}

func (s *shard) newOwner(stored *checkpoint) *owner {
	feeds, partitions, watermarkNanos := s.service.feeds.Load(), stored.partitions, stored.watermarkNanos
	isStored := func(bucket *catalog.Bucket) bool {
		_, exists := stored.findLog(bucket.Feed.ID)
		return exists
	}
	// The checkpoint of feeds that have all ended may be of any age, and no present feed needs the changes since.
	if !slices.ContainsFunc(feeds.buckets, isStored) {
		partitions, watermarkNanos = nil, 0
		for partition := s.index; partition < s.service.PartitionCount; partition += ShardCount {
			partitions = append(partitions, feed.Checkpoint{Partition: protocol.PartitionID(partition)})
		}
	}
	var logs []*shardLog
	for _, bounds := range stored.logs {
		logs = append(logs, newShardLog(bounds))
	}
	o := &owner{shard: s, reader: feed.NewReader(&s.service.host, s.service.Timing, partitions), watermarkNanos: watermarkNanos}
	o.logs.Store(&logs)
	o.adoptFeeds(feeds)
	return o
}

func (o *owner) adoptFeeds(feeds *feedSet) {
	previous, logs := *o.logs.Load(), make([]*shardLog, len(feeds.buckets))
	for index, bucket := range feeds.buckets {
		if previousIndex := slices.IndexFunc(previous, func(log *shardLog) bool { return log.feedID == bucket.Feed.ID }); previousIndex >= 0 {
			logs[index] = previous[previousIndex]
		} else {
			// A checkpoint can also lack a feed because it was lost with its disks. The numbers therefore begin at the present
			// millisecond, above those of any earlier log, so that the cursors of that log expire.
			start := o.service.host.GetWallNanos() / uint64(time.Millisecond)
			logs[index], o.isCheckpointUrgent = newShardLog(logBounds{bucket.Feed.ID, start, start, start}), true
		}
		logs[index].retention.Store(int64(bucket.Feed.GetRetention()))
	}
	o.feeds = feeds
	o.logs.Store(&logs)
	o.reader.SetPrefixes(feeds.prefixes)
}

// runRounds returns true when ctx ends, and false when the shard has another owner.
func (o *owner) runRounds(ctx context.Context) (isOwner bool) {
	for hasBacklog := false; ; {
		started := time.Now()
		// After a pause or an outage, a round would only repeat the events of a successor.
		if started.Sub(o.storedTime) >= takeoverTimeout && !o.renewCheckpoint() {
			return false
		}
		if feeds := o.service.feeds.Load(); feeds != o.feeds && feeds.catalogSequence >= o.feeds.catalogSequence && len(feeds.buckets) > 0 {
			o.adoptFeeds(feeds)
		}
		round, err := o.runRound(hasBacklog)
		if err != nil {
			o.logFailure(err)
		}
		// A conflict can mean that another proxy has appended a segment, and the checkpoint decides which of the two continues.
		isDue := o.isCheckpointUrgent || isConflict(err) || time.Since(o.storedTime) >= checkpointInterval
		if isDue && !o.renewCheckpoint() {
			return false
		}
		interval := roundInterval
		hasBacklog = err == nil && round.HasMore
		if hasBacklog {
			interval = minRoundInterval
		}
		if !interruptible.Sleep(ctx, interval-time.Since(started)) {
			return true
		}
	}
}

// renewCheckpoint returns false if the shard has another owner.
func (o *owner) renewCheckpoint() (mayBeOwner bool) {
	stored, err := o.storeCheckpoint(o.service.token, o.buildOwnerCondition())
	if err == nil {
		o.isCheckpointUrgent = false
		o.reader.HoldTombstones(stored.partitions)
	} else if !isConflict(err) {
		o.logFailure(err)
	}
	return !isConflict(err)
}

// runRound commits a round only if all its segments are stored. Each of them is created with the number that was free
// before the round began, so no event follows a newer one of its key.
func (o *owner) runRound(hasBacklog bool) (*feed.Round, error) {
	if hasBacklog {
		o.service.catchUpPermits <- struct{}{}
		defer func() { <-o.service.catchUpPermits }()
	}
	logs := *o.logs.Load()
	// A log whose end is unreadable fails its append below, which leaves the other feeds their events.
	endErrors := runForEachLog(logs, func(_ int, log *shardLog) error { return o.findEnd(log) })
	round := o.reader.RunRound()
	events := make([][]feed.Event, len(logs))
	for _, event := range round.Events {
		index := o.feeds.findBucket(event.Key)
		events[index] = append(events[index], event)
	}
	appendErrors := runForEachLog(logs, func(index int, log *shardLog) error {
		if endErrors[index] != nil {
			return endErrors[index]
		}
		return o.appendEvents(log, o.feeds.prefixes[index], events[index], round)
	})
	for index, err := range appendErrors {
		if err == nil {
			o.reader.RecordStored(events[index])
			o.service.metrics.events.Add(float64(len(events[index])))
		}
	}
	if err := errors.Join(appendErrors...); err != nil {
		return nil, err
	}
	o.reader.Commit(round)
	hasJustStarted := o.watermarkNanos == 0 && round.WatermarkNanos != 0
	o.watermarkNanos, o.isCheckpointUrgent = round.WatermarkNanos, o.isCheckpointUrgent || hasJustStarted || round.HasGap
	if round.HasGap {
		o.service.metrics.gaps.Inc()
		o.service.Logger.Error("servers have reclaimed tombstones that the change feed had not read; all cursors have expired", "shard", o.index)
	}
	return round, nil
}

func runForEachLog(logs []*shardLog, run func(index int, log *shardLog) error) []error {
	errs := make([]error, len(logs))
	var group errgroup.Group
	group.SetLimit(maxConcurrentLogs)
	for index, log := range logs {
		group.Go(func() error {
			errs[index] = run(index, log)
			return nil
		})
	}
	_ = group.Wait() // The errors are in errs.
	return errs
}

func (o *owner) findEnd(log *shardLog) error {
	if log.isEndKnown {
		return nil
	}
	next, _, err := o.service.findLogEnd(segmentID{log.feedID, o.index, log.next.Load()})
	log.next.Store(next)
	log.isEndKnown = err == nil
	return err
}

// appendEvents stores the gap of round, and then events. Only the last segment has the watermark.
func (o *owner) appendEvents(log *shardLog, prefix string, events []feed.Event, round *feed.Round) error {
	if round.HasGap {
		data, _ := encodeSegment(prefix, nil, true)
		if err := o.appendSegment(log, data, 0); err != nil {
			return err
		}
		log.raiseFirst(log.next.Load())
	}
	for len(events) > 0 {
		var data []byte
		data, events = encodeSegment(prefix, events, false)
		watermarkNanos := round.WatermarkNanos
		if len(events) > 0 {
			watermarkNanos = 0
		}
		if err := o.appendSegment(log, data, watermarkNanos); err != nil {
			return err
		}
	}
	return nil
}

func (o *owner) appendSegment(log *shardLog, data []byte, watermarkNanos uint64) error {
	err := o.service.createSegment(segmentID{log.feedID, o.index, log.next.Load()}, data, watermarkNanos)
	log.isEndKnown = err == nil
	if err == nil {
		log.next.Add(1)
	}
	return err
}

// raiseFirst is called by the owner and by its trimmer.
func (l *shardLog) raiseFirst(first uint64) {
	for previous := l.first.Load(); previous < first && !l.first.CompareAndSwap(previous, first); {
		previous = l.first.Load()
	}
}

// buildOwnerCondition also holds after a write whose outcome was unknown, which a condition on the version would not.
func (o *owner) buildOwnerCondition() *object.Condition {
	return &object.Condition{Matches: func(current object.Info) bool { return current.Attributes == o.service.token }}
}

func (o *owner) storeCheckpoint(token string, condition *object.Condition) (*checkpoint, error) {
	started, logs := time.Now(), *o.logs.Load()
	next := &checkpoint{exists: true, owner: token, catalogSequence: o.feeds.catalogSequence, watermarkNanos: o.watermarkNanos, partitions: o.reader.GetCheckpoints()}
	for _, log := range logs {
		next.logs = append(next.logs, logBounds{log.feedID, log.deleted.Load(), log.first.Load(), log.next.Load()})
	}
	data := next.encode(o.service.host.GetAssignment)
	// A write that meets an unfinished one, such as a losing claim, would be dated up to 15 s early, and limitWatermark would apply that date.
	condition.GetDate = func(string) time.Time { return time.Unix(0, int64(next.watermarkNanos)) }
	info, err := o.service.Store.Put(object.PutRequest{
		Key: object.FormatFeedCheckpointKey(o.index), Body: bytes.NewReader(data), Size: int64(len(data)), Condition: condition,
		Finish: func(uint64) (string, error) { return token, nil }, DateHeaders: formatStoredTime,
	})
	if err != nil {
		return nil, fmt.Errorf("store the checkpoint of shard %d: %w", o.index, err)
	}
	next.version, next.storedTime, o.storedTime = info.Version, parseStoredTime(&info), started
	o.latest.Store(&cachedCheckpoint{next, started})
	for index, log := range logs {
		log.storedFirst.Store(next.logs[index].first)
	}
	return next, nil
}
