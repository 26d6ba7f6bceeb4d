# Two control planes assign one epoch

**Found by** a tester (a model); this is what [the first fix](bug-outdated-control-plane-is-trusted.md) left.

**Cause.** A restored controller counted every server that answered its probe, including those that still followed members which had missed the restore. Both controllers could thus count the same 10.

**Fix.** A controller counts only servers of its own generation, and the older one stops at the first such server. After `control resume`, a server that does not reach the control plane counts as down for moves.

**Open.** Two control planes of one generation, such as running copies of the members' directories, notice each other only through a higher map version in a probe. Both can assign an epoch before that.
So can one of an older generation, until its next probe, which is 15 s away in an idle cluster.

| Option | Assessment; none was built |
|---|---|
| A random ID per restore | A copy of a directory has the same ID |
| A probe directly before each step | Both can probe before either publishes |
| A join counts only servers with the same holders in that epoch | The losing control plane's next epoch is higher, so the servers adopt it, although it lacks the winner's holders |
| The holders choose each assignment by consensus, and check its ancestry | Sufficient. It needs the history of assignments on disk and on the wire, and a controller that adopts the servers' choice |

**Tests.** `TestServersOfAnOlderGenerationAllowNoNewEpoch`, and the expected failure `TestKnownIssueCopiesOfAControlPlaneAssignOneEpochTwice`.
