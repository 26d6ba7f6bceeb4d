# A failed retry of a Complete undid a later self-copy

**Found by** a tester (a model), on real processes.

**How it showed.** The servers' clocks were 30 s ahead. A late retry of a Complete failed with its marker on 4 servers, which were then paused. After the clocks were corrected,
another retry and a self-copy succeeded. Once the 4 servers resumed, HEAD returned the headers of CreateMultipartUpload again.

**Cause.** A late retry gives the shared version its own time as the header timestamp. Servers released that reservation as soon as the version was confirmed, with any header timestamp,
and header updates exceeded only the reservations of other updates. Only the wall clock ordered the retry before the self-copy.
A retry that was still running had the same effect in the simulator: it reserved its timestamp only after it had looked for header updates.

**First fix, which cluster version 3 still uses.** A retry reserves its header timestamp before the read that finds the version unpublished. A server keeps that reservation until its
confirmed state covers it, and a header update exceeds it. That costs a late retry one more synced round.

One order remained. An update gets its first replies before the retry's reservation, and itself commits the unfinished marker of another attempt only after the retry's read. If it stalls for
over 1 s in between, or the clocks step, the retry undoes it. This was first found by reading the code. `TestRetryUndoesNoHeaderUpdateThatPublishedItsVersion` reproduces it with the retries of version 3.

**Fix.** From cluster version 4 a retry commits headers that its claim fixes, with a timestamp below every update, and puts its time into registers that only rise. It reserves no header timestamp and takes no extra round.
[The stored time](../stored-time.md) has the options and the cost.

**Tests.** The test above and `TestRetriesCommitTheSameHeaders`. `TestFailedRetryWithWrongClocksUndoesNoUpdate` and `TestRunningRetryWithWrongClocksUndoesNoHeaderUpdate` run at both versions and across the rise.
