package expiry

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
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

// deleteCandidates evaluates each candidate again, by rules that it reads after the candidate's state. A rule
// therefore never deletes an object that was written or tagged after the removal of the rule.
func (s *Service) deleteCandidates(ctx context.Context, scan *bucketScan, batch []candidate) error {
	var deletions sync.WaitGroup
	defer deletions.Wait()
	scan.rules.confirmed = time.Time{}
	for index := range batch {
		grant, err := s.Scheduler.Acquire(ctx, background.Task{Class: background.ClassExpiry})
		if err != nil {
			return err
		}
		for err == nil && !scan.rules.isCurrent() {
			err = s.readRules(ctx, scan)
		}
		if err != nil {
			grant.Release()
			return err
		}
		next, rules := &batch[index], &scan.rules
		if !next.isStampedMarker && (next.storeKey != rules.keyPrefix+next.object.Key || !rules.IsExpired(&next.object, rules.now)) {
			grant.Release()
			continue
		}
		deletions.Go(func() {
			defer grant.Release()
			s.deleteCandidate(scan.name, next)
		})
	}
	return nil
}

// deleteCandidate leaves a failure to the next pass.
func (s *Service) deleteCandidate(bucketName string, c *candidate) {
	isDeleted, err := s.Cluster.DeleteUnchanged(c.storeKey, c.state, c.reserved)
	switch refusal, isReserved := errors.AsType[*change.ReservedError](err); {
	case isReserved && c.reserved == nil:
		c.reserved = refusal.Updates
	case c.isStampedMarker:
		// No client can see the marker, so neither the audit log nor the metrics count it.
	case err != nil:
		s.recordFailure("deleting an expired object", err)
		s.AuditLogger.Info("object expiry unconfirmed", "bucket", bucketName, "key", c.object.Key, "bytes", c.object.Size, "error", err)
	case isDeleted:
		s.AuditLogger.Info("object expired", "bucket", bucketName, "key", c.object.Key, "bytes", c.object.Size)
		s.metrics.expiredCount.Add(1)
		s.metrics.expiredBytes.Add(c.object.Size)
	default:
		s.metrics.changedCount.Add(1)
	}
}
