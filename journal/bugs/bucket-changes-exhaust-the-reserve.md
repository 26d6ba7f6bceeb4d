# On full disks, bucket changes exhausted the reserve of tag updates

**Found by** a tester (a model), on real processes with disks of 64 MiB.

**Symptom.** After 256 to 280 buckets had each been given 58 KiB of CORS rules, tag updates got 503, and the catalog's log could not be trimmed.

**Cause.** So that a revocation fits, every record of the catalog had the space class of catch-up, whose floor is below that of tag updates.

**Fix.** A fragment record of the catalog above 1 KiB has a floor above that of tag updates. Revocations keep theirs.
A proxy also refuses changes of buckets while the log cannot be trimmed for lack of space.
The floor alone, with or without an exemption for the snapshot, did not suffice: tag updates still got 503 after further changes of bucket tags.

**Cost.** On full disks, changes of buckets are refused earlier, including deletions, but [not the removal of a policy](full-cluster-keeps-a-bucket-public.md). The 256 retained entries can still take up to 1 KiB of fragment each from the reserve, as tag updates themselves can.
On a full store of 32 MiB, 256 fragments of 30 or 900 bytes were accepted, and after them a revocation and a tag update.

**Tests.** `TestBucketChangesStopWhileTheSnapshotLacksSpace`, `TestLargeEntriesOfTheCatalogLeaveTheReserveOfUpdates`.
