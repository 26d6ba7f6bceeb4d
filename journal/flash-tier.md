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
| When do small records leave the flash? | Above two thirds of the quota | At 75%, as first planned. Their garbage of 20% and the backlog would then exceed the quota. |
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
The mover then never paused within a round, because its time slice counted a record of 200 KB as one microsecond. That is corrected, but its effect on the p99 has not been measured.

The tiers cost a server with one SSD nothing that can be measured. Builds from before (06df7715) and after (ffe29a45) got the messages of `BenchmarkPeakMessages` at the same time, and the later one took 0.98, 0.99, 1.01 and 0.99 times the CPU time.
Whole clusters on 12 cores, beside other benchmarks, answered 14,300, 14,500 and 17,500 tile operations a second before, and 12,300, 14,600 and 16,100 after. The one that ran first won each pair. For PUTs of 2 MB they had 217, 269 and 350 against 218, 302 and 307.

Uniform overwrites of 600 objects of 2 MB write the hard disks 1.67 times per byte, and take 72 ms of disk time each, with bulk segments of 16 MiB. A unit test has 1.57, and exceeds its limit of 2 with the 20% of garbage of an SSD. Compaction keeps the 50% on an idle server too, because a trickle of
overwrites would otherwise be copied about five times (arithmetic).

A checked load ran through six power losses of all servers, on two ext4 images that were shut down without a flush. The first preceded the conversion, the second fell into the moves that follow it, and three servers lost their flash before the fourth.
The quota was 64 MiB, of which over 90% came to be used. The history of 114,186 operations had no violation, and all 6,000 objects ended with 14 fragments.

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
