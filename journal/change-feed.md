# The change feed

## Problem

Nothing told users which tiles had changed. A CDN served an overwritten tile until it expired, and a backup had to read every object. `mc watch` failed with "signature does not match".
The feed had to miss nothing, add no round and no fsync to a write, cost the main job at most 5%, and have a lag of at most 2 s at the 99th percentile.

## Where the events come from

| Option | Result |
|---|---|
| The proxy of a write queues its event | Not built. A crash between the commit and the queue loses the event, and so does a failed write that repair commits later. A durable intent before the commit costs every write a synced round |
| Each storage server logs its changes | Not built. It stores every event 14 times, on disks that can be lost or rolled back, and a server does not know which states are committed |
| **A reader follows the lists that catch-up already uses** | Chosen. Writes are unchanged. The price is that events are states, so changes within a second are merged |

## The invariant of a cursor

The first design came from a model of one partition. It read an unconfirmed key until a deadline had passed, and then dropped it, on the grounds that a later commit would confirm the record and so list it again. Positions had to age
for a deadline before they became cursors. The model found no miss in 20,000 schedules.

That design has a hole, which was found by reasoning and which the model could not show, because its repair confirmed a key on all servers at one instant. A write-back commits a failed write without changing the servers that already have its marker, and its
confirms can be lost or arrive in any order. A confirm can then reach the servers that are not sources, their sampled positions pass it, and the sources change before it reaches the others.

The built invariant speaks only of confirmed records. A new source lists its unconfirmed records from the backlog, and the reader asks for them until they are decided. That needs no deadline and no clock.
`TestFeedFindsALateCommitOnOtherServers` and `TestFeedFindsAnUnconfirmedWriteBeforeItsCursor` require its two halves.

## Events in order

The first design logged any confirmed state of any source, and left the order to the consumer's sequencer. `mc mirror --watch --remove` has no use for a sequencer: an old tombstone from a lagging source would make it delete a live object.

| Option | Result |
|---|---|
| Read every key that not all five sources list | Not built. With one lagging source, that is every key of its partitions |
| **Ask the five sources for those keys in one message each, and read only what remains** | Chosen. Each event is then current, so the events of a key never go back |

The query waits 100 ms, which has a second use. A landed fragment changes a record, so a scan during a PUT lists the old version. Without the wait, each such PUT would also report its predecessor as created.

## Noticing a lost deletion

| Option | Result |
|---|---|
| A server compares the cursor with its last reclaimed sequence, as for catch-up | Rejected. A server that only learns of a reclaim in catch-up raises that sequence to its end. After a power failure during first writes, all 14 can do so, and every cursor would expire without a loss |
| The age of the checkpoint, since no tombstone is reclaimed within an hour | Rejected. After a restart of all processes only wall clocks know that age, and an outage of an hour would expire the cursors |
| A hold on each server's disk | Rejected. It is a new stored element, and a wiped disk loses it anyway |
| **Compare reclaimed timestamps, and keep the hold in memory** | Chosen. Timestamps mean the same on every disk, and catch-up already carries them |

## The log

A segment is created conditionally, which costs four round trips, but makes the log its own fence. No lease is needed, and a paused owner can only repeat events.

One log for all feeds would have saved writes. But a consumer of a small bucket would have read the events of the largest one, and the longest retention would have applied to all. The scans and the checkpoint are shared, and the logs are not.

The segment numbers first began at 0. A checkpoint that is lost with its disks would then have restarted them, and a cursor beyond the new end would have waited in silence while its watermark advanced. A log now begins at the present millisecond.

## Purging a cache

Open-source nginx cannot purge an entry, so the example uses Varnish. Its `return (purge)` skips a fetch that is still waiting for its response. If that fetch has read the old version, the cache keeps it for the whole lifetime.
`testPurgeDuringAFetch` shows that. The configuration instead gives the purge an ordinary lookup that cannot hit, which waits for the fetch.

## The signature of mc

`mc watch` repeats the parameter `events`. Signature Version 4 sorts the values of a repeated parameter, and minio-go does not. The verifier now tries that form after the standard one.

## Evidence

The simulator (e57b0dd8) ran the 59,679 seeds with a feed among 420010001 to 420370000 without a violation, and a script requires each of the 17 rules.
`TestFeedMatchesHistoryUnderFaults` found each of 123,200 acknowledged changes, or a newer state of its key, through eight kinds of faults on real processes.

The benchmark is `TILE_KEYS=50000 tiles@1024c:3:10` on 32 idle cores, at db1ae8be with `--feed` and at f95a5c5c without. Each cell has three runs.

| Partitions | Feed | Thousand operations per second | CPU µs per operation |
|---|---|---|---|
| 128 | No | 64.2, 68.4, 84.4 | 299, 258, 232 |
| 128 | Yes | 84.6, 91.5, 88.7 | 247, 230, 232 |
| 4,096 | No | 69.9, 70.5, 70.2 | 272, 263, 263 |
| 4,096 | Yes | 79.0, 86.8, 86.2 | 263, 246, 249 |

