# A retried completion had the age of its first attempt

**Found by** a tester (a model), on real processes with shifted clocks.

**How it showed.** A Complete was interrupted before its commit and repeated 4 days later, under a rule of 3 days. It got 200, and expiry deleted the object within seconds.

**Cause.** A retry adopts the timestamp of the first attempt, so that it undoes nothing. The version had no other time, so its age and Last-Modified came from that timestamp.

**Fix.** An attempt whose client disconnects now releases its claim, so its retry is a new write. After a crash the retry keeps the position, and commits its own time as the header timestamp, as a conditional write does.
It takes that time before its last read of the key, less the window for clock errors, so every header update of the version is later. If a server already shows updated headers, it commits those.
While another write of the key is unfinished, Last-Modified keeps the old date, because that write may replace the version with an earlier one; the age is new in any case.

**Cost.** None in requests or formats.

**Tests.** `TestLateRetryOfACompletionHasItsOwnTime`, with its mutant, and `TestLateRetryOfACompletionUndoesNoHeaderUpdate` in the simulator.

**Still open.** A second tester found that Last-Modified goes back if the key gets a conditional PUT or a self-copy between the crash and the retry: 63 of 96 objects in
`issue_retried_complete_dated_in_the_past.py`. By reading, `buildClaimedState` keeps the first attempt's date whenever a server has a later timestamp, which it takes for an overlapping write.
