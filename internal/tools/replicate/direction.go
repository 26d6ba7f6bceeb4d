package replicate

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"ecstore/internal/s3api/feedapi"
	"ecstore/internal/s3api/s3err"
	"ecstore/internal/tools/bucketcopy"
	"ecstore/internal/tools/feedclient"
)

// The stored cursors of the two sites say which of them is the primary. A source has one with the name of its destination.
// A failover gives the destination a promotion cursor, which the failback turns into the cursor of the opposite direction.

// errRefused marks the reasons for which replication must not continue.
var errRefused = errors.New("replication is refused")

// Promote makes s, a former destination, the primary. It can be repeated. Unless skipsSettings is set, it enables the lifecycle rules.
func (s *Site) Promote(ctx context.Context, skipsSettings bool) error {
	if err := s.readIdentity(ctx); err != nil {
		return err
	}
	if err := s.ensureFeed(ctx); err != nil {
		return err
	}
	// A later cursor would hide the changes since the first promotion from the failback.
	var promotion *checkpoint
	var promoted *Site
	err := s.retryRequest(ctx, "read a cursor", func() (err error) {
		promotion, promoted, err = s.findPromotion(ctx)
		return err
	})
	if err == nil && promoted != s {
		_, err = s.writeCheckpoint(ctx, promotionCursorName, cmp.Or(promotion, &checkpoint{position: position{value: feedapi.CursorNow}}))
	}
	if err != nil || skipsSettings || s.feed.Prefix != "" {
		return err
	}
	return s.retryRequest(ctx, "enable the lifecycle rules", func() error { return lifecycleSetting.copyValue(ctx, s, s, resumeExpiry) })
}

// findPromotion makes one attempt to read the promotion cursor of s, or else that of its whole bucket, which a key with a scope
// cannot read. It also returns the site that has the cursor. Both are nil without one.
func (s *Site) findPromotion(ctx context.Context) (*checkpoint, *Site, error) {
	promotion, err := s.loadCheckpoint(ctx, promotionCursorName)
	switch {
	case err != nil:
		return nil, nil, err
	case promotion != nil:
		return promotion, s, nil
	case s.wholeBucket == nil:
		return nil, nil, nil
	}
	promotion, promoted, err := s.wholeBucket.findPromotion(ctx)
	if feedclient.HasCode(err, s3err.AccessDenied) {
		err = nil
	}
	return promotion, promoted, err
}

// checkDirection makes one attempt to confirm that the destination is still the same bucket, and no primary.
func (r *Replicator) checkDirection(ctx context.Context, permitsReverseCursor bool) error {
	destination := r.Destination
	identity, err := destination.bucket.ReadIdentity(ctx)
	if err != nil {
		return err
	}
	if identity != destination.identity {
		return fmt.Errorf("%w: the bucket of %s has been replaced; start the command again for a new first copy", errRefused, destination.location)
	}
	_, promoted, err := destination.findPromotion(ctx)
	if err != nil {
		return err
	}
	if promoted != nil {
		return fmt.Errorf("%w: %s has been promoted, and can have newer objects; replicate in the opposite direction, or undo that with `ecstore feed delete-cursor %[2]s %s` and --compare",
			errRefused, promoted.location, promotionCursorName)
	}
	reverse, err := destination.loadCheckpoint(ctx, r.Source.formatCursorName())
	if err == nil && reverse != nil && !permitsReverseCursor {
		return fmt.Errorf("%w: %s is replicated to %s, which has not been promoted; check the direction, promote it and pass --compare, or end that replication with `ecstore feed delete-cursor %[2]s %[4]s`",
			errRefused, destination.location, r.Source.location, r.Source.formatCursorName())
	}
	return err
}

// openCheckpoint returns the stored progress, after it has begun a first copy or a failback if there is none.
func (r *Replicator) openCheckpoint(ctx context.Context) (*checkpoint, error) {
	start, err := r.Source.readCheckpoint(ctx, r.cursorName)
	if err != nil {
		return nil, err
	}
	var promotion *checkpoint
	if start == nil {
		promotion, err = r.Source.readCheckpoint(ctx, promotionCursorName)
		if err != nil {
			return nil, err
		}
	}
	if err := r.Destination.retryRequest(ctx, "check the role", func() error {
		return r.checkDirection(ctx, promotion != nil || start != nil && start.IsFailingBack)
	}); err != nil {
		return nil, err
	}
	if start == nil {
		start, err = r.beginReplication(ctx, promotion)
		if err != nil {
			return nil, err
		}
	}
	// StopsWhenCurrent precedes a failover, which cannot wait for maxWriteDelay. A delayed write may already have arrived.
	if (r.Compares || r.StopsWhenCurrent && start.GapTime != nil) && start.ComparedKey == nil {
		start.ComparedKey, start.ExtraKeyCount = new(""), 0
	}
	if start.IsFailingBack {
		// In this order, the earlier replicator is refused at every moment.
		if err := r.Destination.deleteCursor(ctx, r.Source.formatCursorName()); err != nil {
			return nil, err
		}
		if err := r.Source.deleteCursor(ctx, promotionCursorName); err != nil {
			return nil, err
		}
		start.IsFailingBack = false
	}
	return r.Source.writeCheckpoint(ctx, r.cursorName, start)
}

