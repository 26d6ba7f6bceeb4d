# The storage server at the peak of `atlas`

## Problem

With 3 million keys the servers took 121 to 154 CPU-µs per client operation, of 200 for the whole system. Loading stopped at
33,000 tiles a second whatever the processors, and a server among 600 did about 2,500 disk operations a second instead of 1,200.

## Method

Earlier comparisons ran one build after the other, and could not resolve less than about 7%. `BenchmarkAtlasMessages` now sends the same
118,000 messages a second to several server processes at once, each with 2 threads and possibly another build:

```sh
go test -c -o a ./internal/storage    # and b from another commit
./a -test.run - -test.bench AtlasMessages -test.benchtime 30x -warmup 25s -atlas-keys 1000000 -servers ./a,./b
```

Two copies of one build differ by 0.5% on a 32-core AMD EPYC VM (A), and by up to 9% on a slower, 8-core one (B) when the driver is short of CPU. There
the first server is probably at a disadvantage. **Lag** is the time by which a server's reply to a read follows the fastest server's. It replaced the
latency, whose p99 showed only the stalls of the driver.

## Roofline

The budget is about 100 µs per operation, or 6.8 µs per message. A message cost 6.5 to 7.1 µs on A with 1 million keys, and 8.5 to 9.6 on B with 2 to 3 million.
With 20,000 cached keys it still costs 5.5 on A, so the engine's reads are the smaller part.

| Part, on A | µs per message | Lower bound | Why |
|---|---|---|---|
| Reading and decoding the state of an uncached key | 1.2 | 0.3 | About 27,000 `preadv2` a second at 3 µs. The bound is four serial cache misses. |
| Socket calls, wake-ups and the scheduler | 1.3 | 0.6 | About 1,300 batches a second, each with one wake-up of 40 µs and two calls |
| Prefetching entries and table slots | 0.6 | 0.3 | Two dependent misses, overlapped over 32 messages |
| Framing, decoding, admission and replies | 1.9 | 0.7 | Instructions alone |
| Queueing, logging and applying changes | 1.4 | 0.5 | |
| Checkpoints, compaction and garbage collection | 0.7 | 0.4 | |
| Total | 7.1 | 2.8 | The bounds are estimates |

## Changes, each by itself

