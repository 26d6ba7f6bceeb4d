# Old disks brought back a deleted object

**Found by** the simulator ([a rollback that outlives its server](../simulator.md#a-rollback-that-outlives-its-server)). After a tombstone had been reclaimed and all servers had restarted, six disks from before
the DELETE outvoted the eight others. An inherited slot counts as its predecessor's disk.

**Cause.** More than 5 servers with a marker were believed, whatever the others reported. A server without a record could not say whether it had deleted the object or had missed it.

**First fix, which still applies below cluster version 3.** Without a voter that has the marker, 7 servers that have no record and a reclaimed timestamp at least as new make the key answer 503. An acknowledged version is absent from
at most 4 + 2 servers within its tolerated losses, so none of those is refused. The object still returned with 8 old disks, or with 6 and two other servers down, and 5 to 7 blocked its key until it was written or deleted.

**A failed attempt** let one server that has reclaimed a later tombstone contradict the markers. Both cases then answered 503. But so did an acknowledged object that 4 servers had missed, after a
restart of all with 4 others down and no disk lost (`TestObjectThatFourReclaimingServersMissedStaysReadable`). No rule on those replies can serve that one and refuse the others.

**Fix.** Each server stores and reports a [marker floor](../../docs/design/recovery.md#marker-watermark), up to which its disk has the marker of every live key. One server without a record contradicts any number of markers below its floor,
and five prove the key absent, after which catch-up removes the markers. One does not suffice for that removal, because a resumed virtual machine can be a voter without the markers.

A floor that spreads with every scan, like the other three, was rejected: an old disk would learn it without having the markers. Tombstones do not wait for the floor, since one unrepaired key would then keep them all.

**Cost.** Up to 9 bytes in a stored view, a scan reply and a reply about an absent key. In a partition with deletes, each server sends 14 probes and lists 5 backlogs before it reclaims above its floor.

**What remains.** If 10 old disks are the only servers that reply, they are a consistent earlier cluster, and only state outside the partition could show the rollback. With 10 or more and a newer one, the key answers 503 until it is written or deleted.
A server whose comparison has failed, as while it abstains on a key, has a lower floor until a retry succeeds. If no server that replies has a floor, the first fix applies.

**Tests:** `TestOldDisksBringBackNoDeletedObject` and `TestSixOrSevenOldDisksBringBackNoDeletedObject` in the simulator, which also checks every floor after each disk write of every seed. `TestEightOldDisksBringBackNoDeletedObject`
runs real servers and stores in one process. The reclaim age of an hour cannot be configured, so there is none with separate processes.
`TestTenOldDisksBringBackADeletedObjectOnlyIfNoOtherReplies` shows the [limit](../stated-limits.md) of 10 old disks.