The feed delivered 16,600 to 18,500 events per second, with a median lag of 0.79 to 0.82 s and a p99 of 1.34 to 1.38 s.

The runs with a feed were faster, so this comparison is confounded and does not isolate the cost. They pause for 2 to 3 s after the preload while the feed starts, and the reader is a second writing tenant. Either may change the write limiter.

A second comparison (9e4f187f with `--feed`, c47dfc9d without, 128 partitions) ran `TILE_KEYS=20000 tiles@1000c:1:2,1024c:2:8,55000:1:6`, so that the measured loads do not follow the preload.

| Measurement | Without a feed | With a feed |
|---|---|---|
| Closed loop: thousand operations per second | 67.6, 86.0, 94.5 | 88.1, 85.7, 96.9 |
| Closed loop: CPU µs per operation | 275, 229, 215 | 231, 229, 212 |
| Closed loop: p99 of the lag in s | | 1.29, 1.33, 1.29 |
| 55,000 per second: CPU µs per operation | 318, 313, 318 | 314, 321, 313 |
| 55,000 per second: p99 of GETs in ms | 13.2, 5.1, 4.8 | 20.0, 5.9, 7.0 |
| 55,000 per second: p99 of writes in ms | 118, 20, 17 | 81, 21, 52 |

The cost in throughput and CPU is below the noise of the host, also in a [comparison within one build](audit-and-quotas.md#cost-of-each-feature). The p99 of GETs at the fixed rate was higher with a feed in all three pairs.

In CPU profiles on 4 shared cores, the feed took 2.5% of a proxy and 1% of a server with 128 partitions. With 4,096 partitions and only 8,600 operations per second it took 6.6% and 13%, because the scans cost about a quarter of a core whatever the load.

Every consumer reads and decodes every segment. With 3,000 operations per second on 4 shared cores, 4,000 streams whose prefixes matched nothing raised the p99 of GET from 20 to 24 ms, and that of the lag from 1.2 to 6.3 s.
Before the prefix was compared in the decoder, that lag was 7.6 and 11.8 s in two runs. Polling 150 idle feeds for their consumers cost a proxy 0.65 cores, for 16,000 reads a second. An idle log of one of many feeds is now polled once a second, which leaves 2,400 reads and can add 0.85 s to its first event.

| Condition, on 4 shared cores | p99 of the lag |
|---|---|
| 3 servers lag by 200 ms | 1.2 s |
| 4 servers restart | 1.4 s, at most 6.2 s |
| 3 servers are paused | 3.2 s |
| Writers overload the cluster (`rerender`) | 8.5 s |

## The false lag of a new feed

With eight proxies, a new feed reported a lag of 11.1 s directly after `enable` in five of five runs. A watermark is limited to the date of its checkpoint, and a conditional write that sees an unfinished one, such as the
losing claim of another proxy, is dated 9 s before that. A checkpoint now asks for a date that is no earlier than its watermark, which the servers' time still limits. The same runs then reported the 2 to 4 s of any idle feed. The test is `TestNewFeedHasNoLagBesideLosingClaims`.

## Detailed rules

### An interrupted conditional delete

The completeness of the released tombstones rests on repair in one case. A conditional delete that was proposed and interrupted keeps the time of its ballot, and could be finished after the watermark has passed that time. But a watermark rises only in steps of 3 minutes
at which all 14 slots vote, and repair then finishes a ballot within 24 s.

### The released timestamp

The released timestamp is the [reclaim watermark](../docs/design/conditional-writes.md#absent-keys) that the sources reported at least a deadline before a complete round. No delete at or below that watermark is committed later: an unconditional one is decided before the watermark
rises, and a conditional one carries the time of its ballot, which is above the watermark.

### The start, the expiry and the polling of a log

**A feed starts when all 16 checkpoints list it,** and the request that enables it waits for that. A checkpoint has the number of its catalog, so that a proxy with an older one cannot claim it and skip the new feed.

**A segment is deleted only after the checkpoint has expired it.** A consumer can therefore tell an expired cursor from a segment that has yet to be written. A new log begins with a number above those of
any earlier one, so the loss of a checkpoint expires the cursors too. `ecstore repair accept-loss` deletes all checkpoints for that purpose, and each owner deletes the segments below its log once an hour.
The records of an ended feed are collected once a current catalog lacks its ID.

A consumer's cursor has the next segment number and the feed watermark of each shard. Those only rise, so each is limited to the servers' time of the record that has it, in case the owner's clock was ahead.
A proxy looks for the next segments every 150 ms while a feed has consumers, however many they are. If more than 15 feeds have consumers, it polls an idle log less often, down to once a second.

### Types of events

A tag update can follow a PUT within one round, and must not hide it from a consumer that ignores tags. A state therefore counts as a tag update only if its **content**, which is all but the tags, is known to be logged. The reader knows that from its memory of recent
events, or because a source had confirmed the content at its cursor in the checkpoint. For that, each server keeps the position of each key's latest new content in a hash table of 512 KiB. A collision only reports a tag update as a creation.
