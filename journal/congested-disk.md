# Reads on a disk with 1,200 operations a second

## Problem

A server among 600 needs 1,050 reads a second, of which 300 are for GETs and 750 load the state of a changed key. With 1,200 operations in all, the p99 of a GET's reads was
10, 20, 49 and 120 ms ([server-peak.md](server-peak.md#a-server-among-600)). One more run, with a snapshot due, ended with a full write queue.

The first explanation was the bursts of background work alone. But the disk serves in order, and every group also put its 36 reads of states in front of the GETs at once: `Submit`
started each with a non-blocking read, and 16 goroutines waited for them.

## Options

| Design | Outcome |
|---|---|
| Tag commits without a read | Not built; [server-peak.md](server-peak.md#a-server-among-600) has three designs. A fourth keeps the deltas in memory until a sequential pass over the state log merges them. It needs 20 MB/s of reads and the ID of the base on the wire. |
| I/O priorities of the kernel | Not tried: the queue of a cloud disk is outside the machine |
| A fixed low concurrency for the reads of changes | Rejected: on a disk with 2 ms per read and operations to spare, it would cap the writes |
| **The reads of changes queue in the store, and background work is paced** | Built. A backlog gets one more reader per 32 states. |

The disk counts as congested while the commit interval yields to slow reads, so no new measurement or flag was needed.

## Measurements

`BenchmarkLargeStore` with 47 million keys and `-disk-operations 1200`, one run per row. Its garbage never reaches the limits of compaction, so the last four rows
were built with limits near zero. [Sizing](../docs/operator/sizing.md#a-server-with-47-million-keys) has the runs of the final code.

| Rules | Background work | p99 of a read, ms | Of a land |
|---|---|---|---|
| Queued reads, paced snapshot | A snapshot | 7.1 | 85 |
| The same | A snapshot, just after 5 million changes | 9.5 | 92 |
| The same | Both compactions have a backlog; fragments at 9.9 MB/s | 53 | 991 |
| Fragment copies are paced too | The same; 3.2 MB/s | 64 | 1,221 |
| The same | Fragments at 3.8 MB/s, and states at twice the rate of new ones | 8.2 | 95 |
| State copies are paced too | Both have a backlog; fragments at 3.8 MB/s | 9.5 | 129 |

A snapshot used to stop pausing once it was overdue, which it is from its first byte after a burst of changes or a restart. It now has a schedule from its own start.

The price is paid by writes: their p99 was 46 to 60 ms in the good runs before.
