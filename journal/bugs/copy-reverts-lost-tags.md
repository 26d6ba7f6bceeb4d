# A backup run replaced newer tags by the older ones of a source that had lost them

**Found by** a tester (a model).

**How it showed.** Tags were updated while four servers were down, and backed up. The other ten disks were lost. The next run gave 13 to 21 of 60 copies their old tags again, and named none of them.

**Cause.** Only newer content counted as a lost change. Later tags were taken for those of a client of the destination, which a run corrects.

| Option | Result |
|---|---|
| Fail every key with later tags | Rejected. One tag update in a backup, or in a former primary whose clocks are ahead, would fail its key in every run. |
| Compare the ages of the tags | Rejected. Both kinds are younger than the source's. |
| Mark a merge in its timestamp | Rejected. The stored stamp would no longer equal the source's. |
| **Mark a local update** | Chosen. Its random writer ends with 20 bits of a checksum of the cluster and the key. Every release treats the writer as opaque, so no format changes. |

**Fix.** Later tags without that mark fail the key, and `--only-lost` restores them. `--overwrite` replaces them, which an update from before this fix needs.

**Cost.** Two hashes for each tag update. Two concurrent updates of a key with the same nanosecond now differ in 44 random bits instead of 64. One lost update in a million has the mark by chance, and is still reverted (`TestKnownIssueMergedTagsLookLocalAfterAChecksumCollision`).

**Tests.** `TestReplication/lost-tags`, `TestTagsReplaceLaterOnesOfAClientOfTheReplica`, `TestGuides/modified`.
