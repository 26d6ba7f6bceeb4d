# A delayed write brought a deleted object back in the replica

**Found by** a tester (a model), from the stated limits of replication.

**How it showed.** A relay held a PUT of the replicator, and the key was deleted. The replica served the object again if the feed had lost that event, or if its disks had been full during the deletion.

**Cause.** A comparison writes no stamp for a key that is absent on both sides. Full disks refused the stamped marker, and the tombstone in its place had no stamp.

**Fix.** The replicator's writes have the token of a copy run, and each comparison registers a new run first. That replaces the second comparison after 35 minutes, which had only corrected the key afterwards, and not at all once
its tombstone was reclaimed. Full disks accept the marker that replaces an object. The unconditional write of an unreadable key checks that key again after its body.

| Option | Result |
|---|---|
| Write a marker for every absent key | Impossible, because no listing has the key. |
| Register a run at each start | Rejected. A registration needs space, and a full replica must still take deletions. A start adopts the newest token instead. |
| Register a run after a deletion without a marker | Rejected for the same reason. |
| Use the token as `ecstore copy` does | Each write would read the record of runs, and probe its client across the sites. Writes share that read for 250 ms, and a replicator omits the probe. |

**Cost.** A comparison starts 6 s later, and happens once instead of twice. No write reaches a bucket whose record of runs is unavailable. On a full disk, an empty upload can land on an existing object.
The effect on the rate of replication has not been measured.

**Tests.** `TestReplication/lost-events`, `empty-destination`, `nonempty-destination` and `earlier-release`, `TestFullDiskAcceptsTheStampedMarkerOfAnObject`, `TestStampedDeletionNeverLeavesATombstone`,
`TestSharedReadEndsWithinTheStartDelayAndRefusesNoNewToken`.
