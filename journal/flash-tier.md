# A flash tier beside a hard disk

## Problem

Over 95% of the customer's bytes are in large layers, and SSDs for all of them cost three times as much as hard disks. A store on a hard disk alone spends its seeks on the smallest requests.
On 14 emulated disks, 147 tile operations a second already kept the disks 37% busy, at 1.75 read seeks and 2.6 write seeks each. A 2 MB PUT took 16.8 seeks, because each of its rounds syncs 14 logs.

## The emulator

| Option | Result |
|---|---|
| Images served through FUSE, under loop devices and ext4 | The first prototype. It includes the real file system, but needs root, leaves mounts behind after a crash, and evicts the page cache only periodically. |
| A wrapper of the engine's file calls | Chosen. It needs no privilege, so unit tests assert on its seek counts. It charges one more seek for the journal when a synced file has grown. |

The two agree where they overlap. The prototype measured 144 GETs of 2 MB a second at 10 seeks, and the wrapper 144 to 147 at 10.5. Without flash, the wrapper is the milder one:
it counts 16.8 seeks for a 2 MB PUT where ext4 took 26, although the rounds of a PUT have changed in between.

## Design

Everything lands on flash, and a move to the hard disk is a copy of compaction. That copy needs no log record and is durable with the next checkpoint, so the tiers add no new crash rule.

| Question | Chosen | Rejected, without a measurement |
|---|---|---|
| Where does a large record land? | In the log on flash | On the hard disk directly. That saves flash writes, but each acknowledgement would wait for two seeks behind the queued reads. |
| How does the mover find large records? | It scans each sealed log segment once, and the index remembers that. | A flag set by the committer, which needs a hook in the hottest path and another in the replay. A separate landing log, which needs a second sync per group. |
| Who moves them? | A goroutine of its own | The compactor of the flash, as in the prototype. A stalled hard disk would then stop the compaction of tiles, and fill the flash. |
| What if the hard disk is behind? | Large fragments are refused above a backlog of an eighth of the quota. | Refusing everything at a full quota, which lets the layers stop the tiles. |
| What about the tiles of a converted store? | The same scan runs in the other direction, and moves them to flash. | Leaving them until they are overwritten, which the cold ones never are. |
| Which records are large? | Those of blobs, and of objects above 256 KiB | A threshold of bytes alone. The short last piece of a blob and its composition record would stay on flash, and the loss of that device would damage nearly every large fragment. |
| When do small records leave the flash? | Above 60% of the quota | At 75%, as first planned. Their garbage of 20% and the backlog would then exceed the quota. Two thirds [proved too much](bugs/retired-records-fill-the-flash.md) as well. |
| How is a lost flash device told from an unmounted one? | The operator creates `REPLACE_FLASH`, which the start consumes. | A flag, which stays in a unit file. The file `REBUILD`, which an interrupted conversion can leave behind. |

The conversion commits by a line in `FORMAT` that ba600c4 refuses; that release was started on a converted store, and changed no file. A flash directory is therefore refused below cluster version 4, where a rollback must remain possible.

## Results

