# Usage per bucket

## Problem

The only way to learn the size of a bucket was to list it: 2 million pages for 2 billion keys. The count must add no message to a write, and must be
right after crashes, wiped disks and moves, and for the data of the first release.

## Where to count

| Option | Result |
|---|---|
| Proxies count their writes and send deltas | Not built. A proxy knows neither the size that it replaced nor whether a failed write took effect, and a crash loses its deltas for good |
| A background scan, as MinIO's | Not built. One read per key and pass, and hours old |
| Counters in the engine, rebuilt at each start | Not built. A start loads the key tables from a snapshot that has neither keys nor sizes, so it would read the whole state log: 2 minutes |
| **Counters in the engine, stored with the checkpoint** | Chosen. They change in `applyMutation`, which every path uses: writes, replay, catch-up, drops and the rebuild of the index |

The counters are per partition, because slots move. The engine groups by the key up to its first slash, and so needs no notion of buckets. The hidden
keys of uploads and parts fall into groups of their own, which gave their figures at no cost. The conversion of a store of the first release reads every
state anyway, and counts them.

The hook compares the marker pointer before and after a mutation. Lands, confirms and tag updates stop there, and an overwrite of the same size stops at the sizes. Other commits
pay one map lookup. Putting the size in `keySummary` would have added 16 bytes to each cached entry.

Each counter is an index record of its own. Appending them to the partition's record would rewrite the counters of all buckets whenever one changes.

## How to sum

| Option | Result |
|---|---|
| Sum all servers and divide by 14 | Wrong whenever a server is down, empty, joining or still has a former slot |
| Add the counters to the health report | Slots times buckets: 14 million entries per round for a million slots and 14 buckets, every second during a fault |
| Ask slot 0, or the first voter | A voter that was cut off and has not restarted does not know that it lacks writes |
| **Totals per slot, then buckets from the voter with the median total** | Chosen. Two rounds, of slots and of servers times buckets |

The first version replaced a failed server at most twice. The test with four servers that fail between the rounds left a partition uncounted, so it is now four times.

A partial sum looks like lost objects. The command therefore fails, and the gauges disappear, when a partition has no voter.

## Measured

`ecstore bucket list` took 53 to 56 ms on 14 servers with 100,000 and 150,000 objects, start of the process included, and matched the number written.

The cost on the write path is the share of `replaceUsage` in the CPU profiles of all 14 servers, at 20,000 operations/s of the mix with 2 KiB objects. The host was shared, and
busier in the first run, so the gain is overstated.

| Version | Share of the servers' CPU |
|---|---|
| A map lookup for each commit that changes a size | 0.87%, mostly cache misses in that lookup |
| The partition remembers its latest counter, and the prefix is interned | 0.22% |

## Detailed rules

### The two rounds of a count

All 14 slots count the same objects, so the control leader takes each partition from one of them, in two rounds:

1. Every server reports the total of each partition in which it votes.
2. For each partition, the leader chooses a server with the median total, since up to four voters may have missed changes. Each server then reports the sum of its chosen
   partitions by prefix. If one fails, another voter replaces it.

The first round grows with the number of slots, and the second with servers times buckets. Neither depends on the number of objects.
