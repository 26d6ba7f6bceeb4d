# On disks with a slow fsync, a few conditional writers outbid each other

**Found by** `TestCounterLosesNoIncrement` in `test/audit`, on a machine whose disk many clusters shared. Its 8 writers got 503 after 5 s.
Commit 0e483ff, which had passed CI, failed in the same way beside it.

**Cause.** A prepare and an accept each wait for an fsync. The backoff of an outbid proposer began at a few milliseconds, and grew only with the latency of reads, which wait for none.
Its next prepare therefore arrived before the winner's accept.

**Fix.** The proposer measures its lost ballot by the servers' clocks, and waits 1 to 2 times as long, up to 2 s. That replaces the fixed wait of 4 reads.
The wait still ends when the base changes. For an expiry, a metadata update now counts as such a change.

The same test, in builds that replace the fsync of the log by a sleep of 300 ms, one run each:

| Build | Increments | 503s | Result |
|---|---|---|---|
| 0e483ff | 5 | 80 | Fails in the first phase |
| With the wait of 4 reads | 26 | 51 | Fails in the second phase |
| With the measured backoff | 161 | 0 | Passes |

**Cost.** A proposer that a dead one has outbid waits that long too.

**What remains.** A conditional write waits for at least three fsyncs in sequence, and they must fit into its deadline of 5 s.

**Test.** `TestSwapsOnDisksWithSlowFsyncAreNotRefused`, with a mutant.

`TestExpiryKeepsOverwrittenAndRetaggedObjects` timed out once in the same overloaded run, and that was not reproduced.
Its duration follows the fsync, equally at 0e483ff and now: 25 and 23 s with 300 ms, 52 and 55 s with 700 ms.
