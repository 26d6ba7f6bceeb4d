package client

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
	"ecstore/internal/base/interruptible"
	"ecstore/internal/control"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/control/catalogdb"
	"ecstore/internal/object"
)

const (
	// probeInterval leaves the rest of MaxCatalogAge for the duration of a probe.
	probeInterval = catalogdb.MaxCatalogAge / 4
	// pollingLeaseRemainder starts the polls before the lease ends, so that a proxy that is cut off has read
	// a change by the time that WaitForReplicas gives it up.
	pollingLeaseRemainder = 1500 * time.Millisecond
)

// FollowCatalogLog must precede any change of a bucket. Until Close, the client then reads log once per
// LogPollInterval while its lease is not being renewed, and otherwise completes the flushes of processes that have failed.
// FollowCatalogLog returns once the catalog is current, or after LogTimeout.
func (c *Client) FollowCatalogLog(ctx context.Context, log *mirror.Log) {
	c.Log = log
	startCtx, reportStart := context.WithTimeout(ctx, catalogdb.LogTimeout)
	firstCheck, reportCheck := context.WithTimeout(ctx, catalogdb.LogPollInterval)
	c.goroutines.Go(c.reportCatalogRevisions)
	c.goroutines.Go(c.runProbes)
	c.goroutines.Go(c.runLeaseChecks)
	c.goroutines.Go(func() { c.runLogChecks(reportCheck) })
	c.goroutines.Go(func() {
		if c.State.Load().CatalogRevision != 0 {
			<-firstCheck.Done()
		}
		if c.State.Load().CatalogRevision == 0 || c.CheckCatalog() != nil {
			c.fetchNewerMap()
			<-c.startProbe()
			c.pollLog()
		} else {
			c.waitForFirstLease()
		}
		reportStart()
		schedule := flushSchedule{sequence: c.State.Load().CatalogRevision}
		for interruptible.Sleep(c.Lifetime, catalogdb.LogPollInterval) {
			current := c.State.Load()
			if isDue := schedule.isDue(current.GetLogProgress()); !c.hasLeaseFor(pollingLeaseRemainder) {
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
		case <-c.Lifetime.Done():
			return
		case <-c.logChecks:
		}
		missingSequence, err := c.CheckLogEnd(c.Lifetime, c.Log)
		if missingSequence > 0 {
			c.LeaseEnd.Store(nil)
			c.recordKnownSequence(missingSequence)
		}
		reportAttempt()
		if err != nil && interruptible.Sleep(c.Lifetime, catalogdb.LogPollInterval) {
			control.Notify(c.logChecks)
		}
	}
}

func (c *Client) recordKnownSequence(sequence int64) {
	c.updateState(func(s *control.State) bool {
		isNews := sequence > max(s.KnownSequence, s.Catalog.LogSequence)
		s.KnownSequence = sequence
		return isNews
	})
}

func (c *Client) waitForFirstLease() {
	ctx, cancel := context.WithTimeout(c.Lifetime, leaseRenewalInterval)
	defer cancel()
	for !c.HasLease() && interruptible.Sleep(ctx, control.MinReplicaPollInterval) {
	}
}

func (c *Client) flushLog(ctx context.Context) error {
	return c.writeLogExclusively(ctx, func() error { return c.FlushChanges(ctx, c.Log) })
}

// completeChanges does what the author of the last change in current has left undone.
func (c *Client) completeChanges(current *control.State) error {
	if current.Reservation != nil {
		return c.TakeOverReservation(c.Lifetime, c.Log, *current.Reservation)
	}
	return c.flushLog(c.Lifetime)
}

// writeLogExclusively admits one call of write at a time, because concurrent ones would compete for the same entries.
// It waits for as long as the earlier ones make progress.
func (c *Client) writeLogExclusively(ctx context.Context, write func() error) error {
	waitCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	go cancelWithoutProgress(waitCtx, cancel, catalogdb.LogTimeout, func() int64 {
		return c.Log.GetStoredCount() + c.flushCount.Load() + c.State.Load().Catalog.LogSequence
	})
	if err := c.FlushSemaphore.Acquire(waitCtx, 1); err != nil {
		return cmp.Or(ctx.Err(), fmt.Errorf("the catalog's log has stored no entry for %s", catalogdb.LogTimeout))
	}
	defer c.FlushSemaphore.Release(1)
	err := write()
	if err == nil || errors.Is(err, object.ErrAbandoned) {
		c.flushCount.Add(1)
	}
	return err
}

// cancelWithoutProgress calls cancel when ctx ends, or once getProgress has not changed for timeout.
func cancelWithoutProgress(ctx context.Context, cancel func(), timeout time.Duration, getProgress func() int64) {
	defer cancel()
	for progress, lastChange := getProgress(), time.Now(); time.Since(lastChange) < timeout && interruptible.Sleep(ctx, timeout/10); {
		if current := getProgress(); current != progress {
			progress, lastChange = current, time.Now()
		}
	}
}

func (c *Client) pollLog() {
	// A probe does not refute KnownSequence.
	if current := c.State.Load(); current.KnownSequence > current.Catalog.LogSequence {
		if err := c.ApplyLog(); err != nil {
			slog.Debug("cannot update the catalog from the storage servers", "error", err)
		}
	}
	var err error
	switch current := c.State.Load(); {
	case current.IsReplayPending:
		err = c.ReplayWithReplica(c.Lifetime, c.Log, current.Catalog, catalogdb.PutUnloggedRevocations(current)...)
	case current.IsAhead:
		err = c.reconcileCatalog(current.Catalog.LogSequence)
	default:
		return
	}
	if err != nil && err != catalogdb.ErrUploadPeriod && err != catalogdb.ErrReplayHeld && err != catalogdb.ErrReplayPending && !errors.Is(err, format.ErrUpgradePending) {
		slog.Warn("cannot complete the restore of the catalog", "error", err)
	}
}

// reconcileCatalog handles a control plane that was behind the client's copy, which has sequence.
func (c *Client) reconcileCatalog(sequence int64) error {
	defer c.RequestRefresh()
	if isDiverged, err := c.OfferCatalog(c.Lifetime, c.Log, sequence); !isDiverged {
		return err
	}
	restored, err := c.ReadCatalog(c.Lifetime)
	if err == nil && !restored.IsReplayPending {
		slog.Error("discarding changes of the catalog that a restore has missed and replaced", "log_sequence", sequence, "restored_sequence", restored.Catalog.LogSequence)
		c.updateState(func(s *control.State) bool {
			s.Catalog, s.CatalogRevision, s.KnownSequence, s.IsAhead = restored.Catalog, 0, 0, false
			s.UnloggedRevocations = restored.UnloggedRevocations
			return true
		})
	}
	return err
}

// ApplyLog changes only the client's copy of the catalog, and yields to a concurrent change with errStateChanged.
func (c *Client) ApplyLog() error { return c.applyLogUntil(math.MaxInt64) }

// applyLogUntil is ApplyLog that reads no further once the copy has lastSequence.
func (c *Client) applyLogUntil(lastSequence int64) error {
	current := c.State.Load()
	next := current.Clone()
	err := c.Log.UpdateContentsUntil(&next.Catalog, lastSequence)
	if err != nil && len(current.Catalog.AccessKeys)+len(current.Catalog.Buckets) == 0 {
		return err // A part of the log would give a new proxy a catalog of any age.
	}
	if next.Catalog.LogSequence == 0 {
		fencedBuckets, recordError := c.Log.ApplyVersion1Records(&next.Catalog)
		// The name may belong to a new bucket by now, which the old policy must not open.
		for _, bucket := range fencedBuckets {
			delete(next.Catalog.Buckets, bucket.Name)
		}
		err = cmp.Or(err, recordError)
	}
	isUnchanged := next.Catalog.LogSequence == current.Catalog.LogSequence &&
		maps.Equal(next.Catalog.Buckets, current.Catalog.Buckets) && maps.Equal(next.Catalog.AccessKeys, current.Catalog.AccessKeys)
	// A log that ends before KnownSequence refutes it.
	isRefuted := err == nil && next.Catalog.LogSequence < lastSequence && !current.IsReplayPending && current.KnownSequence > next.Catalog.LogSequence
	if isRefuted {
		next.KnownSequence = 0
	}
	next.CatalogRevision = 0
	if !isUnchanged || isRefuted {
		if err := c.ReplaceState(current, next); err != nil {
			return err
		}
		c.RequestRefresh()
	}
	return err
}
