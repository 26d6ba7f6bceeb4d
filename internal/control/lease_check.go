package control

import (
	"context"
	"log/slog"
)

// A lease proves only that the copy of the catalog matches the control plane that has granted it. A second control plane, as
// after a restore beside the first, changes the log without that one, so a proxy with a lease also watches the end of the log.

// isCopyConfirmed reports whether a lease or a probe covers now.
func (c *Client) isCopyConfirmed(now clockPair) bool {
	return c.leaseEnd.Load().isAfter(now, 0) || c.isAccessConfirmed(now, 0)
}

// runLeaseChecks calls checkLease once per logPollInterval while the lease has not expired, until Close.
func (c *Client) runLeaseChecks() {
	for sleep(c.lifetime, logPollInterval) {
		if c.leaseEnd.Load().isAfter(c.readClocks(), 0) && c.GetClusterVersion().IsOperational() {
			c.checkLease()
		}
	}
}

// checkLease compares the copy with the end of the log. A failed comparison changes nothing, so that a proxy with a
// lease keeps serving while the partitions of the log are unavailable.
func (c *Client) checkLease() {
	sequence := c.state.Load().catalog.LogSequence
	laterSequence, err := c.log.FindLaterSequence(sequence)
	if err != nil {
		return
	} else if laterSequence == 0 {
		c.requiredSequence.Store(0)
		return
	}
	// Only etcd can tell whether the next entry is that of a change in progress. If it is not, runLogChecks ends the lease.
	notify(c.logChecks)
	// A withdrawal of access that has returned has a second entry, which must suspend the lease even if etcd does not answer.
	if laterSequence == sequence+1 {
		laterSequence, _ = c.log.FindLaterSequence(laterSequence)
	}
	// The watch may be about to deliver the entry. The wait ends well within maxCatalogAge of the entry's write.
	ctx, cancel := context.WithTimeout(c.lifetime, probeInterval)
	c.cancelAfterSequence(ctx, cancel, laterSequence-1)
	if reached := c.state.Load().catalog.LogSequence; reached < laterSequence && c.lifetime.Err() == nil {
		slog.Warn("suspending the lease, because the catalog's log is ahead of the control plane", "log_sequence", laterSequence, "copy_sequence", reached)
		c.requiredSequence.Store(laterSequence)
	}
}
