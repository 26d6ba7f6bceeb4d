# A retried completion had the age of its first attempt

**Found by** a tester (a model), on real processes with shifted clocks.

**How it showed.** A Complete was interrupted before its commit and repeated 4 days later, under a rule of 3 days. It got 200, and expiry deleted the object within seconds.

**Cause.** A retry adopts the timestamp of the first attempt, so that it undoes nothing. The version had no other time, so its age and Last-Modified came from that timestamp.

**Fix.** An attempt whose client disconnects now releases its claim, so its retry is a new write. After a crash the retry keeps the position, and commits its own time as the header timestamp, as a conditional write does.
It takes that time before its last read of the key, less the window for clock errors, so every header update of the version is later. If a server already shows updated headers, it commits those.
While another write of the key is unfinished, Last-Modified keeps the old date, because that write may replace the version with an earlier one; the age is new in any case.

**Cost.** None in requests or formats.

**Tests.** `TestLateRetryOfACompletionHasItsOwnTime`, with its mutant, and `TestLateRetryOfACompletionUndoesNoHeaderUpdate` in the simulator.

## Last-Modified went back

**Found by** a second tester (a model): 67 of 96 objects went back to the first attempt's date if the key got a conditional PUT between the crash and the retry. A self-copy did the same.

**Cause.** Both sort below the claimed position, but have a later header timestamp. `buildClaimedState` took every later timestamp for a write that may replace the version, and kept the old date.

**Fix.** Only a marker above the version, or an unfinished write, keeps the old date, and then that of the replaced state is the minimum. A retry after such a change also has its own time within the first 6 s.

**Cost.** If the change is less than 1 s old, the retry waits 1 s, so that its time still precedes every header update of its version.

**Test.** `TestRetryOfACompletionIsNotDatedBeforeItsPredecessor`, with its mutant. The tester's script now finds 0 of 96.

Both fixes above now apply only at cluster version 3. From version 4 a retry sets [the stored time](../stored-time.md) and the date register instead, and does not wait.
