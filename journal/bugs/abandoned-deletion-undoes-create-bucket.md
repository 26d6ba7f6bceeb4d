# An abandoned DeleteBucket undid a later CreateBucket

**Found by** a tester (a model), on real processes.

**How it showed.** A proxy paused after the last probe of a DeleteBucket. Its client left, and the FIN was lost. CreateBucket then returned 200 through another proxy.
When the first proxy continued, it deleted the empty bucket, and a PUT got `NoSuchBucket`: 6 of 6 times, and 0 of 3 with the fix.

**Cause.** A change [probes again](recent-proof-hides-a-departure.md) only if its bucket has a new revision. The creation of an existing bucket wrote nothing.

**Fix.** A CreateBucket that finds a pending deletion stores the bucket again, so the deletion continues only if its client answers another probe. If the deletion comes first, the bucket is created.
Rejected: canceling the deletion as a PUT does, since a waiting client would get `BucketNotEmpty` for an empty bucket. With a read-only key, CreateBucket remains a read, like HeadBucket.

**Cost.** Two entries in the catalog's log for each such CreateBucket. A proxy without a lease also reads the deletion fence.

**Tests.** `TestRepeatedCreateBucketOutdatesTheProbeOfAPendingDeletion`, `TestCreateBucketReplacesAConcurrentlyDeletedBucket`.
