# What the fixes of format 5 cost

**Problem.** An earlier series of fixes took a third of the main job's speed, and nobody noticed until it had ended. These fixes were therefore timed together against 2edddcdd, in alternating runs on one machine with 32 cores (AMD EPYC).

## The main job

```sh
TILE_KEYS=300000 BENCH_FLAGS='--warmup 8s --duration 15s' scripts/run-benchmarks out atlas@1024c
```

| Commit | Operations/s | CPU-µs per operation | GET p99, ms |
|---|---|---|---|
| 2edddcdd | 95,900, 117,900, 102,500, 105,600 | 198, 174, 178, 181 | 12.2, 10.4, 9.2, 9.3 |
| 60ac638e, with most fixes | 115,600, 101,000, 108,800, 119,200 | 173, 182, 173, 172 | 11.1, 9.2, 9.3, 9.5 |

The medians differ by less than the spread of the runs.

## Versioned buckets

`scripts/with-cluster 'bin/ecstore dev' scripts/run-versioning-benchmark`, three runs each, of 2edddcdd and 58bc275c. The host disturbed four of the six runs, so the processor time says more than the rate.

| Load | 2edddcdd, operations/s | With the fixes | 2edddcdd, CPU-µs | With the fixes |
|---|---|---|---|---|
| Unversioned | 71,700, 84,700, 117,200 | 77,100, 117,600, 106,400 | 216, 195, 173 | 200, 170, 180 |
| History interval | 43,400, 57,500, 74,600 | 62,400, 75,300, 71,200 | 373, 307, 278 | 310, 286, 300 |
| History interval, only tag updates | 24,700, 28,100, 34,300 | 29,200, 35,400, 31,100 | 750, 607, 606 | 658, 594, 664 |
| Every version kept | 38,600, 39,400, 46,500 | 40,900, 40,300, 29,000 | 515, 494, 463 | 540, 549, 617 |

**Keeping every version costs about 11% more processor time,** by the medians. The likely cause is the update that confirms each [pending entry](bugs/dropped-version-keeps-old-tags.md), which was not timed alone. The other rows differ by less than their spread.

A restore of 20,000 keys from `null` versions took 5.9, 6.1 and 8.1 s instead of 5.5, 5.5 and 3.8 s, of which 1 s is its new wait at the start. One by version ID took 5.3, 5.4 and 6.8 s instead of 9.3, 8.0 and 8.6 s. That gain is probably from the listing at a time, and not from a fix.

## Not measured

The rate of expiry, which now queries the clocks for each removal; the rate of replication, whose writes now have the token of a run; refusals under overload; and writes through the packet-level balancer.
