package feedclient

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/cenkalti/backoff/v5"

	"ecstore/internal/s3api/feedapi"
	"ecstore/internal/s3api/s3err"
)

const (
	// pageWait is also the longest time for which the stored watermark of an idle feed stands still.
	pageWait = 5 * time.Second
	// storeInterval bounds the writes of a cursor, and so the events that a crash repeats.
	storeInterval = time.Second
)

// Consumer describes one reader of a feed. Only Handle is required.
type Consumer struct {
	// CursorName names the stored cursor from which Follow resumes, and which it advances. If it is empty, Follow stores nothing.
	CursorName string
	// Start applies if there is no stored cursor. It defaults to feedapi.CursorOldest.
	Start string
	// Target has the meaning that it has in Client.ReadPage.
	Target string
	// Handle gets the pages in order, also those without events. The cursor passes a page only after Handle has returned nil.
	Handle func(context.Context, *feedapi.Page) error
	// ReportFailure gets each failure that Follow retries.
	ReportFailure func(error)
}

// Follow runs consumer until ctx ends, Handle fails, or a request fails for a reason that a retry cannot remove. One of those
// is s3err.CursorExpired, after which the caller must synchronize by other means, and delete or replace the stored cursor.
func (c *Client) Follow(ctx context.Context, consumer Consumer) error {
	f := follower{Client: c, Consumer: consumer}
	if err := f.openCursor(ctx); err != nil {
		return err
	}
	err := f.followPages(ctx)
	if f.cursor != f.storedCursor {
		// A failure only makes the next run repeat the latest pages.
		_ = f.storeCursor(context.WithoutCancel(ctx))
	}
	return err
}

type follower struct {
	*Client
	Consumer
	// cursor follows the last page that was handled.
	cursor, storedCursor string
}

// openCursor stores a new cursor at once, so that a crash cannot move a start of feedapi.CursorNow.
func (f *follower) openCursor(ctx context.Context) error {
	f.cursor = cmp.Or(f.Start, feedapi.CursorOldest)
	if f.CursorName == "" {
		return nil
	}
	return RetryTransient(ctx, f.reportFailure, "open the stored cursor", func() error {
		stored, err := f.LoadCursor(ctx, f.CursorName)
		if HasCode(err, s3err.NoSuchCursor) {
			err = f.storeCursor(ctx)
			if err == nil {
				stored, err = f.LoadCursor(ctx, f.CursorName)
			}
		}
		if err == nil {
			f.cursor, f.storedCursor = stored, stored
		}
		return err
	})
}

func (f *follower) followPages(ctx context.Context) error {
	// The first request does not wait, because a retry of it would move a start of feedapi.CursorNow.
	for wait, storeTime := time.Duration(0), time.Now(); ; wait = pageWait {
		var page *feedapi.Page
		if err := RetryTransient(ctx, f.reportFailure, "read the feed", func() (err error) {
			page, err = f.ReadPage(ctx, f.cursor, f.Target, wait)
			return err
		}); err != nil {
			return err
		}
		if err := f.Handle(ctx, page); err != nil {
			return err
		}
		f.cursor = page.Cursor
		if time.Now().Before(storeTime) {
			continue
		}
		// Delivery continues while the cursor cannot be stored, and the next page tries again.
		err := f.storeCursor(ctx)
		storeTime = time.Now().Add(storeInterval)
		if err != nil && !IsTransient(err) {
			return fmt.Errorf("store the cursor: %w", err)
		} else if err != nil && ctx.Err() == nil {
			f.reportFailure(fmt.Errorf("store the cursor: %w", err))
		}
	}
}

func (f *follower) storeCursor(ctx context.Context) error {
	if f.CursorName == "" {
		return nil
	}
	err := f.StoreCursor(ctx, f.CursorName, f.cursor)
	if err == nil {
		f.storedCursor = f.cursor
	}
	return err
}

func (f *follower) reportFailure(err error) {
	if f.ReportFailure != nil {
		f.ReportFailure(err)
	}
}

// RetryTransient is Retry for a request of a Client. It adds action to each error.
func RetryTransient(ctx context.Context, report func(error), action string, send func() error) error {
	return Retry(ctx, report, func() error {
		err := send()
		if err == nil {
			return nil
		} else if !IsTransient(err) {
			return backoff.Permanent(fmt.Errorf("%s: %w", action, err))
		}
		return fmt.Errorf("%s: %w", action, err)
	})
}

// Retry calls attempt, with growing delays of up to 5 s, until it returns nil or a backoff.PermanentError, or until ctx ends.
// report gets each other failure.
func Retry(ctx context.Context, report func(error), attempt func() error) error {
	delays := &backoff.ExponentialBackOff{InitialInterval: 50 * time.Millisecond, RandomizationFactor: 0.3, Multiplier: 2, MaxInterval: 4 * time.Second}
	_, err := backoff.Retry(ctx, func() (struct{}, error) { return struct{}{}, attempt() },
		backoff.WithBackOff(delays), backoff.WithMaxElapsedTime(0), backoff.WithNotify(func(err error, _ time.Duration) { report(err) }))
	return err
}