The [sizing page](../docs/operator/sizing.md#hard-disks) has the rates. With the block layout on both sides, the flash tier by itself changes these counts per operation:

| Operation | Hard disk alone | With flash |
|---|---|---|
| Tile mix | 1.75 read seeks and 2.6 write seeks | None |
| 2 MB PUT | 16.8 seeks | 0.7 |
| 2 MB GET | 10.6 seeks | 10.5 |

The tiles' p99 beside large objects was 1.3 to 1.9 times that of the same run without them in the least disturbed of three runs, and up to 3.8 times in the others. In three later runs on a quiet host it was 1.0 to 1.9 times, except beside 200 PUTs a second: 2.2, 2.4 and 1.8.
The mover then never paused within a round, because its time slice counted a record of 200 KB as one microsecond. That is corrected, and the [next section](#what-the-slowest-tile-gets-wait-for) has later runs.

The tiers cost a server with one SSD nothing that can be measured. Builds from before (06df7715) and after (ffe29a45) got the messages of `BenchmarkPeakMessages` at the same time, and the later one took 0.98, 0.99, 1.01 and 0.99 times the CPU time.
Whole clusters on 12 cores, beside other benchmarks, answered 14,300, 14,500 and 17,500 tile operations a second before, and 12,300, 14,600 and 16,100 after. The one that ran first won each pair. For PUTs of 2 MB they had 217, 269 and 350 against 218, 302 and 307.

Uniform overwrites of 600 objects of 2 MB write the hard disks 1.67 times per byte, and take 72 ms of disk time each, with bulk segments of 16 MiB. A unit test has 1.57, and exceeds its limit of 2 with the 20% of garbage of an SSD. Compaction keeps the 50% on an idle server too, because a trickle of
overwrites would otherwise be copied about five times (arithmetic).

A checked load ran through six power losses of all servers, on two ext4 images that were shut down without a flush. The first preceded the conversion, the second fell into the moves that follow it, and three servers lost their flash before the fourth.
The quota was 64 MiB, of which over 90% came to be used. The history of 114,186 operations had no violation, and all 6,000 objects ended with 14 fragments.

## What the slowest tile GETs wait for

A temporary build logged the time of each step of every tile GET, in the proxies and in the servers. The tiles ran at 5,000 operations a second on 32 idle AMD EPYC cores, alone or beside 200 PUTs of 2 MB a second, for 4 s at a time.
The cells are mean microseconds of the GETs from the 98th to the 99.8th percentile of the time in the proxy, along the reply that completed each.

| Step | Flash on tmpfs: alone | Beside PUTs, two runs | Flash on the SSD, three times the `GOMAXPROCS`: alone | Beside PUTs, two runs |
|---|---|---|---|---|
| From admission to the first request | 70 | 17, 518 | 103 | 32, 14 |
| Until a later request, such as a hedge | 6 | 202, 54 | 3 | 653, 574 |
| From that request to the server's handler | 1,195 | 2,645, 2,676 | 1,841 | 2,973, 2,890 |
| In the server, with its read | 168 | 102, 139 | 50 | 10, 81 |
| From the reply to the proxy's handler | 470 | 563, 616 | 490 | 977, 1,312 |
| The rest of the proxy | 112 | 88, 101 | 87 | 100, 97 |
| p99 at the client, ms | 2.7 | 4.8, 5.1 | 3.5 | 6.0, 6.5 |
| p99 of the generator's own lateness, ms | 0.7 | 1.3, 1.5 | 0.9 | 1.9, 2.3 |

The slowest GETs wait for neither a disk nor a lock of the store. They wait for a thread to run: the proxy's flusher, or the server's loop. The generator is a process of its own, and its timers are late by the same factor.
More processors for Go change nothing, and neither does a sweep interval of 0, with which the p99 was 4.5 and 6.0 ms. That leaves the run queues of the kernel, which packs threads onto few of these virtual processors (`sched_vcpu_pack`).
A thread that wakes there can wait for the 3 ms in which another one computes the MD5 of 2 MB.

Three runs of f4fd9d41 without that log confirmed it. In a control, four unrelated processes computed the MD5 of 2 MB at random times, for about 60% of a core each, and the cluster got no large PUT.

| Beside the tiles | p99 of their GETs, ms | p99 of their writes, ms |
|---|---|---|
| Nothing | 3.6, 3.7, 2.8 | 9, 12, 8 |
| 200 PUTs of 2 MB a second | 5.2, 5.1, 5.1 | 16, 16, 19 |
| The control | 4.7, 5.4, 4.4 | 11, 15, 10 |

The control delays the GETs about as much as the PUTs do. By `schedstat`, the threads of the cluster waited in a run queue for as long as they ran, even with the tiles alone. The GETs are within twice their p99 in every run, so no code was changed.
The writes exceed that in one run. They share their groups and the one virtual SSD with 560 MB/s of large records, which is the probable cause; their steps were not logged.

The first cluster with the temporary build is left out. In four of its five runs, 1 to 2% of the GETs waited 17 to 25 ms before their first request, with or without the PUTs. The probable cause is the log of the temporary build, which grew in untouched memory
under a mutex that each GET takes at that step.

## A small quota

With a quota of 64 MiB and unthrottled large PUTs on emulated disks, the directory reached 77 MB, and up to a tenth of the PUTs got 503. There were three causes. The rows are cumulative, with one run each of 2 MB PUTs from 128 clients on four busy cores.

| Change | Largest directory, MB | Servers' CPU-ms per PUT |
|---|---|---|
| None | 77 | 28 |
| Free files counted as spare space, but stayed while other files grew. A growing segment now deletes them. The backlog now also delays acknowledgements before it refuses anything. | 67, within the quota | 36 |
| One group can be twenty segments long. Its file was recycled for a short segment, which then counted as garbage and was compacted at once. Such a file is now deleted. | 34 | 12 |

After the last change, no PUT of 2 MB, 8 MiB or 32 MiB was refused, and the rate had doubled. Holding the requests instead of their replies would need their memory, and would reorder them with barriers. Not reading the socket would also stop the other disks of a host.

`scripts/check-power-loss` now repeats the run through power losses. Six of them, with three lost flash directories, left no violation in 11,800 measured answers. With a build that omits the log's sync, the cluster does not start again after the first.

## The scrub

A scrub in key order takes 2.1 seeks per tile. Reading segments in order is simple, but a segment does not say which records are live, and damage can erase a record without a trace. The scrub therefore counts: it starts from the segment's live bytes,
and subtracts each record that it verifies or that dies meanwhile. A remainder makes the segment a suspect, and only then are the keys searched. Comparing the totals afterwards would not do, because a record that dies during the scan can hide a lost one.
A unit test requires at most one seek per segment.

## What went wrong on the way

- The first mover left the store "overloaded" for good on a full hard disk. Padding counted as garbage, so the disk never counted as full, and compaction could not free it. A hard disk is now also full when compaction has nothing left to do.
- Compaction on flash can copy a large record before the mover has taken it. The record then stayed in an open segment, which the mover skips. A test found that only on an overloaded machine.
- The reads of the hard disk got their own workers, but the verification of an unconfirmed version still ran on those of the tiles. The first test of that separation found it.
- Ranges first reached only 553 to 706 a second with the disks 80% busy, and hedged reads were blamed. The load had four objects, and only 10 of an object's 14 disks have data. With 64 objects the disks are evenly busy.

## Detailed rules

### When records move between the tiers

| Condition | Effect |
|---|---|
| A segment of the log is sealed. | Its large records move to the hard disk. An idle server seals its log for that. |
| The backlog exceeds a sixteenth of the quota, or garbage takes over a third while less than a third is free. | The acknowledgement of each large record waits until that has ended, for up to 500 ms. Uploads and rebuilds then slow down to the rate of the hard disk. |
| The backlog exceeds a third of the quota, or less than an eighth is free. | New large fragments get "overloaded", so that a slow or failed hard disk leaves the flash to the small ones. |
| Less than a sixteenth is free. | The further pieces of large fragments get "overloaded" too. |
| The empty flash segments that wait for their grace period take more than is free beyond that eighth. | Their retired records move to the hard disk, so that the quota does not limit the rate of overwrites. |
| The sorted flash segments, the index and the reserve exceed 60% of the quota. | The small records of the oldest segments move to the hard disk too, before the backlog does. |
| They take less than half. | The small records of the unsorted bulk segments move to flash. |
| The garbage of the hard disk exceeds 50% of its live bytes, or the disk lacks its headroom. | The hard disk is compacted. With that share, uniform overwrites write each byte about 1.7 times. |
| The hard disk is [full](../docs/formats/disk.md#full-disks), or the index fills the quota. | The server is full. |

Each tier has its own reserve and headroom, for which the quota counts as the size of the flash. While clients read the hard disk, its compaction, its scrub and the moves to flash each take about a quarter of its time.
