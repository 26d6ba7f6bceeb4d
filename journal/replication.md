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

## Delayed writes after a gap

The repetition in this section and under "Detailed rules" has since been [replaced by a registered run](bugs/delayed-write-revives-replica-key.md). Commit 93fb25c2 has it.

A review found that a cursor which skips events also skips the event that would fence a delayed write. A comparison writes nothing for a key that is equal or absent on both sides, so all keys are compared again 35 minutes later.

A first copy into an empty destination was exempt at first. But an earlier replicator's first PUT can still be delayed when its cursor is deleted, and the replica then kept a deleted object silently. Nothing shows that such a
replicator has existed, because its feed can be deleted too. Every first copy is now repeated, which costs one more comparison. `TestReplication/empty-destination` failed before.

A repetition that reaches such a key over an hour after its deletion finds no tombstone. It keeps the key, and counts it in `extra_keys` with a warning. Deleting it was rejected, because the key looks like the last copy of a lost object.

## Evidence

The simulator ran the 3,493 replica seeds among 9,000 seeds from 563579500005 on without a violation, and a script requires each of the four rules.

`TestReplicaMatchesHistoryUnderFaults` compared 112,109 reads of a replica 80 ms away with 19,184 acknowledged changes, through eight kinds of faults. With the rule `a stamped write replaces no newer content` disabled, it reports reversed keys.

## Rate and lag

`BenchmarkReplication` runs two clusters of 14 servers, the load, the replicator and a relay that adds 80 ms on one machine with 32 cores and one disk. The runs had 40,000 tiles, `--concurrency 2048`, and 8 s of
16,000 offered changes a second, of which 3 in 8 were overwrites. Each cell has three alternating runs.

| Measurement | Through the SDK | Direct requests |
|---|---|---|
| First copy, in seconds | 8.2, 6.4, 5.9 | 4.5, 4.1, 4.8 |
| Its best two seconds, in thousand keys per second | 5.6, 6.7, 7.1 | 9.8, 8.9, 10.5 |
| Its replicator, in CPU µs per key | 1,564, 1,411, 1,309 | 489, 421, 402 |
| Changes that the source completed, in thousands per second | 8.1, 9.5, 8.2 | 10.3, 12.7, 10.0 |
| Median lag in seconds | 4.6, 2.2, 1.6 | 3.2, 1.8, 2.6 |
| Highest lag in seconds | 6.7, 4.9, 3.6 | 5.2, 4.4, 4.6 |
| Replicator, in CPU µs per changed key | 1,121, 1,014, 930 | 425, 389, 400 |
| Destination's proxies, likewise | 585, 446, 422 | 500, 389, 455 |
| Destination's servers, likewise | 1,042, 668, 613 | 691, 581, 608 |
| Best two seconds of a backlog, in thousand keys per second | 7.0, 9.8, 6.2 | 9.3, 8.3, 5.7 |

The lag includes the seconds after the load, in which an idle feed's watermark is up to 4 s old.

The SDK's middleware was the largest single cost, so the requests for one key now use only its signer. The second column has three more changes, which were not timed separately. The collector of the replicator runs at 400%.
A first copy into an empty bucket omits the HEAD of the destination, which saves one of three requests. A merge of tags omits one read, whose gain is within the spread of the destination's rows.
The lag and the rate of a backlog did not change beyond their spread.

## What limits the rate

**The target of 32,000 changes a second cannot be reached, or offered, on one machine.** The replicator's own limit shows when it drains a backlog while the source is idle. These are three runs at 1b0a0aa1 of
`BenchmarkReplication -replication.keys 50000 -replication.rates 16000 -replication.duration 6s -replication.concurrency 6144`, with 80 ms between the sites. The CPU times are medians.

| Phase | Thousand keys a second | Busy cores | CPU-µs per key: replicator | Destination's proxies | Its servers | Source | Relay |
|---|---|---|---|---|---|---|---|
| First copy | 7.8, 10.3, 8.8 | 24, 25, 18 | 495 | 567 | 717 | 367 | 239 |
| Backlog of overwrites | 4.1, 10.0, 4.9 | 11, 24, 13 | 483 | 592 | 925 | 380 | 204 |
| Backlog of tag updates | 19.1, 19.3, 20.8 | 23, 24, 24 | 316 | 208 | 350 | 183 | 119 |

**The processors limit the tag updates and the best run of the overwrites.** The main job at its capacity also keeps only about 24 cores busy. Without the relay, 12,000 overwrites and 20,000 tag updates a second would take 50 cores if the feed merged none:
12 for the replicator, 29 for the destination, and 8 for the reads of the source, which needs 13 more for the changes themselves. No process dominates, and the replicator has a quarter, so no small change closes the gap.
The largest part is that a stamped PUT is a conditional write. A request with a batch of tag updates, and a merge without a reservation, are the next things to try.

**The disk that both clusters share probably limits the other two runs.** Their cores were mostly idle, and directly before them the source alone had overwritten only 9,000 and 19,000 keys in 3 s, against 37,000 in the best run. No run has isolated the disk.
Of 16,000 offered changes a second, the source completed 7,700 to 8,900 beside its replica. The lag then had a median of 2.3 to 2.7 s, and was at most 4.5, 5.1 and 3.6 s.

The concurrency is a further limit. At 80 ms and about 50 ms of work for a key, the default of 512 allows 3,900 keys a second. With 6,144, the destination answered some writes with `SlowDown` in two of the three runs, and those were retried.

`scripts/time-feed-and-versions` runs `ecstore replicate --until-current` between two buckets of one cluster. It took 6.1 to 7.2 s for one key, 7.2 to 8.2 s for one object of 1 GiB, and 10.3 to 11.3 s for 40,000 keys.
The fixed part is the wait for a watermark, which an idle feed stores every 3 s. The parts of a multipart object are sent one after another, so each costs a round trip between the sites.

## Detailed rules

### Delayed writes after a comparison

After a failed attempt, a comparison also writes a state that looks equal, unless the destination has its stamp. The failed write could otherwise still take effect, with a state that the source had in between.

This protection rests on the event of the later change. After lost events, and after every first copy, the replicator therefore compares all keys again 35 minutes later,
when every earlier signature has expired even with the largest clock skew. The time is stored with the cursor, so it survives a crash.
If the source has reclaimed the tombstone of a deleted key by then, the repetition keeps the key and reports it as extra, because it cannot tell it from one that the source has lost.
