# A failed retry of a Complete undid a later self-copy

**Found by** a tester, on real processes.

**How it showed.** The servers' clocks were 30 s ahead. A late retry of a Complete failed with its marker on 4 servers, which were then paused. After the clocks were corrected,
another retry and a self-copy succeeded. Once the 4 servers resumed, HEAD returned the headers of CreateMultipartUpload again.

**Cause.** A late retry gives the shared version its own time as the header timestamp. Servers released that reservation as soon as the version was confirmed, with any header timestamp,
and header updates exceeded only the reservations of other updates. Only the wall clock ordered the retry before the self-copy.
A retry that was still running had the same effect in the simulator: it reserved its timestamp only after it had looked for header updates.

**Fix.** It needs cluster version 3, and no new encoding.

- A server keeps a reservation until its confirmed state also covers the header timestamp.
- A header update exceeds that timestamp.
- A retry reserves it before the read that finds the version unpublished.

| Alternative, by reasoning | Why not |
|---|---|
| Each retry commits at least the reserved timestamp | A read or repair can commit the first attempt instead |
| Reserve the timestamp as an update | That replaces the reservation of a failed update of the preceding version |

Tags, the checksum and the date of a self-copy have registers of their own, in which a retry sets no timestamp.
Without an update of the headers, the failed retry can still give the object its Last-Modified, which depends on the clocks.

By reading the code, one order still rests on the clocks: an update gets its first replies before the retry's reservation, and itself commits the unfinished marker of another attempt only after the retry's read.
It must stall for over 1 s in between, or the clocks must step. This was not reproduced.

**Cost.** A retry with its own timestamp takes one more synced round. If no attempt commits that timestamp, or if a version was renewed, the reservation stays in the record until the key's next version or header update.

**Tests.** `TestFailedRetryWithWrongClocksUndoesNoUpdate` and `TestRunningRetryWithWrongClocksUndoesNoHeaderUpdate`, with three mutants.
