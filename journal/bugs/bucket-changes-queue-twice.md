# Concurrent changes of buckets queued twice

**Found by** a tester (a model), on real processes. It came with the [second entry of each change](lookahead-passes-a-bucket-change.md).

**Symptom.** Of 48 concurrent PutBucketTagging requests with 40 ms of delay on all servers, the fastest took over 11 s instead of 0.3 s, and the slowest twice as long as before.

**Cause.** The empty second entry waited behind all queued changes of the proxy.

**Fix.** The lookahead needs any later entry, so a change leaves the queue once etcd shows that the log has one. An entry that is still in the outbox does not count.

**Cost.** Up to two more etcd reads per change.

**Tests.** `TestLaterChangeReplacesAQueuedSecondEntry`, `TestChangeInTheOutboxReplacesNoSecondEntry`.
