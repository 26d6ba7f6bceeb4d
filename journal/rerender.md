# A limit on writes beside viewers

These rules and their tests have been replaced: see [flood-control.md](flood-control.md).

## Problem

Viewers read 20,000 tiles a second, and a renderer offered 70,000 PUTs a second to the same bucket on 4,096 connections. In 12 s, 44,598 of the 240,000 GETs were refused.
Reads and writes shared one semaphore. At its lowest capacity of 1,024, the writes of a bucket held 672 and left its reads 224. The [isolator](isolation.md) never limits the busiest bucket.

Unless stated, figures are from idle virtual machines with 32 cores, which held 14 servers, two proxies and the generator, with 50,000 small tiles. Every answer was checked.
Each row is **one** period of 4 to 6 s without its first second, with constants that an experimental build read at run time. The host withheld up to 77 CPU-seconds of a run, so small differences mean nothing.

## Options

| Option | Verdict |
|---|---|
| A flow for the writes in the isolator | It guarantees the rate that serves its queue, so it never holds an open loop below its offered rate. Not built |
| A smaller share of one semaphore | While a write waits, every read takes the semaphore's mutex. Not built |
| A semaphore for writes, with a fixed capacity | It ends the refusals, but no capacity suits all machines. On 6 cores, 1,024 gave a GET p99 of about 130 ms |
| The same, with a capacity that follows the reply latency at all times | A closed loop of the usual mix would collect in the queue of its writes, and lose its batches. Not built |
| The same, only while over one write arrives per two reads of viewers | Built and removed, because it [refused writes far below the capacity](#why-the-latency-target-was-removed) |
| **A semaphore for writes, with the same capacity as that for reads** (chosen) | It ends the refusals of viewers, and never admits fewer writes than one semaphore with that capacity. Under a flood, it resembles the fixed capacity of 1,024 |

The ratio counts arrivals and not answers. A closed loop keeps its ratio under any limit, while an open loop beside many viewers cannot claim half of their rate.

## The trade-off of a latency target

The viewers alone had a median of 1.4 ms and a p99 of 2.9 ms. A write costs 2, and one bucket can hold two thirds of the capacity. No viewer was refused in any row.

| Capacity for writes at each proxy | PUTs a second | GET median, ms | GET p99 of each second, ms |
|---|---|---|---|
| Fixed at 64 | 3,100 | 2.4 | 6 to 17 |
| 128 | 5,900 | 2.5 | 6 to 9 |
| 256 | 8,800 | 2.3 | 4 to 7 |
| 512 | 10,500 | 3.5 | 7 to 10 |
| 1,024 | 12,100 | 5.7 | 14 to 23 |
| 2,048 | 18,200 | 12.0 | 25 to 54 |
| A target of twice the base plus 0.5 ms | 11,900 | 2.8 | 7 to 10 |
| Plus 1 ms | 17,000 | 4.2 | 9 to 12 |
| Plus 1.5 ms | 19,500 | 5.3 | 15 to 29 |
| Plus 2 ms | 20,800 | 7.4 | 18 to 24 |

The fixed rows had a more disturbed machine. The highest rate in any run was 23,800 PUTs a second, at a p99 of 28 to 42 ms.

**No limit both doubles the viewers' p99 at most and keeps 80% of the writes.** Twice the p99 leaves about a third of them. The target had the margin that keeps about 80%, at five to six times the p99.
A write took about 40 ms, so many must be in progress for a high rate. Shorter commits should improve this curve.

With a margin of 1 ms, other floods caused no refusal of a viewer either. A 503 took 0.6 to 1.1 ms at the median.

| Offered | Changes a second | GET p99 of each second, ms |
|---|---|---|
| 150,000 PUTs a second | 13,200 | 14 to 40 |
| 70,000 tag updates | 16,100 | 10 to 57 |
| 70,000 deletes | 24,500 | 19 to 34 |

## What failed

- **The base first rose whenever no write waited.** The capacity then stayed at 1,700 to 9,700 for any margin, and the p99 at 20 to 40 ms. Probably the clients' connections collect at one proxy, and the
  other learns the flood's latency. During a flood, the base then rose only to the latency that remains at the lowest capacity.
- **Refused writes first made the proxy wait for larger batches,** as any overload does. At fixed capacities from 128 to 2,048, that gave 3 to 25% fewer writes and mostly a higher p99. With
  a target, the difference was within the noise. The proxy did not do so while the target limited only writes.

## Alternating runs

The code with the latency target, 41d2269, alternated with ba600c4 on an idle machine with 32 cores, at 20,000 GETs/s beside 70,000 offered PUTs/s for 12 s. The host withheld 218, 26 and 7 CPU-seconds
of the old runs, and 107, 23 and 62 of the new ones.

| | Viewers refused | GET p99, ms | GET p99 without writers, ms | PUTs/s | p99 of a writer's 503, ms |
|---|---|---|---|---|---|
| ba600c4 | 0, 0, 49,391 | 295, 42, timeout | 6.2, 2.7, 2.5 | 16,807, 24,616, 11,403 | 64, 53, 151 |
| 41d2269 | 0, 0, 0 | 18.4, 16.6, 20.9 | 2.6, 2.5, 2.8 | 17,434, 22,626, 18,305 | 6.0, 6.0, 7.5 |

The following runs had 6 cores of a busy one, 2,000 keys and 3 to 6 s each, so they support no claim about speed.

| Load | Before | After |
|---|---|---|
| 8,000 GETs beside 16,000 PUTs a second: GET median, ms | 42, 31, 34 | 8.1, 7.8, 7.6 |
| Its p99, with the start of the flood, ms | 453, 428, 247 | 95, 106, 69 |
| Its PUTs a second | 5,900, 7,300, 7,400 | 4,700, 5,100, 5,400 |
| The usual mix with 1,024 clients, operations a second | 19,400, 20,800, 23,400 | 19,400, 21,300, 20,700 |
| Only PUTs with 1,024 clients | 10,500, 11,900, 12,600 | 10,400, 11,400, 11,100 |
| The same, with the new version first | 10,900, 10,800, 9,500, 8,600 | 11,300, 10,300, 10,900, 9,400 |

## Why the latency target was removed

The target could not tell a delay that writes cause from a lag of the servers. When all servers began to lag, the limit fell to 42 writes, and the base needed about 4 s to follow.
These runs had one proxy on a busy machine, and a lag of 5 s.

| Load | Lag of all 14 servers | Refused writes with the target | With one semaphore |
|---|---|---|---|
| 1,500 GETs and 1,500 PUTs a second | 20 ms | 4,580 of 10,616 | 0 |
| 500 GETs and 2,500 PUTs a second | 5 ms | 2,647 of 15,077 | 0 |
| 4,000 operations a second, as 80 GETs, 12 PUTs and 30 tag updates | 20 ms | 3,849 of 8,310 | 0 |

A lag below 1 s permits no refusal, and that guarantee matters more than the latency of viewers during a flood. `TestWritesBelowTheCapacityAreNotRefusedWhenAllServersStartToLag` has this case in a model.

## Still open

- During a flood of writes, viewers have the latency of a saturated cluster.
- The ordinary overwrites of a bucket are refused as often as those of its renderer.

`TestFloodOfWritesCausesNoRefusalOfTheViewersOfItsBucket` has the rule in a model, and `scripts/run-benchmarks out viewers@20000 rerender@20000` measures it.
