# An unfinished entry of the catalog's log stopped all probes

**Found by** a tester (a model), on real processes.

**Symptom.** Five servers are killed while a change of the catalog is stored, and the control plane stops later. Every request then gets 503, also a HEAD for which 9 voters suffice.

**Cause.** A probe's read of the entry has to write it back, which needs 10 servers.

The five servers may have completed the write, so the entry could be a revocation that had returned.

**Fix.** From cluster version 3, a withdrawal of access stores a second entry before it waits for the proxies. The last entry of the log is thus never one that has returned, and a proxy that finds the entry after the next absent may serve.
Trusting the reservation that the proxy has seen in etcd was rejected: a restored control plane can store a revocation under that number.

**Cost.** A revocation, a change of a policy or ACL, and the reuse of a bucket's name write one more entry, and fail if its partition has no write quorum. A proxy without a lease makes 12 metadata reads per second instead of 6.
While the last entry is unreadable, ListBuckets gets 503, since the entry may be a creation that has returned.
Version 2 keeps the refusals, because its release writes no second entry.

**Tests.** `TestUnfinishedEntryStopsOnlyListBuckets`, `TestLookaheadPassesNoCompletedWithdrawal`. The tester's script passes. This fix caused [another bug](lookahead-passes-a-bucket-change.md).
