# A full cluster could not make a bucket private, or accept a loss

**Found by** a tester (a model), on real processes with disks of 64 MiB.

**Symptom.** Once tag updates had used their reserve, DeleteBucketPolicy got 503, so anonymous reads continued. `repair accept-loss` exited with 1.

**Cause.** The snapshot of the catalog's log did not fit. Proxies then refused every change of a bucket, and `accept-loss` always wrote a snapshot.

**Fix.** The removal of a policy or a public ACL is exempt. Neither can be set again meanwhile, so that adds at most two entries per bucket.
`accept-loss` ignores the lack of space if the log has no gap.

**Still open.** A record with fragments above 1 KiB is refused until there is space. That is the checkpoint which replaces a lost entry, and the entry of a bucket with large settings.
The partitions become writable before that step, so the operator can delete objects and repeat the command. [A larger share of the reserve](bucket-changes-exhaust-the-reserve.md) for such records made tag updates fail, and no fixed reserve holds a catalog of any size.
DeleteBucket stays refused too, because each canceled attempt would add entries.

**Tests.** `TestBucketChangesStopWhileTheSnapshotLacksSpace`, `TestAcceptedLossNeedsNoSpaceForALogWithoutGaps`, and the expected failure `TestKnownIssueFullServersRefuseTheRepairOfTheLog`.
