# A segment log with a checkpointed index

## Problem

With 14 servers, each one sees the whole peak load: per second 12,000 fragments of 2.3 KiB, 32,000 commits, 32,000
confirms and 45,000 lookups. The budget was half a core. Fragments and commits must be synced before they are
acknowledged, most fragments are overwritten within seconds, and the same code must hold 47 million fragments with
bounded memory and a quick restart.

All figures come from a 32-core AMD EPYC virtual machine with ext4, while other work ran on it (load average 25 to 500).
CPU times are inflated by that and latencies are noisy. Go benchmarks in `internal/storage/engine` produced them, with `-cpu 4`.

## Where the fragment bytes go

1. **Segment log.** The log is the only copy of the bytes. Key states live in a cache and reach Pebble at checkpoints.
2. **Pebble values** (commit 9873dda). Pebble's WAL is the log, and value separation moves fragments to blob files. It
   shares the queue, the commit pacing and the load generator. It was given advantages: every key is cached, there is no
   needs-repair index, and memtables are 64 MiB.

`BenchmarkPeakLoad`, 25 s per run, alternating; 20,000 keys, Zipf 1.01; 12,000 fragment reads per second, all compared.
Cores include the load generator and the kernel.

| Run | Design | Cores | Written MB/s | Peak disk MB | Land p50, p99 (ms) |
|---|---|---|---|---|---|
| 1 | Segment log | 0.58 (65% of the load) | 29 | 709 | 328, 705 |
| 1 | Pebble values | 0.88 (61% of the load) | 49 | 897 | 152, 6,226 |
| 2 | Segment log | 0.90 | 77 | 584 | 2.5, 64 |
| 2 | Pebble values | 1.99 | 101 | 930 | 4.9, 38 |
| 3 | Segment log | 0.88 | 79 | 583 | 2.6, 20 |
| 3 | Pebble values | 1.79 | 99 | 956 | 7.3, 108 |

In run 1 the load average was 950 and neither design kept up. Both log 47 MB/s. The segment log's written bytes are
50 MB/s in a 15 s run and rise only once files are recycled; the likely reason is that the kernel counts whole large
folios, which was not verified.

The segment log won with half the CPU. Pebble writes every fragment twice, since the grace period outlasts a memtable,
and writes a hot key in every group instead of every checkpoint. The price is our own replay, compaction and space
accounting.

**The half-core target is missed**: 0.86 to 1.14 cores over all runs that kept up. In one profile `fdatasync` took 12%,
`pwrite` 5%, `pread` 5%, applying changes 15%, map lookups 9%, garbage collection 5% and compaction 3%. No function of
the store stands out, and the samples sit on first accesses to memory.

## Changes, each by itself

| Change | Before | After | Kept |
|---|---|---|---|
| `sync_file_range` after each 512 KiB of a group (`BenchmarkLargePieces`; plain appends reach 1,202, 1,222, 1,403 MB/s) | 311, 359, 350 MB/s | 839, 827, 1,000 MB/s | Yes |
| Chunks of 1 MiB instead | 1,051, 1,039, 974 MB/s | 1,076, 966, 945 MB/s | No |
| Pin the cache entry in `Submit`, saving one lookup per commit | 0.91, 0.88, 1.14 cores | 0.86, 0.91, 1.11 cores | No |
| Row blocks instead of columnar blocks in Pebble (1 million new keys, one run) | 92 CPU-s | 90 CPU-s | No |

## Scale

`BenchmarkLargeStore`, one run each, with the default cache of 256 MiB. The store is bulk-loaded with 16-byte fragments,
because 47 million real ones did not fit on the disk. It then takes 45,000 overwrites of scattered keys, which is one
minute of changes for one server among 600. It is stopped without a checkpoint by failing its writes, and reopened with
its files evicted from the page cache.

| | 1 million keys | 47 million keys |
|---|---|---|
| Peak resident memory after the bulk load | 424 MiB | 455 MiB |
| Restart, replaying 135,000 records | 1.1 s | 4.8 s |
| Change feed of that minute, all 256 partitions | 0.32 s, 0.64 CPU-s | 0.53 s, 1.35 CPU-s |
| Page cache misses per random read, first 100,000 reads | 0.25 | 1.86 |
| The same, next 100,000 reads | 0.00 | 1.55 |
| `pread` calls per read, next 100,000 reads | 1.8 | 2.9 |
| Index bytes per key | 100 | 97 |

A cold read is three `pread` calls: an index block, a data block and the fragment. Index blocks are few and soon stay in
the page cache, which leaves two disk reads. The measured 1.55 is lower because tiny fragments share pages. The feed
figures are the store's share of a catch-up, without the network; the CPU time includes background work after the
restart.

Filling through `Submit` in scattered order is slow with such tiny fragments: 21,000 keys per second up to 3 million
keys, at 130 CPU-µs per key. Four fifths of that log is commit records, so compaction moves the fragments, and almost
half of the CPU goes to index lookups.

## Idle

An empty store uses 1.4 ms of CPU in 20 s, with 4 MiB of anonymous memory and 16 MiB of mapped binary. After 20 s of peak
load, disk use fell from 772 MB to 57.6 MB in 16 s, for 46 MB of fragment bytes (1.25 times).

## Wrong guesses and failures

- **"Pebble's `Fatalf` can return if the file system is fenced."** After a failed manifest write its level metadata is
  already modified, and the next compaction panicked. Error injection under the race detector showed it. The file system
  now hides errors of everything but tables from Pebble, refuses all later changes, and the store opens a new instance.
- **Reopening Pebble on a full disk** hung, because `Open` waits for a manifest write that it retries forever. The same
  fence fixed it. A failed `Open` also left a compaction running on freed resources, so the scheduler starts later.
- **Pebble creates a manifest and its marker without a directory sync in between.** The crash test, which keeps a random
  subset of unsynced directory entries, found a marker without its manifest. The store adds the sync.
- **A copy of the key state in each queued operation** made memory quadratic: with a stalled disk the hottest key
  collects many unfinished fragments, and the process reached 1.2 GiB. Completions now share one copy.
- **"Idle means no change for 5 s."** A cluster showed 2.2 GiB on disk for 143 MiB of live data, which matches five
  segments on each of 14 servers. Any periodic write kept that allowance in force. Idle now means less than 200 KiB/s.
- **Applying a confirm only on arrival** would lose one that overtakes its own commit in the queue, so it is applied
  again in log order. Likewise a commit that is answered at once still gets a lazy record if its fragment may be queued.
- **Preallocation** was not built: `fallocate` leaves unwritten extents that still need a journal commit, and 1,000 idle
  nodes would hold the space. Segments grow on demand and are then recycled.

To check the tests, four defects were introduced in turn. The crash test caught a missing `fdatasync`, a missing
directory sync and a segment freed before its checkpoint. Nothing caught a checkpoint that includes a later change, so
`TestCheckpointExcludesLaterChanges` was added, and does.
