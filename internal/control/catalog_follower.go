package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"time"

	"ecstore/internal/base/format"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/object"
)

const (
	// probeInterval leaves the rest of maxCatalogAge for the duration of a probe.
	probeInterval = maxCatalogAge / 4
	// pollingLeaseRemainder starts the polls before the lease ends, so that a proxy that is cut off has read
	// a change by the time that WaitForReplicas gives it up.
	pollingLeaseRemainder = 1500 * time.Millisecond
)

// FollowCatalogLog must precede any change of a bucket. Until Close, the client then reads log once per
// logPollInterval while its lease is not being renewed, and otherwise completes the flushes of processes that have failed.
// FollowCatalogLog returns once the catalog is current, or after logTimeout.
func (c *Client) FollowCatalogLog(ctx context.Context, log *mirror.Log) {
	c.log = log
	startCtx, reportStart := context.WithTimeout(ctx, logTimeout)
	firstCheck, reportCheck := context.WithTimeout(ctx, logPollInterval)
	c.goroutines.Go(c.reportCatalogRevisions)
	c.goroutines.Go(c.runProbes)
	c.goroutines.Go(c.runLeaseChecks)
	c.goroutines.Go(func() { c.runLogChecks(reportCheck) })
	c.goroutines.Go(func() {
		if c.state.Load().catalogRevision != 0 {
			<-firstCheck.Done()
		}
		if c.state.Load().catalogRevision == 0 || c.CheckCatalog() != nil {
			c.fetchNewerMap()
			<-c.startProbe()
			c.pollLog()
		} else {
			c.waitForFirstLease()
		}
		reportStart()
		schedule := flushSchedule{sequence: c.state.Load().catalogRevision}
		for sleep(c.lifetime, logPollInterval) {
			current := c.state.Load()
			if isDue := schedule.isDue(current.getLogProgress()); !c.hasLeaseFor(pollingLeaseRemainder) {
				c.pollLog()
			} else if isDue {
				schedule.recordFlush(c.completeChanges(current))
			}
		}
	})
	<-startCtx.Done()
}

// runLogChecks compares the catalog in etcd with the log after each value in logChecks, until Close. It calls
// reportAttempt after each attempt.
func (c *Client) runLogChecks(reportAttempt func()) {
	for {
		select {
		case <-c.lifetime.Done():
			return
		case <-c.logChecks:
		}
		missingSequence, err := c.checkLogEnd(c.lifetime, c.log)
		if missingSequence > 0 {
			c.leaseEnd.Store(nil)
			c.recordKnownSequence(missingSequence)
		}
		reportAttempt()
		if err != nil && sleep(c.lifetime, logPollInterval) {
			notify(c.logChecks)
		}
	}
}

func (c *Client) recordKnownSequence(sequence int64) {
	c.updateState(func(s *state) bool {
		isNews := sequence > max(s.knownSequence, s.catalog.LogSequence)
		s.knownSequence = sequence
		return isNews
	})
}

func (c *Client) waitForFirstLease() {
	ctx, cancel := context.WithTimeout(c.lifetime, leaseRenewalInterval)
	defer cancel()
	for !c.HasLease() && sleep(ctx, minReplicaPollInterval) {
	}
}

func (c *Client) flushLog(ctx context.Context) error {
	return c.writeLogExclusively(ctx, func() error { return c.flushChanges(ctx, c.log) })
}

// completeChanges does what the author of the last change in current has left undone.
func (c *Client) completeChanges(current *state) error {
	if current.reservation != nil {
		return c.takeOverReservation(c.lifetime, c.log, *current.reservation)
	}
	return c.flushLog(c.lifetime)
}

// writeLogExclusively admits one call of write at a time, because concurrent ones would compete for the same entries.
// It waits for as long as the earlier ones make progress.
func (c *Client) writeLogExclusively(ctx context.Context, write func() error) error {
	waitCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	go cancelWithoutProgress(waitCtx, cancel, logTimeout, func() int64 {
		return c.log.GetStoredCount() + c.flushCount.Load() + c.state.Load().catalog.LogSequence
	})
	if err := c.flushSemaphore.Acquire(waitCtx, 1); err != nil {
		return cmp.Or(ctx.Err(), fmt.Errorf("the catalog's log has stored no entry for %s", logTimeout))
	}
	defer c.flushSemaphore.Release(1)
	err := write()
	if err == nil || errors.Is(err, object.ErrAbandoned) {
		c.flushCount.Add(1)
	}
	return err
}

