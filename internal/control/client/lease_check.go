package client

import (
	"context"
	"log/slog"

	"ecstore/internal/base/interruptible"
	"ecstore/internal/control"
	"ecstore/internal/control/catalogdb"
)

// A lease proves only that the copy of the catalog matches the control plane that has granted it. A second control plane, as
// after a restore beside the first, changes the log without that one, so a proxy with a lease also watches the end of the log.

// isCopyConfirmed reports whether a lease or a probe covers now.
func (c *Client) isCopyConfirmed(now ClockPair) bool {
	return c.LeaseEnd.Load().isAfter(now, 0) || c.isAccessConfirmed(now, 0)
}

// runLeaseChecks calls checkLease once per LogPollInterval while the lease has not expired, until Close.
func (c *Client) runLeaseChecks() {
	for interruptible.Sleep(c.Lifetime, catalogdb.LogPollInterval) {
		if c.LeaseEnd.Load().isAfter(c.ReadClocks(), 0) && c.GetClusterVersion().IsOperational() {
			c.checkLease()
		}
	}
}

// checkLease compares the copy with the end of the log. A failed comparison changes nothing, so that a proxy with a
// lease keeps serving while the partitions of the log are unavailable.
func (c *Client) checkLease() {
	sequence := c.State.Load().Catalog.LogSequence
	laterSequence, err := c.Log.FindLaterSequence(sequence)
	if err != nil {
		return
	} else if laterSequence == 0 {
		c.requiredSequence.Store(0)
		return
	}
	// Only etcd can tell whether the next entry is that of a change in progress. If it is not, runLogChecks ends the lease.
	control.Notify(c.logChecks)
	// A withdrawal of access that has returned has a second entry, which must suspend the lease even if etcd does not answer.
	if laterSequence == sequence+1 {
		laterSequence, _ = c.Log.FindLaterSequence(laterSequence)
	}
	// The watch may be about to deliver the entry. The wait ends well within MaxCatalogAge of the entry's write.
	ctx, cancel := context.WithTimeout(c.Lifetime, probeInterval)
	c.cancelAfterSequence(ctx, cancel, laterSequence-1)
	if reached := c.State.Load().Catalog.LogSequence; reached < laterSequence && c.Lifetime.Err() == nil {
		slog.Warn("suspending the lease, because the catalog's log is ahead of the control plane", "log_sequence", laterSequence, "copy_sequence", reached)
		c.requiredSequence.Store(laterSequence)
	}
}
