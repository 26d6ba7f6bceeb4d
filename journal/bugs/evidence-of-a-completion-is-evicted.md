# The retry of a completion still lost its upload

**Found by** reading the code, as the remainder of [an earlier fix](interrupted-completion-loses-its-upload.md).

**How it showed.** In the simulator, the retry of an interrupted Complete got the error that becomes `NoSuchUpload` and deletes the parts, although nothing had been published.
On real processes, a proxy was killed during 40 conditional Completes, and each key then got 28 others. Of the 30 retries whose object had not been visible, 8 published nothing. Now all do, in one run of each build.

**Cause.** Only the object's key shows whether a claim has taken effect, and it could lose that evidence while the claim existed.

**Rule.** The evidence stays until the upload's record has the result.

| Trigger | Fix |
|---|---|
| More than 8 conditional changes evict the claim's rounds from the decisions | The entry of a completion [stays until it is released](../../docs/design/conditional-writes.md#decisions), so its absence is a proof |
| Repair finishes the first ballot of a key, or expiry deletes the key. Their accepts had no list, which omits all earlier rounds. | Both send one from cluster version 3 |
| The server that raises the floors lacks the claim | The write floor rises only after a survey of all backlogs, where such a claim must be |
| One resolution removes the claim, a PUT follows, and a second resolution sees that PUT | It reads the record again before it ends the upload |
| No client returns, so the floors wait for 7 days | The hourly collector resolves the claim. It reopens the upload, or marks the claim as published, so a retry still succeeds. |

| Rejected, by reasoning | Why |
|---|---|
| A longer list | Any bound has the same loss |
| 503 while the outcome is unknown | It would stay unknown, and the parts useless |
| Each completion removes its own entry | That takes two more ballots in every conditional Complete |
| The collector deletes the record of a claim that has taken effect | The retry would get `NoSuchUpload` for an object that no client has seen |

**Cost.** Two encodings at cluster version 3: the list, and the published claim. An entry has 2 more bytes, and a key keeps up to 16 more entries of 59 bytes. After its first 16, every eighth conditional
Complete of a key reads 8 records and repeats its attempt, which copies the parts again if a server is down. A floor round begins with one more survey. The collector reads each open upload's record once more.

**Limits.** Ballots at cluster version 2 have no list, and its floors ignore claims, so a Complete that was interrupted before the upgrade is not covered.

**A lead that was refuted.** An attempt with a claimed position does reserve it: `TestEveryAttemptOfACompletionReservesItsPosition`. A change that begins between two attempts sorts above
both, whether it succeeds or fails, because they are one write.

**Tests.** In the simulator, each with a mutant: `TestInterruptedCompletionOutlivesManyConditionalChanges` and the three after it in `decisions_test.go`, `TestWatermarksStayBelowAClaimThatTheFirstSlotLacks`,
`TestOverwriteAfterAConcurrentResolutionLeavesTheUploadOpen` and `TestResolvedClaimDelaysNoTombstoneAndPermitsARetry`. On real stores: `TestBallotOfAnExpiryHasDecisions`.
