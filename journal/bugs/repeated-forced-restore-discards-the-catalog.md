# A repeated forced restore discarded the proxies' catalog

**Found by** a tester (a model), on real processes.

**Symptoms.** With 10 of 14 servers down, one backup was restored twice with `resume --force`. A later bucket was gone, and a revoked key worked.
If the log had the first resume's checkpoint, the key worked until the second checkpoint conflicted with it.

**Cause.** The first resume leaves the proxies' copies at the start of a series. Without the log, the replay rejects such a copy, which may be from a rehearsal.
The second resume gives the backup's catalog the same number, and the proxies load it.

**First fix.** A proxy keeps its last copy from before the series in memory, and offers that too, with the unlogged revocations of both. The replay sees the same input as from a proxy that has missed the first restore.

**Its cost.** A second copy of the state in a proxy's memory, from a forced resume until the next change of the catalog.

## What the first fix left open

The bug remains if no proxy has the earlier copy: all have restarted since the first resume, or the changes came from a newer backup. By the code, it also remains if no storage server
with the first resume's map runs, because the members then refuse the proxies.

Uploading the copy at the series start was considered, and not implemented. It would replace a newer backup by an older catalog, and the replay would fail with `ErrUnknownSeries` if the servers returned before the resume.
A complete fix seemed to need the sequence from which a series began, in the cache file and in etcd. That was a wrong guess.

## Fix

Under [the rules against a second history](../catalog-log.md#one-history), a forced resume begins no series, so a proxy's copy stays an ordinary state of the log. The second copy in memory was deleted.

**Cost.** While neither the control plane's replay nor the end of the log is available, the proxies answer 503. `--force` used to end that outage.

**Tests.** `TestRepeatedRestoreKeepsTheCopyOfARestartedProxy`, `TestForcedResumeSkipsNoEntry`.
