# A storage server under uniform load on 480,000 keys

## Problem

`cold` must hold 50,000 operations a second. Each server then gets 26,000 fragment reads, 9,000 other reads, 5,000 lands,
14,000 commits and 14,000 confirms a second, and nearly every one is for a key that it has not seen for seconds.

Earlier runs used 120,000 keys. With the real 480,000, a cluster on 8 cores completed 6,400 of 8,000 operations a second,
and the servers took 907 CPU-µs per operation. Index lookups were 28% of their profile, and decoding and eviction 14%.
Each lookup also moved its request to a worker.

## Method

`go test ./internal/storage -run '^$' -bench ColdMessages -benchtime 30x` offers those messages to 4 servers, with
GOMAXPROCS 4 on 8 cores of a 32-vCPU AMD EPYC VM. Other work kept the load average between 20 and 100. Each row is one
run, so differences below about 1 µs are not resolved; the profile shares say more. One µs per message is 19 CPU-µs per
operation of a cluster.

## Changes, each on top of the previous one

| Change | Commit | µs per message | Share of the profile |
|---|---|---|---|
| Start, which reached 74% of the rate | dc3159d | 34.7 | |
| All keys in the cache, and read in place | 7272040 | 22.9 | Index lookups vanish |
| A minute of writes may stay as garbage | a7ee27c | 20.2 | Segment compaction from 9% to 4% in the steady state |
| Index compactions wait for 16 checkpoints; base level of 256 MiB | 0ccfbd7 | 16.6 | Index compaction from 27% to 6%, together with the previous row |
| Checkpoints sorted before Pebble sees them | 841b663 | | Sorting from 3.6% to 1.6% |
| No search for retired fragments, cached descriptor, `O_NOATIME` | d086923 | 14.6 | 2.2%, 0.9% and about 0.9% |
| Reads count in the load that spaces commits | d0d3971 | 14.3 | Writing and syncing from 10% to 7.3% |
| The same over 170 s, so that compaction reaches its steady state | 56255c3 | 14.8 | |

`BenchmarkPeakMessages`, the `tiles` mix, took 6.9 µs per message before and after.

- **The cache.** The 15 boot IDs of a state were a third of its encoding, and its fragment repeated the version. Without
  them a key takes about 250 bytes instead of 400, and the encoded states get 9/16 of the cache instead of 3/8, mostly at
  the expense of index blocks. A read decodes into a buffer of the request. Before, it allocated an entry and evicted
  another. The old ring overwrote live records whenever a state grew, as it does at its first tag update; the new one moves
  them. In a cluster, a server then made about 640 index lookups beyond the 480,000 for new keys.
- **Garbage.** With uniform overwrites and 20% of garbage, the emptiest segment is still about two thirds live. Each copy
  also changes a key, which doubled the work of the index. The price is disk space: the limit under this load is about
  2.3 times the live bytes instead of 1.3. A server with terabytes is not affected, because a minute of writes is little
  beside its 20%. A run of 60 s sees less compaction than the steady state, hence the last row.
- **Index compactions.** Pebble's `L0CompactionThreshold` of 4 means two sublevels, and each compaction rewrote the base
  level. Raising it would leave an idle store with an index larger than its data, so the scheduler postpones instead. The
  price is that a lookup on a busy server probes up to 22 tables of level 0. The earlier trial in
  [storage-hot-path.md](storage-hot-path.md) gained nothing, probably because segment compaction kept Pebble behind anyway.
- **Phase.** Servers that get the same changes reach a fixed limit together, so both limits are now random (e992de9). This
  was not measured by itself.
- **Warm-up** after a restart (d41b05c) reads the index sequentially if it fits. Its gain was not measured.

`BenchmarkLargeStore` with 47 million keys and the default cache, one run of 56255c3: restart in 1.5 s (45,000 records
replayed), 1.76 disk reads per random read at first and 1.46 later, 408 MiB at the peak, 71 index bytes per key instead of
97, and 0.67 s for the change feed of a minute.

## In a cluster

`scripts/run-benchmarks out cold@50000` on a 32-vCPU VM that ran nothing else, but whose host did. The last column is the
time for which the host kept the vCPUs waiting during the whole run, preload included. These commits also have changes
to the proxy.

| Commit | Load | Servers' GOMAXPROCS | Completed per second | GET p50, p99 (ms) | CPU-µs: proxies, servers | Server MiB | vCPU wait |
|---|---|---|---|---|---|---|---|
| e056ec7 | 60 s | 4 | 49,984 | 7.5, 42 | 165, 277 | 499 | 106 s |
| e056ec7 | 25 s, profiled | 4 | 49,971 | 3.8, 56 | 175, 248 | 479 | 28 s |
| a1cdc16 | 40 s | 4 | 48,597 | 64, 1,081 | 160, 266 | 499 | 223 s |
| a1cdc16 | 40 s | 2 | 49,983 | 4.0, 15.4 | 185, 228 | 500 | 9 s |

In the third run the host took 2 to 15 cores during the worst intervals. The fourth meets the latency target, but differs
in two respects. By itself GOMAXPROCS 2 saves 3% (14.1 and 14.0 against 14.7 and 14.3 µs per message), so the host is the
likelier cause. Its worst second, with a p99 of 68 ms, was one in which several servers seem to have compacted their indexes.

On 8 cores, where the start completed 6,400 operations a second, e992de9 completed the offered 12,500, at 350 CPU-µs per
operation in the servers.

## Tried and dropped

| Idea | Result |
|---|---|
| No compression in the index | 17.4 against 16.6 µs per message |
| Uncompressed blocks of 16 KiB in level 0 | Flushes and compactions stayed at 9% of the profile |
| Group commits as one `io_uring` write with `RWF_DSYNC`, awaited in the network poller so that `sysmon` stays asleep (6292c4a) | `tiles` at 11,000/s on 8 cores, alternating: 344, 355, 357 against 349, 368, 376 CPU-µs per operation in the servers, and no better latency. At the peak, `fdatasync` and `sysmon` are 3% of the profile. |
| One flag for "a fragment of a durable version was retired" | Under load it was set, probably by handoffs, and reads searched again. It is now 256 expiry times. |

A C program measured three more ideas, on 1.3 GB of segments written in groups of 100 KB:

| Segments | CPU-µs per commit | Pre-writing, per commit | `preadv2` of 2.3 KB | Copy from a mapping |
|---|---|---|---|---|
| Appended | 197 | | 2.3 µs | 0.9 µs |
| Pre-written in 256 KiB | 98 | 44 | 2.1 µs | 1.0 µs |
| Pre-written in 2 MiB | 120 | 449 | 1.7 µs | 0.7 µs |

Pre-writing doubles the bytes written and helps only until segments are recycled. A mapping would save about a tenth of
the server's CPU, but its pages count as resident memory, and a page fault blocks a goroutine without the runtime knowing.

## What remains

In the steady state: fragment reads 14%, checkpoints with their flush 10%, index compaction 6%, segment compaction 4%,
and decoding a state for a change 5%. Two of the three index records of a change belong to the change feed. One record
per partition and checkpoint could replace them, but would need its own garbage collection.
