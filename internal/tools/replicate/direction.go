package replicate

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"ecstore/internal/s3api/feedapi"
	"ecstore/internal/s3api/s3err"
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
	if err := s.retryRequest(ctx, "store the promotion", func() error { return s.storePromotion(ctx) }); err != nil || skipsSettings || s.feed.Prefix != "" {
		return err
	}
	return s.retryRequest(ctx, "enable the lifecycle rules", func() error { return lifecycleSetting.copyValue(ctx, s, s, resumeExpiry) })
}

// storePromotion makes one attempt. It keeps the position of an earlier promotion, because a later one would hide the changes in
// between from the failback.
func (s *Site) storePromotion(ctx context.Context) error {
	promotion, promoted, err := s.findPromotion(ctx)
	if err == nil && promoted != s {
		err = s.storeCheckpoint(ctx, promotionCursorName, cmp.Or(promotion, &checkpoint{position: position{value: feedapi.CursorNow}}))
	}
	if err != nil || s.feed.Prefix != "" {
		return err
	}
	// The bucket's promotion applies to the demoted prefixes again.
	status, err := s.feed.GetStatus(ctx)
	if feedclient.HasCode(err, s3err.AccessDenied) {
		return nil
	}
	for _, cursor := range status.Cursors {
		if err == nil && cursor.Name == promotionCursorName && cursor.Prefix != "" {
			err = s.selectPrefix(cursor.Prefix).storePromotion(ctx)
		}
	}
	return err
}

// findPromotion makes one attempt to read the promotion cursor of s, or else that of its whole bucket, which a key with a scope
// cannot read. It also returns the site that has the cursor. Both are nil unless s is promoted.
func (s *Site) findPromotion(ctx context.Context) (*checkpoint, *Site, error) {
	promotion, err := s.loadCheckpoint(ctx, promotionCursorName)
	switch {
	case err != nil || promotion != nil && promotion.IsDemoted:
		return nil, nil, err
	case promotion != nil:
		return promotion, s, nil
	}
	return s.findBucketPromotion(ctx)
}

// findBucketPromotion is findPromotion for the whole bucket of a site with a prefix.
func (s *Site) findBucketPromotion(ctx context.Context) (*checkpoint, *Site, error) {
	if s.feed.Prefix == "" {
		return nil, nil, nil
	}
	promotion, promoted, err := s.selectPrefix("").findPromotion(ctx)
	if feedclient.HasCode(err, s3err.AccessDenied) {
		err = nil
	}
	return promotion, promoted, err
}

// endPromotion makes one attempt. The promotion of the whole bucket stays, because its other prefixes still need its position.
func (s *Site) endPromotion(ctx context.Context) error {
	promotion, _, err := s.findBucketPromotion(ctx)
	if err != nil {
		return err
	} else if promotion == nil {
		return s.feed.DeleteCursor(ctx, promotionCursorName)
	}
	return s.storeCheckpoint(ctx, promotionCursorName, &checkpoint{position: promotion.position, state: state{IsDemoted: true}})
}

// checkIdentity makes one attempt to confirm that s is still the bucket that readIdentity has found.
func (s *Site) checkIdentity(ctx context.Context) error {
	identity, err := s.bucket.ReadIdentity(ctx)
	if err == nil && identity != s.identity {
		return fmt.Errorf("%w: the bucket of %s has been replaced; start the command again for a new first copy", errRefused, s.location)
	}
	return err
}

// checkDirection makes one attempt to confirm that the destination is still the same bucket, and no primary.
func (r *Replicator) checkDirection(ctx context.Context, permitsReverseCursor bool) error {
	destination := r.Destination
	if err := destination.checkIdentity(ctx); err != nil {
		return err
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
		} else if promotion != nil && promotion.IsDemoted {
			promotion = nil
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
	if r.Compares && start.ComparedKey == nil {
		start.ComparedKey, start.ExtraKeyCount = new(""), 0
	}
	if start.IsFailingBack {
		// In this order, the earlier replicator is refused at every moment.
		if err := r.Destination.deleteCursor(ctx, r.Source.formatCursorName()); err != nil {
			return nil, err
		}
		if err := r.Source.retryRequest(ctx, "end the promotion", func() error { return r.Source.endPromotion(ctx) }); err != nil {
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
	var isEmpty bool
	if err := r.Destination.retryRequest(ctx, "list the keys", func() (err error) {
		isEmpty, err = r.Destination.bucket.IsEmpty(ctx)
		return err
	}); err != nil {
		return nil, err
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
