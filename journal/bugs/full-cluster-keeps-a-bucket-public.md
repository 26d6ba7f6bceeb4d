# A full cluster could not make a bucket private, or accept a loss

**Found by** a tester (a model), on real processes with disks of 64 MiB.

**Symptom.** Once tag updates had used their reserve, DeleteBucketPolicy got 503, so anonymous reads continued. `repair accept-loss` exited with 1.

**Cause.** The snapshot of the catalog's log did not fit. Proxies then refused every change of a bucket, and `accept-loss` always wrote a snapshot.

**Fix.** The removal of a policy or a public ACL is exempt. Neither can be set again meanwhile, so that adds at most two entries per bucket.
`accept-loss` ignores the lack of space if the log has no gap.

**Second fix.** The entry of a bucket with 48 KB of CORS rules was still refused, in 10 of 10 attempts, because each entry held the whole bucket. From version 5, the entry of a change that only removes
the policy or the public ACL names just that removal. Splitting every bucket into one record for each setting would have changed all entries for this one case.

**Still open.** A record with fragments above 1 KiB is refused until there is space. That is the checkpoint which replaces a lost entry.
The partitions become writable before that step, so the operator can delete objects and repeat the command. [A larger share of the reserve](bucket-changes-exhaust-the-reserve.md) for such records made tag updates fail, and no fixed reserve holds a catalog of any size.
DeleteBucket stays refused too, because each canceled attempt would add entries.

**Tests.** `TestEntryThatMakesALargeBucketPrivateIsSmall`, `TestBucketChangesStopWhileTheSnapshotLacksSpace`, `TestAcceptedLossNeedsNoSpaceForALogWithoutGaps`, and the expected failure `TestKnownIssueFullServersRefuseTheRepairOfTheLog`.
