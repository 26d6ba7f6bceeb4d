package replicate

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/cenkalti/backoff/v5"

	"ecstore/internal/base/interruptible"
	"ecstore/internal/s3api/feedapi"
	"ecstore/internal/s3api/s3err"
	"ecstore/internal/tools/bucketcopy"
	"ecstore/internal/tools/feedclient"
)

const (
	// promotionCursorName marks a former destination that has become the primary, and the position of its feed at that time.
	promotionCursorName = "promotion"
	// responseTimeout gives up a proxy that has stopped. It exceeds the interval of the heartbeats of a long request.
	responseTimeout = 20 * time.Second
)

// Site is the source or the destination.
type Site struct {
	location string
	bucket   *bucketcopy.Bucket
	feed     *feedclient.Client
	logger   *slog.Logger
	// identity is that of the bucket, from readIdentity.
	identity string
}

// OpenSite takes the text of a location.Location, and sends no request.
func OpenSite(location, region string, credentials aws.Credentials, logger *slog.Logger) (*Site, error) {
	bucket, err := bucketcopy.OpenBucket(location, region, credentials)
	if err != nil {
		return nil, err
	}
	bucket.SetResponseTimeout(responseTimeout)
	feed, err := feedclient.Open(location, region, credentials)
	if err != nil {
		return nil, err
	}
	return &Site{location: location, bucket: bucket, feed: feed, logger: logger}, nil
}

// selectPrefix returns a site for the cursors of another prefix of the bucket. It has no objects.
func (s *Site) selectPrefix(prefix string) *Site {
	location := strings.TrimSuffix(s.location, "/"+s.feed.Prefix)
	if prefix != "" {
		location += "/" + prefix
	}
	return &Site{location: location, feed: s.feed.SelectPrefix(prefix), logger: s.logger}
}

// retryRequest calls send until it succeeds, or fails for a reason that a retry cannot remove.
func (s *Site) retryRequest(ctx context.Context, action string, send func() error) error {
	report := func(err error) { s.logger.Warn("a request has failed and will be retried", "error", err) }
	return feedclient.Retry(ctx, report, func() error {
		err := send()
		if err == nil {
			return nil
		}
		if !errors.Is(err, errRefused) {
			err = fmt.Errorf("%s of %s: %w", action, s.location, err)
		}
		if !isTransient(err) {
			return backoff.Permanent(err)
		}
		return err
	})
}

// isTransient takes an error of either client.
func isTransient(err error) bool {
	return feedclient.IsTransient(err) && bucketcopy.IsTransient(err) && !errors.Is(err, errRefused)
}

func (s *Site) readIdentity(ctx context.Context) error {
	err := s.retryRequest(ctx, "find the bucket", func() (err error) {
		s.identity, err = s.bucket.ReadIdentity(ctx)
		return err
	})
	if err == nil && s.identity == "" {
		return fmt.Errorf("%s is not an ecstore cluster at version 4 or later; use `ecstore copy` for it", s.location)
	}
	return err
}

// formatCursorName returns the name under which another site stores its progress in replicating to s. A destination that is
// deleted and created again gets another name, and so a new first copy.
func (s *Site) formatCursorName() string {
	digest := sha256.Sum256([]byte(s.identity + s.feed.Prefix))
	return fmt.Sprintf("replica-%x", digest[:6])
}

// state is stored with the cursor, so that the two always describe the same moment.
type state struct {
	// ComparedKey is nil unless the keys after it have yet to be compared.
	ComparedKey *string `json:"compared_key,omitempty"`
	// WasEmpty says that the destination had no object at the start of that comparison.
	WasEmpty bool `json:"was_empty,omitempty"`
	// ExtraKeyCount counts the keys that the latest comparison has found only in the destination, and has kept.
	ExtraKeyCount int64        `json:"extra_key_count,omitempty"`
	FailingKeys   []failingKey `json:"failing_keys,omitempty"`
	// GapTime is set only by the release of cluster version 4, whose writes have no token. It asks for one more comparison.
	GapTime *time.Time `json:"gap_time,omitempty"`
	// IsDemoted, in the promotion cursor of a prefix, says that a failback has exempted the prefix from the promotion of its bucket.
	IsDemoted bool `json:"is_demoted,omitempty"`
	// IsFailingBack says that the cursors of the earlier direction have yet to be deleted.
	IsFailingBack bool `json:"is_failing_back,omitempty"`
}

// checkpoint is a stored cursor with its decoded state.
type checkpoint struct {
	position
	state
	// storedTime is not before the servers' time of its write.
	storedTime time.Time
}

// newGapCheckpoint skips all earlier events, and so compares all keys. The new cursor precedes the listings, which therefore show
// every change that has no event after it.
func newGapCheckpoint() *checkpoint {
	return &checkpoint{position: position{value: feedapi.CursorNow}, state: state{ComparedKey: new("")}}
}

