// Package notify delivers the events of a change feed to an HTTP server: as S3's notifications to a webhook, or as
// purge requests to a cache. Proxies never contact a target, so a slow or hostile one affects only this process.
package notify

import (
	"context"
	"fmt"
	"hash/maphash"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"ecstore/internal/base/interruptible"
	"ecstore/internal/s3api/feedapi"
	"ecstore/internal/s3api/s3err"
	"ecstore/internal/tools/feedclient"
)

// Job delivers the events that the notification rules of one bucket send to one target. All fields are required.
type Job struct {
	Feed *feedclient.Client
	// Target names the rules, and the stored cursor.
	Target string
	Sender Sender
	// Start is that of a feedclient.Consumer.
	Start string
	// Concurrency is the number of requests in progress at once. The events of one key are always sent in their order.
	Concurrency int
	// SkipsGaps continues at the oldest event after the cursor has expired, instead of failing.
	SkipsGaps bool
	Logger    *slog.Logger
}

// Run returns nil when ctx ends. It retries a failed delivery for as long as it runs, because skipping one would lose its events.
func (j *Job) Run(ctx context.Context) error {
	warnings := rate.Sometimes{Interval: 5 * time.Second}
	reportFailure := func(err error) {
		warnings.Do(func() { j.Logger.Warn("a request failed and will be retried", "error", err) })
	}
	seed := maphash.MakeSeed()
	consumer := feedclient.Consumer{
		CursorName: j.Target, Start: j.Start, Target: j.Target, ReportFailure: reportFailure,
		Handle: func(ctx context.Context, page *feedapi.Page) error {
			return j.deliverEvents(ctx, page.Events, seed, reportFailure)
		},
	}
	// A target without rules must not leave a stored cursor.
	err := feedclient.RetryTransient(ctx, reportFailure, "read the feed", func() error {
		_, err := j.Feed.ReadPage(ctx, feedapi.CursorNow, j.Target, 0)
		return err
	})
	for err == nil {
		err = j.Feed.Follow(ctx, consumer)
		if j.SkipsGaps && feedclient.HasCode(err, s3err.CursorExpired) {
			j.Logger.Error("events are lost; continuing at the oldest one", "error", err)
			err = j.restartAtOldest(ctx, reportFailure)
		}
	}
	switch {
	case ctx.Err() != nil:
		return nil
	case feedclient.HasCode(err, s3err.CursorExpired):
		return fmt.Errorf("%w\nOnce the target has made up for the lost events, continue with `ecstore feed delete-cursor LOCATION %s`, or always with --skip-gaps", err, j.Target)
	}
	return err
}

// restartAtOldest first waits until the feed has moved its oldest event past a new gap.
func (j *Job) restartAtOldest(ctx context.Context, reportFailure func(error)) error {
	interruptible.Sleep(ctx, time.Second)
	return feedclient.RetryTransient(ctx, reportFailure, "store the cursor", func() error { return j.Feed.StoreCursor(ctx, j.Target, feedapi.CursorOldest) })
}

// deliverEvents divides events by their keys, and sends each share in order.
func (j *Job) deliverEvents(ctx context.Context, events []feedapi.Event, seed maphash.Seed, reportFailure func(error)) error {
	shares := make([][]feedapi.Event, j.Concurrency)
	for _, event := range events {
		index := maphash.String(seed, event.Key) % uint64(j.Concurrency)
		shares[index] = append(shares[index], event)
	}
	var senders errgroup.Group
	for _, share := range shares {
		senders.Go(func() error {
			for batch := range slices.Chunk(share, j.Sender.GetBatchSize()) {
				if err := feedclient.Retry(ctx, reportFailure, func() error { return j.Sender.SendEvents(ctx, batch) }); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return senders.Wait()
}
