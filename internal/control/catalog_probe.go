package control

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
)

// A proxy without a lease uses its copy of the catalog only while a recent probe has proved that it lacks no completed update, deletion or revocation.

var errCatalogUnconfirmed = errors.New("this proxy can confirm its copy of the catalog neither with the control plane nor with the catalog's log")

// confirmCatalog returns nil if the client has a lease, or once a probe has succeeded that began at most maxAge before the
// call. With maxCatalogAge, it waits only after a pause of the process, or while the probes of runProbes are slow or fail.
func (c *Client) confirmCatalog(ctx context.Context, maxAge time.Duration) error {
	if err := c.checkKnownChanges(); err != nil || c.servers == nil || c.HasLease() {
		return err
	}
	arrival := c.readClocks()
	isConfirmed := func() bool {
		return c.logCheckEnd.Load().isAfter(arrival, maxCatalogAge-maxAge) || maxAge == maxCatalogAge && c.isAccessConfirmed(arrival, 0)
	}
	for probeCount, failureCount := 0, 0; !isConfirmed() && !c.HasLease(); probeCount++ {
		// The first probe may have failed for a fault that had ended before arrival.
		if failureCount > 1 {
			return errCatalogUnconfirmed
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case result := <-c.startProbe():
			// Only the first probe may have begun before arrival.
			if probeCount > 0 && result.Err == nil {
				return c.checkKnownChanges()
			} else if result.Err != nil {
				failureCount++
			}
		}
	}
	return c.checkKnownChanges()
}

// isAccessConfirmed reports whether a probe has proved that no withdrawal of access which the copy lacks returns until margin after now.
func (c *Client) isAccessConfirmed(now clockPair, margin time.Duration) bool {
	return c.logCheckEnd.Load().isAfter(now, margin) || c.lookaheadEnd.Load().isAfter(now, margin)
}

// confirmationMargin covers the time from a call of IsConfirmationPending to the lookup that relies on it.
const confirmationMargin = 250 * time.Millisecond

// IsConfirmationPending implements catalog.Catalog. It is false while lookups fail.
func (c *Client) IsConfirmationPending() bool {
	return c.servers != nil && !c.hasLeaseFor(confirmationMargin) && !c.isAccessConfirmed(c.readClocks(), confirmationMargin) && c.CheckCatalog() == nil
}

// runProbes starts a probe once per probeInterval while the lease is not being renewed, until Close.
func (c *Client) runProbes() {
	for sleep(c.lifetime, probeInterval) {
		if !c.hasLeaseFor(pollingLeaseRemainder) {
			c.startProbe()
		}
	}
}

// startProbe joins a running probe of the same probeInterval. Slower probes overlap, so that logCheckEnd does not pass
// between them. Those of a copy from before the log do not, because each reads the records of all buckets and keys.
func (c *Client) startProbe() <-chan singleflight.Result {
	var intervalStart time.Duration
	if c.state.Load().catalog.LogSequence > 0 {
		intervalStart = c.readClocks().monotonic.Truncate(probeInterval)
	}
	return c.probes.DoChan(intervalStart.String(), func() (any, error) {
		deadline := time.Now().Add(probeInterval)
		var lookahead sync.WaitGroup
		lookahead.Go(c.lookAhead)
		err := c.probeLog()
		// After a pause of the process, its connections fail at first.
		for err != nil && time.Now().Before(deadline) && sleep(c.lifetime, minRetryDelay) {
			err = c.probeLog()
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
	started, current := c.readClocks(), c.state.Load()
	sequence, termError := current.catalog.LogSequence, make(chan error, 1)
	if !current.allowsLookahead || sequence == 0 {
		return
	}
	go func() { termError <- c.log.CheckTerm(sequence) }()
	if c.log.EndsAtOrBefore(sequence+1) && <-termError == nil {
		advanceEnd(&c.lookaheadEnd, started.addDuration(maxCatalogAge))
	}
}

// maxProbeSteps is the number of entries after which a probe reads the rest of the log without a search for its end after each.
const maxProbeSteps = 4

// probeLog applies the changes that the client's copy lacks, and advances logCheckEnd unless it fails. It reads an entry
// concurrently with the search for the next, so it takes one round trip, and one more for each change.
func (c *Client) probeLog() error {
	sequence := c.state.Load().catalog.LogSequence
	for stepCount := 1; ; stepCount++ {
		started, termError, applyError := c.readClocks(), make(chan error, 1), make(chan error, 1)
		go func(sequence int64) { termError <- c.log.CheckTerm(sequence) }(sequence)
		go func() { applyError <- c.advanceCopy(sequence) }()
		laterSequence, err := c.log.FindLaterSequence(sequence)
		if err = cmp.Or(<-applyError, err); err != nil {
			return err
		} else if laterSequence == 0 {
			err = <-termError
			if err == nil {
				advanceEnd(&c.logCheckEnd, started.addDuration(maxCatalogAge))
			}
			return err
		} else if sequence == 0 || stepCount > maxProbeSteps {
			if err := c.applyLog(); err != nil && err != errStateChanged {
				return err
			}
		}
		sequence = max(laterSequence, c.state.Load().catalog.LogSequence)
	}
}

// advanceCopy applies the entries up to sequence, which exists. With sequence=0 it applies the records of cluster version 1.
func (c *Client) advanceCopy(sequence int64) error {
	if current := c.state.Load(); sequence > 0 && current.catalog.LogSequence >= sequence {
		return nil
	}
	err := errStateChanged
	for err == errStateChanged {
		err = c.applyLogUntil(sequence)
	}
	if reached := c.state.Load().catalog.LogSequence; err == nil && reached < sequence {
		return fmt.Errorf("entry %d of the catalog's log is lost, and entry %d exists: run `ecstore repair accept-loss`", reached+1, sequence)
	}
	return err
}

func advanceEnd(current *atomic.Pointer[clockPair], end *clockPair) {
	for {
		if previous := current.Load(); previous.isAfter(*end, 0) || current.CompareAndSwap(previous, end) {
			return
		}
	}
}
