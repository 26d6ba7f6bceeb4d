# Six old disks brought back a deleted object

**Found by** the simulator ([a rollback that outlives its server](simulator.md#a-rollback-that-outlives-its-server)). After a tombstone had been reclaimed and all servers had restarted, six disks from before
the DELETE outvoted the eight others. An inherited slot counts as its predecessor's disk.

**Cause.** More than 5 servers with a marker were believed, whatever the others reported.

**Fix.** Without a voter that has the marker, 7 servers that have no record and a reclaimed timestamp at least as new now make the key answer 503 until it is written or deleted again. An acknowledged version is absent from
at most 4 + 2 servers within its tolerated losses, so none of those is refused.

**What remains.** With 8 or more old disks, or with 6 and two other servers down, the object still returns. Those reports are identical to the ones of a live object that 4 servers missed and 2 lost, which must be served.
Fourteen old disks are a consistent earlier cluster, so only state outside the partition could show the rollback.
For the same reason 5 to 7 old disks cause a 503 and not a 404: an acknowledged version can have as few markers after 5 rollbacks.

**A failed attempt** let one server that has reclaimed a later tombstone contradict the markers. Both cases then answered 503. But so did an acknowledged object that 4 servers had missed, after a
restart of all with 4 others down and no disk lost (`TestObjectThatFourReclaimingServersMissedStaysReadable`). No rule on the present replies can serve that one and refuse the others.

**Not built.** A server could store and report a second timestamp, below which its disk has had the marker of every live key. That needs a new field on the disk and in two replies, and floors that wait
until every live marker is on all 14 slots. The present floors do not, so their stored values could not be used.

**Cost.** A version that has lost 3 of its 10 markers is refused in that state, even if a whole copy survives. No seed of 25,000 met it.

**Test:** `TestSixOrSevenOldDisksBringBackNoDeletedObject`. `TestKnownIssueOldDisksBringBackADeletedObject` and `TestKnownIssueFiveOldDisksBlockADeletedKey` are expected failures. The reclaim age of an hour cannot be configured, so there is none with processes.
