package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"ecstore/internal/base/interruptible"
	"ecstore/internal/control/catalogdb"
)

// A proxy without a lease uses its copy of the catalog only while a recent probe has proved that it lacks no completed update, deletion or revocation.

var ErrCatalogUnconfirmed = errors.New("this proxy can confirm its copy of the catalog neither with the control plane nor with the catalog's log")

// ConfirmCatalog returns nil if the client has a lease, or once a probe has succeeded that began at most maxAge before the
// call. With MaxCatalogAge, it waits only after a pause of the process, or while the probes of runProbes are slow or fail.
func (c *Client) ConfirmCatalog(ctx context.Context, maxAge time.Duration) error {
	if err := c.CheckKnownChanges(); err != nil || c.servers == nil || c.HasLease() {
		return err
	}
	arrival := c.ReadClocks()
	isConfirmed := func() bool {
		return c.LogCheckEnd.Load().isAfter(arrival, catalogdb.MaxCatalogAge-maxAge) || maxAge == catalogdb.MaxCatalogAge && c.isAccessConfirmed(arrival, 0)
	}
	for probeCount, failureCount := 0, 0; !isConfirmed() && !c.HasLease(); probeCount++ {
		// The first probe may have failed for a fault that had ended before arrival.
		if failureCount > 1 {
			return ErrCatalogUnconfirmed
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case result := <-c.startProbe():
			// Only the first probe may have begun before arrival.
			if probeCount > 0 && result.Err == nil {
				return c.CheckKnownChanges()
			} else if result.Err != nil {
				failureCount++
			}
		}
	}
	return c.CheckKnownChanges()
}

// isAccessConfirmed reports whether a probe has proved that no withdrawal of access which the copy lacks returns until margin after now.
func (c *Client) isAccessConfirmed(now ClockPair, margin time.Duration) bool {
	return c.LogCheckEnd.Load().isAfter(now, margin) || c.lookaheadEnd.Load().isAfter(now, margin)
}

// confirmationMargin covers the time from a call of IsConfirmationPending to the lookup that relies on it.
const confirmationMargin = 250 * time.Millisecond

// IsConfirmationPending implements catalog.Catalog. It is false while lookups fail.
func (c *Client) IsConfirmationPending() bool {
	return c.servers != nil && !c.hasLeaseFor(confirmationMargin) && !c.isAccessConfirmed(c.ReadClocks(), confirmationMargin) && c.CheckCatalog() == nil
}

// runProbes starts a probe once per probeInterval while the lease is not being renewed, until Close.
func (c *Client) runProbes() {
	for interruptible.Sleep(c.Lifetime, probeInterval) {
		if !c.hasLeaseFor(pollingLeaseRemainder) {
			c.startProbe()
		}
	}
}

// startProbe joins a running probe of the same probeInterval. Slower probes overlap, so that LogCheckEnd does not pass
// between them. Those of a copy from before the log do not, because each reads the records of all buckets and keys.
func (c *Client) startProbe() <-chan singleflight.Result {
	var intervalStart time.Duration
	if c.State.Load().Catalog.LogSequence > 0 {
		intervalStart = c.ReadClocks().Monotonic.Truncate(probeInterval)
	}
	return c.probes.DoChan(intervalStart.String(), func() (any, error) {
		deadline := time.Now().Add(probeInterval)
		var lookahead sync.WaitGroup
		lookahead.Go(c.lookAhead)
		err := c.ProbeLog()
		// After a pause of the process, its connections fail at first.
		for err != nil && time.Now().Before(deadline) && interruptible.Sleep(c.Lifetime, MinRetryDelay) {
			err = c.ProbeLog()
		}
		if err != nil {
			lookahead.Wait()
		}
		if hadFailed := c.hasProbeFailed.Swap(err != nil); err != nil && !hadFailed {
			slog.Warn("cannot confirm the catalog with its log", "error", err)
		}
		return nil, err
	})
}

// lookAhead advances lookaheadEnd if the log has at most one entry that the copy lacks. That entry may be unfinished, unreadable or slow to
// read. It is no update, deletion or revocation that has returned, because each of those stores a second entry.
func (c *Client) lookAhead() {
	started, current := c.ReadClocks(), c.State.Load()
	sequence, termError := current.Catalog.LogSequence, make(chan error, 1)
	if !current.AllowsLookahead || sequence == 0 {
		return
	}
	go func() { termError <- c.Log.CheckTerm(sequence) }()
	if c.Log.EndsAtOrBefore(sequence+1) && <-termError == nil {
		advanceEnd(&c.lookaheadEnd, started.AddDuration(catalogdb.MaxCatalogAge))
	}
}

// maxProbeSteps is the number of entries after which a probe reads the rest of the log without a search for its end after each.
const maxProbeSteps = 4

// ProbeLog applies the changes that the client's copy lacks, and advances LogCheckEnd unless it fails. It reads an entry
// concurrently with the search for the next, so it takes one round trip, and one more for each change.
func (c *Client) ProbeLog() error {
	sequence := c.State.Load().Catalog.LogSequence
	for stepCount := 1; ; stepCount++ {
		started, termError, applyError := c.ReadClocks(), make(chan error, 1), make(chan error, 1)
		go func(sequence int64) { termError <- c.Log.CheckTerm(sequence) }(sequence)
		go func() { applyError <- c.advanceCopy(sequence) }()
		laterSequence, err := c.Log.FindLaterSequence(sequence)
		if err = cmp.Or(<-applyError, err); err != nil {
			return err
		} else if laterSequence == 0 {
			err = <-termError
			if err == nil {
				advanceEnd(&c.LogCheckEnd, started.AddDuration(catalogdb.MaxCatalogAge))
			}
			return err
		} else if sequence == 0 || stepCount > maxProbeSteps {
			if err := c.ApplyLog(); err != nil && err != errStateChanged {
				return err
			}
		}
		sequence = max(laterSequence, c.State.Load().Catalog.LogSequence)
	}
}

// advanceCopy applies the entries up to sequence, which exists. With sequence=0 it applies the records of cluster version 1.
func (c *Client) advanceCopy(sequence int64) error {
	if current := c.State.Load(); sequence > 0 && current.Catalog.LogSequence >= sequence {
		return nil
	}
	err := errStateChanged
	for err == errStateChanged {
		err = c.applyLogUntil(sequence)
	}
	if reached := c.State.Load().Catalog.LogSequence; err == nil && reached < sequence {
		return fmt.Errorf("entry %d of the catalog's log is lost, and entry %d exists: run `ecstore repair accept-loss`", reached+1, sequence)
	}
	return err
}

func advanceEnd(current *atomic.Pointer[ClockPair], end *ClockPair) {
	for {
		if previous := current.Load(); previous.isAfter(*end, 0) || current.CompareAndSwap(previous, end) {
			return
		}
	}
}
