# At cluster version 1, a probe confirmed a catalog that lacked a revocation

**Found by** a tester (a model), on real processes during an upgrade.

**Symptom.** With 21 buckets and replies that took 100 ms, a proxy without the control plane accepted a revoked key for up to 7.9 s after `key revoke` had returned.

**Cause.** The probe read only the log, which is empty at that version. A separate poll read the records of the keys and buckets, sequentially.

**Fix.** Before the log has started, each probe reads those records concurrently, and confirms the catalog only if it could read them all.
These probes do not overlap: a second tester showed that overlapping ones overloaded a proxy with 950 buckets at a lag of 500 ms.

**Cost.** At version 1, a proxy without the control plane makes 2 reads per key and 4 per bucket each second, and answers 503 while one of those records has no read quorum.

**Test.** `TestProbeAppliesVersion1RevocationsInOneRoundTrip`, `TestVersion1ProbesDoNotOverlap`.