| Change | Gain | Kept |
|---|---|---|
| A confirm with no queued change of its key puts only its bytes in the queue | CPU: 1.5% and 2.1% on A, 1.1% and 3.6% on B | Yes. An earlier attempt had been removed as noise. |
| Pools prefetch their next value; the committer prefetches records and completions | CPU: 3.0% on A, 2.1% on B | Yes |
| Checkpoints and compaction sleep after each millisecond | Lag p99: 8.6 to 4.1 ms on A, 13.4 to 6.6 ms on B. CPU: between -2% and +2%. | Yes |
| Small groups overwrite zeros that an earlier group has appended | 4.0 to 2.3 disk writes per sync; p99 of a land 6.5 to 3.9 ms (one run each, 47 million keys) | Yes |
| Above 40,000 changes a second the commit interval shrinks again | See [Loading](#loading) | Yes |
| Tables on huge pages | CPU: -1.5% on A, 2.5% and 2.7% on B, where it was not the first server | No |
| Twice the cache of decoded states | CPU: 1.5% on B, likewise | No |
| 3 threads instead of 2 | CPU -0.8% on A and -3.8% on B; lag p99 on B 11.8 to 9.8 ms, and 12.9 with 4 threads | No |
| 1 thread | CPU 16% and 17% on A, but a lag p99 of 43 ms. In a whole cluster on saturated processors: 5%, which the proxies lost again. | No |
| 2 threads pinned to 2 cores | None | No |

On `tiles`, with a saturated cluster on 8 cores and three alternating runs, the servers took 160 to 168 µs per operation at 47b30e3, 176 to 177 before
these changes and 160 to 164 after them. So they pay for the whole copies.

**The stalls.** An execution trace showed the reader of a connection idle for 12 to 16 ms about every 3 s, while a checkpoint and a compaction held both threads.
The checkpoint did call `runtime.Gosched`. That was a wrong guess: the scheduler takes the goroutine back from the global queue before it polls the network.

**The second thread** is the largest item left. Its cost is spread evenly over all functions, so it is probably cold caches: the thread that polls the network
changes at every batch. One goroutine that sweeps all busy connections without the runtime's poller would avoid that. It was not built, because the gain shrank to 5% on
saturated processors, where it is needed.

**Mapping the state log** would save most of the 11% in `preadv2`. It was rejected without a trial: mapped pages count as resident memory, a major fault blocks a
thread and the garbage collector, and a server with 47 million keys has no page cache to gain from.

## Loading

The preload has 1,024 clients, and a PUT waits for two groups. At a fixed 12 ms that is 33,000 PUTs a second, which had been taken for a limit of the CPU.
The interval now falls as the rate rises, so a group stays at 480 changes. On 16 busy cores, where the CPU is the limit, 300,000 tiles loaded at 29,200 a second instead
of 26,400 (one run each, with all changes).

Of the 7,600 live bytes per tile, compaction had copied 6,470 when the load of 1 million tiles and their final read had ended, and nothing in the next minute. The commits and confirms
between the fragments cause that one copy. The last part of it falls after the load, when the allowed garbage drops from 20% plus four segments to 10%.
With 300,000 tiles that part is all of it: 143 MB of a server's 163, within 6 s. So the goal of no rewrite after a load is missed. It needs a log for fragments alone, and then a second sync per group.

## A server among 600

`BenchmarkLargeStore` with 47 million keys, converted from 47b30e3, on 2 cores of B. It now reads the device's counters, and empties the page cache every second.

| Disk | Version | Reads/s | Writes/s | Syncs/s | p99 of a read, ms | Of a land |
|---|---|---|---|---|---|---|
| No limit | Before | 1,053 | 2,468 | 616 | 2.6 | 6.5 |
| No limit | After | 1,042 | 1,819 | 780 | 2.5 | 3.9 |
| 1,200 reads and 1,200 writes | Before | 1,043 | 1,030 | 257 | 4.4 | 22 |
| 1,200 reads and 1,200 writes | After | 1,045 | 1,192 | 482 | 3.8 | 26 |
| 1,200 in all | Without the rule below | 1,061 | 139 | 44 | 97 | 224 |
| 1,200 in all | After | 1,056; 1,058; 1,054 | 114; 103; 105 | 36; 32; 33 | 20; 49; 10 | 47; 60; 46 |
| 1,200 in all | After, just after 5 million more changes | 1,070 | 116 | 20 | 120 | 319 |
| 1,500 in all | After | 1,048 | 346 | 113 | 5.5 | 17 |
| 2,400 in all | After, just after 5 million more changes | 1,046 | 1,296 | 522 | 5.1 | 6.8 |

The kernel limits reads and writes apart, so the last rows emulate one limit, with a burst of 120. The interval follows the mean time of a small fragment read:
32 times its excess over 1 ms, up to 48 ms, decaying over a minute. A disk with operations to spare still gets all syncs, which is deliberate. Rules on the rate of
reads were rejected on paper: eight closed-loop clients with cold keys would have become five to ten times slower.

The count is met, and the p99 of 20 ms only in two runs of four: the reads leave 145 operations a second, and each checkpoint, compaction or snapshot is a burst. In the worst run a snapshot was probably being written.
Snapshots now pause 15 times as long as they write. The first version did so without a bound, and the restart in that run took 21 s instead of 8, because the crash came before the snapshot had ended.
The pauses now stop once it is overdue, and the same restart took 5.3 s.

**Tag commits without a read** would save 467 of the 1,050 reads, and about 9% of the CPU on `atlas`. Three designs were worked out, and none was built:

| Design | Why not |
|---|---|
| The commit carries the whole state and the ID of its base, which the digest confirms | The server would lack the fragment's record length, copy flag and landing time, and the live bytes of the old state record. The table has no spare bit. The proxies would send the marker to 14 servers again. |
| A delta record that points to the previous record | Each delta is read once, by the next overwrite. That moves the read and does not save it. |
| Deltas in a log of their own, found by the entry's sequence | 62% of uniformly changed keys then need two reads. The net gain is about 190 reads a second. |

The 15 million changes of all runs did not bring the state log to the garbage at which it is compacted; the disk was too small for that. Its compaction would add about 0.7 MB/s of sequential I/O.

## Memory

A table that is 84% to 93% full takes up to 270 MiB more than 32 bytes per key at 47 million keys, and the heap always grows to its limit. The peak was 2,069 MiB, against a target of
1,946. Large tables are now 88% to 94% full, and 12% of every table is charged to the heap's limit. After 5 million changes, as before, the peak was then 1,899 MiB. Without them it was 1,843 before
and 1,844 to 1,868 after.

The key limit counts keys, not bytes, because a table shrinks only when it is half empty. It refuses commits too, 1/32 later than lands: a server that refuses a fragment still gets the marker.

## A second pass over the cache misses

Side by side on B, with 0.7 to 3 million keys and one run each unless more are listed. The first server of a run is about 2% slower.

| Change | CPU per message | Kept |
|---|---|---|
| Prefetch the partition view, the table header and the change list; one warm buffer for state reads; 16 state files instead of 64; one-byte varints first | 4.2%, with the old build first | Yes |
| The state log is written in aligned chunks of 2 MiB, for larger folios | 1.3%, likewise, so not proven. It also saves disk operations. | Yes |
| Tables below 4 MiB are in the heap, on its huge pages | 4.0% and 3.7% | Yes. The earlier attempts needed an allocator of their own. |
| Both compactions prefetch the table entries of their next 32 records | 2.7%, with the old build first | Yes |
| No allocation for the key of a message, and no hash for its partition | 5.1%, 1.7% and 3.5% | Yes |
| A [fragment log](fragment-log.md) for overwrites | -0.8% | No |
| A timer slack of 250 µs, so that the runtime's monitor thread polls less during a sync | 0.8%, and -2.3% on `tiles`, although the thread has 4% of the samples | No |

All together, with each build in each position once, a message cost 6,687, 6,589 and 6,121 ns instead of 7,811, 7,423 and 6,815: 10% to 14% less. The lag p99 was 4.4, 3.6 and 2.6 ms
instead of 9.2, 5.2 and 3.9. That is still 2.3 times the roofline. The largest parts are the scheduler with its monitor thread (12%), `preadv2` (9%), applying groups (7%), sending (5%) and decoding (5%).
While a store grows, the first touch of page cache takes another 8% on these machines.

Recycling evicted entries would save at most 2% by the profile. It was not built, because scans hold keys that alias them.

## Memory and disk space after a load

A server had reached 712 MiB with 3 million keys in an overloaded cluster, against a limit of 604. **That figure was not reproduced:** one saturated server with 3 million keys
peaked at 590 MiB. Two runs with 480,000 keys did pass their limit of 527, both after the load had ended and compaction had begun. Each row is one run of 5 minutes.

| Change, with those above it | Peak under load, MiB | Afterwards |
|---|---|---|
| A checkpoint holds at most 20 MiB of copied states, instead of about 100 | 502 | 539 |
| No huge pages in the last 64 MiB of the heap, because `khugepaged` refills what the runtime has released | 495 | 544, within 15 s, but then no slow growth |
| Those copies are allocated at once, and the heap limit is 32 MiB lower | 469 | 476 |

With 1 million keys and 1.5 times the capacity offered, the last one peaked at 499 MiB of 543.

After overwrites, an object took 7,080 bytes beyond 2.3 times its size (1 million tiles, 30 s after the load), and the limits allowed about 7,200. An idle state log is now compacted
to a fifth of garbage instead of half. It reads 8 MiB per checkpoint, so that takes minutes.
