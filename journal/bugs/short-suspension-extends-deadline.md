# A short suspension of a proxy's machine extended a deadline

**Found by** reading the code, in [a review](../review.md). No machine was suspended.

**Cause.** The monotonic clock stops during a suspension. A stop under 1 s, plus the age of the operation that took the previous clock sample, was not detected. The next sample
then moved the translated deadline of a write in progress by that much, and a server accepted its commit after the fragment had expired and could be collected.

**Fix.** The coordinator also keeps the lowest upper bound on each server's clock. What a later reading exceeds it by is subtracted from that server's deadlines for the operations in progress.
The deadline is therefore at most 1.01 deadlines after any sample that the write took before the suspension, and a fragment expires after 1.02. It costs nothing without a suspension.
A lower threshold for the existing detection was not built: one false detection fails every change in progress.

**What remains.** A suspension shorter than the uncertainty of a server's last samples goes unnoticed: their round trip, and 1% of the time since. That concerns a commit to a server
that has not replied to the operation before the suspension.
Two scripts extend the deadlines of such commits:

| Late commits arrive after | Result |
|---|---|
| The collection of their fragments | Fixed for suspensions of up to a deadline, because a drop now [needs a second query](write-back-races-with-collection.md) that much later |
| The catch-up of a server that had acknowledged the change, and then lost its disk | The change succeeded with 9 markers, so 5 voters could report the previous version. Fixed from cluster version 4 by [registering boots](../boot-registration.md) |

No rule on the samples removes the second: they are identical to those of a run without a suspension, in which that server's clock is faster or its earlier reply was slower.
A longer wait before catch-up only raises the length of the suspension that is needed, and delays the votes after every restart.

**A failed attempt** made the simulator's coordinator translate every commit of an operation with the samples that it had at the first one. No suspension can then extend a deadline, because each sample precedes every acknowledgement.
But a server without a sample of its present boot then never counts, and 253 of 2,000 seeds had an avoidable refusal. An exception for such servers restores the bug, since nothing bounds a suspension before their first sample.

**Tests:** `TestShortSuspensionExtendsNoDeadline` feeds clock readings to a `Node`. The scripts are `TestCommitAfterAnUndetectedSuspensionFindsItsFragments` and
those of `internal/tools/sim/suspension_test.go`.
