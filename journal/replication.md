# Replication

## Problem

A second site was kept by `ecstore copy`, which reads every object in each run. After a failover the site refused the users' keys and anonymous reads, and a failback replaced a newer tile with an older one and exited with 0.
The replica had to stay within 5 s at 12,000 overwrites and 20,000 tag updates a second, and never move a key backwards.

## The order of writes

| Option | Result |
|---|---|
| `If-Match` and a second comparison, as `ecstore copy` did | Kept only for other stores. It takes five requests for each change, and a delayed write can revert tags or equal bytes until the comparison. |
| Write with the source's own data timestamp, without a condition | Not built. It would cost a plain PUT. But a write below the watermarks or the reclaimed tombstones of the destination breaks the rules of conditional writes and of collection. |
| A stamp of a generation and the sequencer | The first design. A comparison after a gap took the next generation, and so would have replaced the last copy of an object by the older state of a source that had lost it. Runs for different prefixes also had no common order. |
| **A stamp of the key's origin and the sequencer** | Chosen. It needs no shared counter. Another source always wins, the same source never goes back, and a repair names the stamp that it has seen. |

The timestamp of the tags is a part of the stored stamp, and not the initial value of the tag register, because a multipart completion cannot set that register's timestamp.

A deletion first took the sequencer of its event. An event can be much older than a state that an earlier comparison has copied, so the replicator now reads the source for every event, and the 404 has the tombstone's stamp.

Stamps were expected to replace the registration of copy runs. They do not: MinIO and Swift have none, and a run that finds a key absent on both sides writes nothing that could stop an earlier run's delayed PUT.
The comparison after a write, the record of a changed ETag and the probe for an overlap are skipped between two clusters, but stay for the other stores that the guides promise.

## The direction

The first design stopped the old replicator only by the revocation of its key. That remains the fence for delayed writes. But a service that restarts with A would have had nothing else in its way, so the roles are also stored, as cursors.
The same cursor gives the failback its start, so it needs no listing.

Lifecycle rules were first to be copied as they are. The replica would then have gone on expiring objects after the source had dropped a rule, and no event would have restored them. They are stored disabled, under IDs from which a promotion restores them without the source.

## Evidence

The simulator ran the 3,493 replica seeds among 9,000 seeds from 563579500005 on without a violation, and a script requires each of the four rules.

`TestReplicaMatchesHistoryUnderFaults` compared 112,109 reads of a replica 80 ms away with 19,184 acknowledged changes, through eight kinds of faults. With the rule `a stamped write replaces no newer content` disabled, it reports reversed keys.

