# Two control planes assign one epoch

**Found by** a tester (a model); this is what [the first fix](outdated-control-plane-is-trusted.md) left.

**Cause.** A restored controller counted every server that answered its probe, including those that still followed members which had missed the restore. Both controllers could thus count the same 10.

**Fix.** A controller counts only servers of its own generation, and the older one stops at the first such server. After `control resume`, a server that does not reach the control plane counts as down for moves.

**Second fix.** Two control planes of one generation, such as running copies of the members' directories, noticed each other only through a higher map version in a probe, and could both assign an epoch before that.
From cluster version 3, the [holders choose each epoch](../../docs/design/membership.md#choosing-an-epoch) before it is published. Smaller rules do not suffice:

| Rule | Fault |
|---|---|
| A random ID per restore | A copy of a directory has the same ID |
| A probe directly before each step | Both can probe before either publishes |
| A join counts only servers with the same holders in that epoch | Requests carry only the epoch, so a proxy with the losing assignment still commits |
| A reservation that cannot be outbid | A leader that fails after it blocks the partition for good |

**Cost.** A step with new epochs takes two more synced round trips, and a server keeps one small record per partition that has changed. A proposal of a failed leader can be completed much later; if its server is down by then, that slot is replaced again.

**Open.** The formats of version 2 have no votes. Votes name servers by ID, which [two copies could assign twice](two-control-planes-assign-one-node-id.md).

**Tests.** `TestServersOfAnOlderGenerationAllowNoNewEpoch`, `TestCopiesOfAControlPlaneGiveAnEpochTheSameHolders`, and those of `internal/control/succession`.
The simulator has one control plane, and does not execute the votes.