// beginReplication stores the first checkpoint. promotion is that of the source, or nil.
func (r *Replicator) beginReplication(ctx context.Context, promotion *checkpoint) (*checkpoint, error) {
	reverse, err := r.Destination.readCheckpoint(ctx, r.Source.formatCursorName())
	if err != nil {
		return nil, err
	}
	if promotion != nil && reverse != nil {
		return r.beginFailback(ctx, promotion, reverse)
	}
	isEmpty, err := r.Destination.bucket.IsEmpty(ctx)
	if err != nil {
		return nil, fmt.Errorf("list %s: %w", r.Destination.location, err)
	}
	if !isEmpty && !r.Overwrites {
		return nil, fmt.Errorf("%w: %s has objects, which the first copy would replace; check the direction, and pass --overwrite", errRefused, r.Destination.location)
	}
	if err := r.Source.ensureFeed(ctx); err != nil {
		return nil, err
	}
	r.Logger.Info("starting the first copy", "cursor", r.cursorName)
	start := newGapCheckpoint()
	start.WasEmpty = isEmpty
	return r.Source.writeCheckpoint(ctx, r.cursorName, start)
}

// beginFailback gives each key that the destination has changed since reverse the state of the source. The source's feed has
// all other differences.
func (r *Replicator) beginFailback(ctx context.Context, promotion, reverse *checkpoint) (*checkpoint, error) {
	// Storing the cursor again yields the destination's time, which its watermarks have. This machine's clock can be behind that.
	reverse, err := r.Destination.writeCheckpoint(ctx, r.Source.formatCursorName(), reverse)
	if err != nil {
		return nil, err
	}
	job := r.newJob()
	job.IsDryRun, job.ReportChange = !r.Overwrites, func(_, key string) { r.ReportDiscardedKey(key) }
	start := &checkpoint{position: promotion.position, state: state{IsFailingBack: true}}
	start.FailingKeys, err = r.compareUnreplicatedKeys(ctx, job, reverse)
	hasExpired := feedclient.HasCode(err, s3err.CursorExpired)
	if err != nil && !hasExpired {
		return nil, err
	}
	summary := job.GetSummary()
	differenceCount := summary.Copied + summary.Retagged + summary.Deleted + int64(len(start.FailingKeys))
	needsComparison := hasExpired || reverse.ComparedKey != nil || reverse.GapTime != nil || reverse.ExtraKeyCount > 0
	for _, failing := range start.FailingKeys {
		r.ReportDiscardedKey(failing.Key)
	}
	switch {
	case needsComparison && !r.Overwrites:
		return nil, fmt.Errorf("%w: the feed of %s does not show all unreplicated changes, because it has lost events or a comparison was unfinished, not yet repeated or found extra keys; review them with `ecstore copy --dry-run --delete`, and pass --overwrite to compare all keys",
			errRefused, r.Destination.location)
	case differenceCount > 0 && !r.Overwrites:
		return nil, fmt.Errorf("%w: %s has changed the %d printed keys after their last replication; save what you need of them, and pass --overwrite to discard those changes",
			errRefused, r.Destination.location, differenceCount)
	case needsComparison:
		start.ComparedKey = new("")
	}
	r.Logger.Info("starting the failback", "cursor", r.cursorName, "discarded_keys", differenceCount)
	return r.Source.writeCheckpoint(ctx, r.cursorName, start)
}

// compareUnreplicatedKeys returns the keys that it could not compare.
func (r *Replicator) compareUnreplicatedKeys(ctx context.Context, job *bucketcopy.Job, reverse *checkpoint) ([]failingKey, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	workers, ctx := errgroup.WithContext(ctx)
	q := newQueue(ctx, maxQueuedKeys, position{})
	r.startWorkers(ctx, workers, job, q, nil)
	// A key with several events would otherwise be reported several times. The events span about the lag at the failover.
	isAdded := map[string]bool{}
	addKeys := func(count int, getKey func(int) string) {
		var works []work
		for index := range count {
			if key := getKey(index); !isAdded[key] {
				isAdded[key], works = true, append(works, work{key: key, mayDelete: true})
			}
		}
		q.addBatch(works, position{})
	}
	addKeys(len(reverse.FailingKeys), func(index int) string { return reverse.FailingKeys[index].Key })
	var readError error
	for next := reverse.position; readError == nil && next.watermark.Before(reverse.storedTime); {
		var page *feedapi.Page
		page, readError = r.Destination.readPage(ctx, next.value)
		if readError == nil {
			addKeys(len(page.Events), func(index int) string { return page.Events[index].Key[len(r.Destination.feed.Prefix):] })
			next = position{page.Cursor, page.Watermark}
		}
	}
	q.waitForBatches()
	failingKeys, interruption := q.getProgress().failingKeys, context.Cause(ctx)
	cancel()
	_ = workers.Wait() // The first error of a worker is the interruption.
	if interruption != nil {
		return nil, interruption
	}
	return failingKeys, readError
}
