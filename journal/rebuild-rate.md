# Rebuilding at the rate of the hardware

## Problem

A wiped server rebuilt 2,200 to 3,400 small fragments a second without a throttle. Each fragment took ten requests, each with its own goroutine, timer and
wake-up at the source. For large fragments the server received ten times what it stored, so its link allowed a tenth of the link's rate.

## Options

| Option | Outcome |
|---|---|
| Batch the ten fetches, and decode at the destination | Not built alone. It leaves the factor of ten on one link. |
| Peers decode through the streams of `internal/fetch` | Not built. It spreads the ten requests per fragment, and saves none. |
| One stateless request for many spans, which its receiver reads, computes from a whole copy, or decodes with the same request to 9 others (bc071bf) | **Chosen.** It also serves moves and handoff fragments. |
| Spans of one stripe instead of four (0c14497) | Removed. The guess was that bursts of 2.3 MB on the decoder's link set the clients' p99. On links of 500 Mbit/s, p99 was 93 and 88 ms against 87, 101 and 68, and the rebuild took 23 and 24 s against 22, 22 and 25. A timeline then showed outliers of 100 ms before the rebuild began, on a machine that was busy with other work. |
| Skip the second inventory query of a rebuilt key | Rejected at first, because "complete" drops handoff fragments. A server without any can [copy the flag](#direct-rebuilds). |
| Digests from four of the five sources of catch-up | Not built. Those sources now [omit their feeds](catch-up.md#one-feed-instead-of-five). |

Spans have no retries, hedges or pins. Any failure hands the rest of that fragment to the fetcher, which already copes with damage in different stripes. A
source stops reading after 1 s and answers with what it has, because a timeout would make it count as down.

## Results

`scripts/measure-repair`, with the whole cluster on one virtual machine of 8 cores, no clients and no throttle. Seconds to full redundancy, of which 5 are a fixed wait.
Runs of the first and last column alternated.

| | 47b30e3 | e679827, new engine | 5c9f890, scheduler | bc071bf, spans |
|---|---|---|---|---|
| Wipe, 200,000 objects of 2 KiB | 63.2, 67.8, 64.8 | 96.0 | 83.5 | 21.6, 22.7, 22.6 |
| Of that, until the last vote | 10.7, 10.5, 10.4 | 9.9 | 8.1 | 8.0, 8.2, 8.3 |
| Wipe, 7,000 objects of 2 MB | 17.5 | | | 12.0 |
| The same on emulated links of 1 Gbit/s | At least 117 by arithmetic | | | 17.9 |
| Drain, 400,000 objects of 2 KiB | 23, 22 | | | 18, 18, 18 |
| Until the drained server has no key | 23, 22 | | | 21, 21, 21 |

Batching, whole copies and decoding on peers came in one change, so their separate gains are unknown. The drop asks 14 holders about each key, where
47b30e3 asked nobody. That was expected to dominate a drain. It overlaps the moves, and ends 3 s after the last.

## Under load

14 servers on separate machines with 2 cores, 400,000 keys, 12,000 operations/s. One restarts on an empty disk. Clients alone kept the round trips of probes more than 4 ms
above the shortest, so repair always ran with the full slowdown. The hypervisor's load moves p99 by a factor of two between runs.

| Slowdown | Fragments/s | GET p99 of each second before, ms | During |
|---|---|---|---|
| 16 from 4 ms of queueing | 3,200 | 14 to 31 | 17 to 42 |
| At most 4 | 5,500 | 10 to 21 | 16 to 28 |
| **16, from a target that follows the round trip without repair** | 5,300 | 11 to 15 | 20 to 50 |
| None, two runs | 8,800, 9,400 | 15 to 20, 11 to 17 | 17 to 30, 16 to 37 |

On these machines yielding buys no latency that shows through the noise, now that [permits](restart-latency.md#hosts-with-several-disks-and-many-keys) bound the CPU. It stays
for saturated links and shared processors, which permits do not see. The adaptive target was chosen over a lower maximum because it changes nothing on a quiet network.

On one machine with 16 shared cores at 20,000 operations/s, a wipe on tmpfs raised GET p99 from 6 ms to 12 to 38. On the disk, while other work saturated it (the preload took
three times as long), p99 rose from 24 ms to 950 and the proxies shed 10,380 writes. Probes do not see a busy disk, so repair may have added to that. It was not repeated on a quiet disk.

## Direct rebuilds

With 3 million keys at 40,000 operations/s, a rebuild raised GET p99 from 5 to 18 ms. In a profile on 8 cores with 400,000 keys, fetching and storing fragments was
2.0 of 30 CPU-s of background work. Feeds took 7.6, answering inventory queries 6.1, and health reports 4.5.

| Change | Gain by itself |
|---|---|
| Assume the home fragments, and copy the complete flag from one peer (365bdff) | 1 lookup per key instead of 28. With the single feed, redundancy under load took 28 s instead of 43. |
| Remember the oldest key of each backlog (365bdff). Each report passed over every key table three times. | Reports took 1.8 to 2.0 CPU-s instead of 2.9 |
| Queries name the known state, and are answered from the key tables (0d303d0) | 0.6 CPU-s instead of 1.5 |
| Reads avoid a server that refills its disk (d4501d5) | Not measured apart. An uncached read of a key with that copy slot takes one round instead of two. |

Without clients, `scripts/measure-repair BINARY wipe --workload atlas --keys 200000` on 8 cores reached redundancy in 14.8, 16.8 and 18.1 s at ebf5e02, and in 9.0, 8.6 and
9.2 s at 0f8bc12, alternately. Less the 5 s of waiting, that is 17,000 against 50,000 fragments/s. The engine changed between the two as well.

A direct rebuild cannot order the keys of a page by their surviving fragments. Objects above 128 KiB keep the queries, which cost little beside their bytes.

## What the clients wait for

Runs on these machines differ by more than any change, so one run switched between variants by the wall clock, and the proxies kept a histogram of their reads for each.
The figures are the p99 in ms of the two proxies, on 16 cores at 16,000 operations/s and on 8 cores at 6,000.

| Variant, 300 ms at a time | 16 cores | 8 cores | Another 8 cores |
|---|---|---|---|
| No background steps | 6.2, 4.9 | 10, 11 | 11, 11 |
| Unchanged | 15, 14 | 20, 22 | 22, 24 |
| Scans sleep every 200 µs | 15, 29 | 22, 27 | 23, 23 |
| Scans call `sched_yield` every 100 µs | 9.3, 13 | 22, 25 | 23, 22 |

**Wrong guess: reads wait behind a long goroutine on a server with two threads.** Slicing gained nothing that repeats, and late replies were spread evenly over all 14
servers, with the load generator 5 ms late too. That points to the run queues of the shared machine, whose kernel is started with `sched_vcpu_pack`. No hedge was postponed.
Kernel slices of 100 and 500 µs for all processes were within the noise again. What remains is the amount of work:

| Slowdown, 2 s at a time | Keys/s on 16 cores | Queueing of the probes, ms | p99 on 16 cores | p99 on 8 cores |
|---|---|---|---|---|
| No background steps | | | 5.1, 4.9 | 16, 14 |
| 1 | About 65,000 | 2.4 | 9.1, 9.7 | 21, 21 |
| 3 | 25,000 | 1.3 | 7.3, 7.3 | 16, 16 |
| 8 | 9,000 | 1.0 | 7.5, 7.9 | 13, 12 |
| 16 | 6,000 | 0.6 | 4.6, 5.0 | 13, 12 |

The least target of 2 ms allowed nearly the first of those rates, so it is now 1 ms (d727b62). The catch-up of an empty server yields too (4464c82): with 800,000 keys under load it
votes everywhere after 15 to 17 s, against 11 s with 500,000 before. Below 10,000 keys/s little is left to gain, so a step of an announced rebuild yields for at most 167 ms (98dba3a).
That floor follows from arithmetic, and was not measured on separate machines.

## Open

- Sources were in the page cache. A source does not sort its reads by disk position, which would matter on hard disks.
- No run had more than 1 million keys. Each page of a scan passes over the hash table of its partition, which grows with the keys.

## On hard disks

A span of a large fragment had four stripes, so each source took four seeks for one run of a block. It now has up to 16. The memory of the transfers is unchanged, so fewer run at once.

One of 14 servers on emulated disks was wiped, without clients. The rates are from 5% to 95% of the bytes, in one run each on a busy machine. The emulator's delays decide them.

| Objects | Span | Rate | Seeks of the sources per MiB | Time that their disks were busy |
|---|---|---|---|---|
| 24 of 128 MiB, with a flash tier | 4 stripes | 37.5 MB/s | 36 | 96% |
| The same | 16 stripes | 94.7 MB/s | 10 | 93% |
| 1,000 of 2 MB, with a flash tier | 16 stripes | 28.0 MB/s | 53 | 99% |
| 3,000 of 16 KiB, without one | | 921 fragments/s | | 90% |

The sources limit every row, because each byte is decoded from ten others, and only 13 disks supply them. A disk's sequential rate is 200 MB/s. In a placement group of 136 servers the new disk would be the limit instead, which was not run.

## Detailed rules

### Direct rebuilds

A **direct rebuild** saves the query to all slots. A server tries it if it lacks only its fragment of a confirmed object of up to 640 KiB, 10 other servers are ready, and
no former holder is reachable. It assumes that those servers have their fragments, fetches its own, and asks one of them whether the state is
complete. If so, it copies that flag. Otherwise the key takes the [ordinary steps](../docs/design/recovery.md#repair).
