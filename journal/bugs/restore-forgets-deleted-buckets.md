# A restore kept the objects of deleted buckets for ever

**Found by** reading the code. The objects are those of writes that raced with DeleteBucket and failed.

**Cause.** The [record of a deletion](../bucket-deletion.md#objects-of-deleted-buckets) was only in etcd, and a restore discards it.

**Fix.** From cluster version 3, the proxy also stores a record on the storage servers after the deletion. It counts only while the catalog has the end of the log and lacks the bucket,
so a bucket that a forced resume revives is safe. That costs one empty object per deletion, and one read per collection and unknown prefix.

**Open.** A deletion at cluster version 1 has no record. One at version 2, or whose second record failed, loses its only one in a restore. Such a prefix is in the same state as that of
a live bucket which a restore at version 1, or a forced resume, has lost: objects, no bucket, and possibly the fence of a canceled deletion. Collecting one would delete the acknowledged objects of the other.
A record before the deletion has the same fault as the fence.

**Tests.** `TestDeletedPrefixOutlastsARestore`, and the expected failure `TestKnownIssueRestoreForgetsADeletionThatTheServersHaveNotRecorded`.
