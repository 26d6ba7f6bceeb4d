# An unfinished write above 2.5 GiB blocks reads

This bug is open.

**Found by** comparing the design's limits with the promise that unfinished writes do not make a read fail. It is shown in the simulator, and was not run on real processes.

**How it shows.** A writer dies with 9 markers, and one of the other 5 servers is down. A GET gets 503, although both versions can be rebuilt. It succeeds once repair has committed the newer one.

**Cause.** Four votes do not prove the older version current, so the read must write the newer one back. That needs 10 verified fragments, and a server verifies at most 256 MiB for a request.

**Why it stays.** These options were rejected by reasoning. None was built.

| Option | Why not |
|---|---|
| Return the older version | The stopped server can have the tenth marker of an acknowledged write |
| Return the newer one without a commit | A later read with that server's vote returns the older one |
| Commit it without verification | If it has lost fragments, the commit retires the last readable version |
| Verify more | An object can have 5 TiB, so every limit that fits a deadline only moves the threshold |

**Tests.** `TestKnownIssueUnfinishedWriteAboveTheVerificationLimitBlocksReads`. With fragments one byte smaller, `TestReadCommitsUnfinishedWriteAtTheVerificationLimit` passes.
