package bench

import (
	"context"
	"errors"
	"fmt"
	"sort"
	"sync/atomic"
	"time"

	"ecstore/internal/s3api/feedapi"
	"ecstore/internal/tools/bench/history"
	"ecstore/internal/tools/bench/report"
	"ecstore/internal/tools/feedclient"
)

// feedDrainTimeout bounds the time after the load in which the feed's watermark must pass its end.
const feedDrainTimeout = time.Minute

var errFeedDrained = errors.New("the watermark has passed the end of the load")

// feedFollower is a consumer of the bucket's change feed. It compares the servers' times with its own, so the clocks must agree.
type feedFollower struct {
	log *history.Log
	// origin is the wall time at which the clock of log read 0.
	origin time.Time
	// events is indexed by key. Both it and watermarks are in the order of arrival.
	events     map[string][]feedSample
	watermarks []feedSample
	// loadEnd is 0 until the load has ended.
	loadEnd atomic.Int64
	ended   chan error
}

// feedSample is the time in an event or a watermark, and the time of its arrival, both on the clock of the log.
type feedSample struct{ time, arrival time.Duration }

// startFeed enables the feed, which stays enabled after the run. It returns nil without Config.FollowsFeed.
func (r *runner) startFeed(ctx context.Context) (*feedFollower, error) {
	if !r.config.FollowsFeed {
		return nil, nil
	}
	if r.config.SearchCapacity || r.config.Group.IsEnabled() || r.config.Duration == 0 {
		return nil, errors.New("it needs a positive duration, and cannot be combined with a capacity search or a group of generators")
	}
	client, err := feedclient.Open(r.locateBucket())
	if err == nil {
		err = client.Enable(ctx, 0)
	}
	if err != nil {
		return nil, err
	}
	start, err := client.ReadPage(ctx, feedapi.CursorNow, "", 0)
	if err != nil {
		return nil, err
	}
	f := &feedFollower{log: r.log, origin: time.Now().Add(-r.log.Now()), events: map[string][]feedSample{}, ended: make(chan error, 1)}
	go func() { f.ended <- client.Follow(ctx, feedclient.Consumer{Start: start.Cursor, Handle: f.recordPage}) }()
	return f, nil
}

func (f *feedFollower) recordPage(_ context.Context, page *feedapi.Page) error {
	arrival := f.log.Now()
	for _, event := range page.Events {
		// The time of an event is rounded down to a millisecond.
		f.events[event.Key] = append(f.events[event.Key], feedSample{event.Time.Sub(f.origin) + time.Millisecond, arrival})
	}
	if page.Watermark.IsZero() {
		return nil
	}
	watermark := page.Watermark.Sub(f.origin)
	f.watermarks = append(f.watermarks, feedSample{watermark, arrival})
	if loadEnd := time.Duration(f.loadEnd.Load()); loadEnd != 0 && watermark > loadEnd {
		return errFeedDrained
	}
	return nil
}

// finishFeed waits until the feed has all changes of the measured load. It returns nil if f is nil.
func (r *runner) finishFeed(ctx context.Context, f *feedFollower) (*report.Feed, error) {
	if f == nil || ctx.Err() != nil {
		return nil, nil
	}
	f.loadEnd.Store(int64(r.log.Now()))
	select {
	case err := <-f.ended:
		if !errors.Is(err, errFeedDrained) {
			return nil, err
		}
	case <-time.After(feedDrainTimeout):
		return nil, fmt.Errorf("the watermark has not reached the end of the load in %s", feedDrainTimeout)
	}
	var eventCount int64
	for _, events := range f.events {
		for _, event := range events {
			if r.loadPhase.Start <= event.time && event.time < r.loadPhase.End {
				eventCount++
			}
		}
	}
	return report.SummarizeFeed(func(yield func(time.Duration) bool) {
		var name []byte
		for operation := range r.log.IterateFrom(r.loadStartIndex) {
			if operation.Kind.IsRead() || operation.Outcome != history.OK {
				continue
			}
			name = r.config.Workload.AppendKeyName(name[:0], operation.Key)
			if !yield(f.findArrival(f.events[string(name)], operation) - operation.End) {
				return
			}
		}
	}, eventCount), nil
}

// findArrival returns when the consumer had the change. That is at the first event of its key with a later time. A change that
// a concurrent one has superseded can lack such an event, and then counts as arriving with the watermark.
func (f *feedFollower) findArrival(events []feedSample, change *history.Operation) time.Duration {
	arrival := f.watermarks[sort.Search(len(f.watermarks), func(index int) bool { return f.watermarks[index].time >= change.End })].arrival
	if index := sort.Search(len(events), func(index int) bool { return events[index].time >= change.Start }); index < len(events) {
		return min(arrival, events[index].arrival)
	}
	return arrival
}
