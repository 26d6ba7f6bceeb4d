# A repeated forced restore discarded the proxies' catalog

**Found by** a tester (a model), on real processes.

**Symptoms.** With 10 of 14 servers down, one backup was restored twice with `resume --force`. A later bucket was gone, and a revoked key worked.
If the log had the first resume's checkpoint, the key worked until the second checkpoint conflicted with it.

**Cause.** The first resume leaves the proxies' copies at the start of a series. Without the log, the replay rejects such a copy, which may be from a rehearsal.
The second resume gives the backup's catalog the same number, and the proxies load it.

**Fix.** A proxy keeps its last copy from before the series in memory, and offers that too, with the unlogged revocations of both. The replay sees the same input as from a proxy that has missed the first restore.

**Cost.** A second copy of the state in a proxy's memory, from a forced resume until the next change of the catalog.

**Test.** `TestRepeatedForcedReplayKeepsTheCopyOfARunningProxy`.

## Open

The bug remains if no proxy has the earlier copy: all have restarted since the first resume, or the changes came from a newer backup. By the code, it also remains if no storage server
with the first resume's map runs, because the members then refuse the proxies. `TestKnownIssueRepeatedForcedReplayIgnoresARestartedProxy`.

Uploading the copy at the series start was considered, and not implemented. It would replace a newer backup by an older catalog, and the replay would fail with `ErrUnknownSeries` if the servers returned before the resume.
A complete fix must store, in the cache file and in etcd, the sequence from which a series began.