// cancelWithoutProgress calls cancel when ctx ends, or once getProgress has not changed for timeout.
func cancelWithoutProgress(ctx context.Context, cancel func(), timeout time.Duration, getProgress func() int64) {
	defer cancel()
	for progress, lastChange := getProgress(), time.Now(); time.Since(lastChange) < timeout && sleep(ctx, timeout/10); {
		if current := getProgress(); current != progress {
			progress, lastChange = current, time.Now()
		}
	}
}

func (c *Client) pollLog() {
	// A probe does not refute knownSequence.
	if current := c.state.Load(); current.knownSequence > current.catalog.LogSequence {
		if err := c.applyLog(); err != nil {
			slog.Debug("cannot update the catalog from the storage servers", "error", err)
		}
	}
	var err error
	switch current := c.state.Load(); {
	case current.isReplayPending:
		err = c.replayWithReplica(c.lifetime, c.log, current.catalog, putUnloggedRevocations(current)...)
	case current.isAhead:
		err = c.reconcileCatalog(current.catalog.LogSequence)
	default:
		return
	}
	if err != nil && err != errUploadPeriod && err != errReplayHeld && err != errReplayPending && !errors.Is(err, format.ErrUpgradePending) {
		slog.Warn("cannot complete the restore of the catalog", "error", err)
	}
}

// reconcileCatalog handles a control plane that was behind the client's copy, which has sequence.
func (c *Client) reconcileCatalog(sequence int64) error {
	defer c.RequestRefresh()
	if isDiverged, err := c.offerCatalog(c.lifetime, c.log, sequence); !isDiverged {
		return err
	}
	restored, err := c.readCatalog(c.lifetime)
	if err == nil && !restored.isReplayPending {
		slog.Error("discarding changes of the catalog that a restore has missed and replaced", "log_sequence", sequence, "restored_sequence", restored.catalog.LogSequence)
		c.updateState(func(s *state) bool {
			s.catalog, s.catalogRevision, s.knownSequence, s.isAhead = restored.catalog, 0, 0, false
			s.unloggedRevocations = restored.unloggedRevocations
			return true
		})
	}
	return err
}

// applyLog changes only the client's copy of the catalog, and yields to a concurrent change with errStateChanged.
func (c *Client) applyLog() error { return c.applyLogUntil(math.MaxInt64) }

// applyLogUntil is applyLog that reads no further once the copy has lastSequence.
func (c *Client) applyLogUntil(lastSequence int64) error {
	current := c.state.Load()
	next := current.clone()
	err := c.log.UpdateContentsUntil(&next.catalog, lastSequence)
	if err != nil && len(current.catalog.AccessKeys)+len(current.catalog.Buckets) == 0 {
		return err // A part of the log would give a new proxy a catalog of any age.
	}
	if next.catalog.LogSequence == 0 {
		fencedBuckets, recordError := c.log.ApplyVersion1Records(&next.catalog)
		// The name may belong to a new bucket by now, which the old policy must not open.
		for _, bucket := range fencedBuckets {
			delete(next.catalog.Buckets, bucket.Name)
		}
		err = cmp.Or(err, recordError)
	}
	isUnchanged := next.catalog.LogSequence == current.catalog.LogSequence &&
		maps.Equal(next.catalog.Buckets, current.catalog.Buckets) && maps.Equal(next.catalog.AccessKeys, current.catalog.AccessKeys)
	// A log that ends before knownSequence refutes it.
	isRefuted := err == nil && next.catalog.LogSequence < lastSequence && !current.isReplayPending && current.knownSequence > next.catalog.LogSequence
	if isRefuted {
		next.knownSequence = 0
	}
	next.catalogRevision = 0
	if !isUnchanged || isRefuted {
		if err := c.replaceState(current, next); err != nil {
			return err
		}
		c.RequestRefresh()
	}
	return err
}
