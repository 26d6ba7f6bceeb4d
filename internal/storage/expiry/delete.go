package expiry

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
	"ecstore/internal/removal"
	"ecstore/internal/storage/background"
)

// deleteBatch makes a second attempt on the candidates with the reservation of an update, after the deadline of its writer.
func (s *Service) deleteBatch(ctx context.Context, scan *bucketScan, batch []candidate) error {
	err := s.deleteCandidates(ctx, scan, batch)
	batch = slices.DeleteFunc(batch, func(c candidate) bool { return c.reserved == nil })
	if err != nil || len(batch) == 0 {
		return err
	}
	select {
	case <-time.After(protocol.DefaultTiming.GetDeadlineWait()):
		return s.deleteCandidates(ctx, scan, batch)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// deleteCandidates reads the rules after the states of batch. A rule therefore never deletes an object that was written or tagged
// after the removal of the rule.
func (s *Service) deleteCandidates(ctx context.Context, scan *bucketScan, batch []candidate) error {
	if _, err := scan.ruleReader.ReadRules(ctx); err != nil {
		return err
	}
	var deletions sync.WaitGroup
	defer deletions.Wait()
	for index := range batch {
		grant, err := s.Scheduler.Acquire(ctx, background.Task{Class: background.ClassExpiry})
		if err != nil {
			return err
		}
		// Without rules every further deletion would fail, so the turn ends.
		if _, err := scan.ruleReader.GetRules(ctx); err != nil {
			grant.Release()
			return err
		}
		deletions.Go(func() {
			defer grant.Release()
			s.deleteCandidate(ctx, scan, &batch[index])
		})
	}
	return nil
}

// isDue is removal.Request.IsDue.
func (c *candidate) isDue(rules *removal.Rules, now time.Time) (bool, error) {
	if c.isStampedMarker {
		return removal.IsStampOutdated(c.state.GetAgeOrigin(), now), nil
	}
	return c.storeKey == rules.Bucket.FormatKey(c.object.Key) && rules.IsExpired(&c.object, now), nil
}

// deleteCandidate leaves a failure to the next pass.
func (s *Service) deleteCandidate(ctx context.Context, scan *bucketScan, c *candidate) {
	permit := removal.NewPermit(ctx, removal.Request{StoreKey: c.storeKey, Rules: scan.ruleReader, ReadClock: s.Cluster.ReadClock, IsDue: c.isDue})
	isDeleted, err := permit.IsDue()
	if isDeleted {
		isDeleted, err = s.Cluster.DeleteUnchanged(c.storeKey, c.state, c.reserved, permit)
	}
	outcome, err := permit.Finish(isDeleted, err)
	switch refusal, isReserved := errors.AsType[*change.ReservedError](err); {
	case isReserved && c.reserved == nil:
		c.reserved = refusal.Updates
	case c.isStampedMarker:
		// No client can see the marker, so neither the audit log nor the metrics count it.
	case outcome == removal.OutcomeRemoved:
		s.AuditLogger.Info("object expired", "bucket", scan.name, "key", c.object.Key, "bytes", c.object.Size)
		s.metrics.expiredCount.Add(1)
		s.metrics.expiredBytes.Add(c.object.Size)
	case outcome == removal.OutcomeUnconfirmed:
		s.recordFailure("deleting an expired object", err)
		s.AuditLogger.Info("object expiry unconfirmed", "bucket", scan.name, "key", c.object.Key, "bytes", c.object.Size, "error", err)
	case err != nil && !errors.Is(err, errNoRules):
		s.recordFailure("deleting an expired object", err)
	default:
		s.metrics.changedCount.Add(1)
	}
}
