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
| Skip the second inventory query of a rebuilt key | Not built. It would save 13 of about 33 lookups, but "complete" drops handoff fragments and needs recent evidence. |
| Digests from four of the five sources of catch-up | Not built. Catch-up adopts 65,000 keys a second, and is a sixth of the time. |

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

## Open

- Sources were in the page cache. A source does not sort its reads by disk position, which would matter on hard disks.
- No run had more than 400,000 keys. Each page of a scan passes over the hash table of its partition, which grows with the keys.