// loadCheckpoint makes one attempt, and returns nil if the site has no such cursor.
func (s *Site) loadCheckpoint(ctx context.Context, name string) (*checkpoint, error) {
	stored, err := s.feed.LoadStoredCursor(ctx, name)
	if feedclient.HasCode(err, s3err.NoSuchCursor) || feedclient.HasCode(err, s3err.NoSuchChangeFeed) {
		return nil, nil
	}
	// A write that overlaps another, such as that of a second replicator, is dated a second earlier.
	loaded := &checkpoint{position: position{value: stored.Cursor, watermark: stored.Watermark}, storedTime: stored.StoredTime.Add(time.Second)}
	if err == nil && stored.State != nil {
		err = json.Unmarshal(stored.State, &loaded.state)
	}
	if loaded.GapTime != nil {
		loaded.ComparedKey, loaded.GapTime = cmp.Or(loaded.ComparedKey, new("")), nil
	}
	return loaded, err
}

// readCheckpoint is loadCheckpoint with retries.
func (s *Site) readCheckpoint(ctx context.Context, name string) (loaded *checkpoint, _ error) {
	err := s.retryRequest(ctx, "read a cursor", func() (err error) {
		loaded, err = s.loadCheckpoint(ctx, name)
		return err
	})
	return loaded, err
}

func (s *Site) storeCheckpoint(ctx context.Context, name string, next *checkpoint) error {
	encoded, err := json.Marshal(next.state)
	if err != nil {
		return err
	}
	return s.feed.StoreCursorWithState(ctx, name, next.value, encoded)
}

// writeCheckpoint is storeCheckpoint with retries. It returns the stored checkpoint, in which feedapi.CursorNow is resolved.
func (s *Site) writeCheckpoint(ctx context.Context, name string, next *checkpoint) (*checkpoint, error) {
	if err := s.retryRequest(ctx, "store a cursor", func() error { return s.storeCheckpoint(ctx, name, next) }); err != nil {
		return nil, err
	}
	stored, err := s.readCheckpoint(ctx, name)
	if err == nil && stored == nil {
		err = fmt.Errorf("the cursor %s of %s was deleted directly after it was stored", name, s.location)
	}
	return stored, err
}

func (s *Site) deleteCursor(ctx context.Context, name string) error {
	return s.retryRequest(ctx, "delete a cursor", func() error { return s.feed.DeleteCursor(ctx, name) })
}

// ensureFeed returns once every later change gets an event.
func (s *Site) ensureFeed(ctx context.Context) error {
	return s.retryRequest(ctx, "enable the change feed", func() error {
		// A key with a scope cannot enable a feed, but can use one that exists.
		err := s.feed.Enable(ctx, 0)
		if feedclient.HasCode(err, s3err.AccessDenied) {
			_, readError := s.feed.ReadPage(ctx, feedapi.CursorNow, "", 0)
			if !feedclient.HasCode(readError, s3err.NoSuchChangeFeed) {
				return readError
			}
		}
		return err
	})
}

// feedTarget follows an event of every change from before some moment.
type feedTarget struct {
	segments feedapi.Position
	// storedTime stands for segments below cluster version 5.
	storedTime time.Time
}

func (t *feedTarget) isReachedBy(p position) bool {
	if len(t.segments) == 0 {
		return p.watermark.After(t.storedTime)
	}
	return p.segments.Covers(t.segments)
}

// readTarget takes a checkpoint that has just been stored in s, and returns the target for that moment.
func (s *Site) readTarget(ctx context.Context, stored *checkpoint) (*feedTarget, error) {
	target := &feedTarget{storedTime: stored.storedTime}
	return target, s.retryRequest(ctx, "find the end of the change feed", func() (err error) {
		target.segments, err = s.feed.ReadCurrentPosition(ctx)
		return err
	})
}

// joinRun gives the writes to s a token, by which a later comparison can fence them.
func (s *Site) joinRun(ctx context.Context) error {
	return s.retryRequest(ctx, "join the copy run", func() error { return s.bucket.JoinRun(ctx) })
}

// fenceWrites returns once s refuses every write whose state was read from the source before the call.
func (s *Site) fenceWrites(ctx context.Context) error {
	var delay time.Duration
	if err := s.retryRequest(ctx, "register a copy run", func() (err error) {
		delay, err = s.bucket.RegisterRun(ctx)
		return err
	}); err != nil {
		return err
	}
	interruptible.Sleep(ctx, delay)
	return ctx.Err()
}

func (s *Site) readPage(ctx context.Context, cursor string) (page *feedapi.Page, _ error) {
	// The watermark of an idle feed arrives only at the end of this wait.
	const pageWait = time.Second
	err := s.retryRequest(ctx, "read the change feed", func() (err error) {
		page, err = s.feed.ReadPage(ctx, cursor, "", pageWait)
		return err
	})
	return page, err
}
