# The commit interval, the monitor thread and the lane for changes

## Problem

A PUT took 42 ms at 56,000 operations/s. A server spaces its group commits by up to 12 ms according to its rate of changes, and a change has three rounds.
The runtime's monitor thread, `sysmon`, took 13% of the servers' CPU time at saturation and 25% at 2,000 operations/s. And `LaneChange`, to which a proxy
moves its changes when fetches are late, started a goroutine for each write, so overload made changes more expensive.

## Method

Commit 47a8ec1 has every variant as a switch, and `scripts/run-ablations`. The variants alternated on one cluster
of 14 servers and 2 proxies on 32 virtual cores, with `tiles` on 10,000 new keys. Each measurement lasted only 2.5 s, and none failed its history check.

There were two series. In series A, the host withheld up to 17% of the processor time in the first pass, and at most 2% in the second. In series B it withheld 14 to 25%
under load, so **series B cannot resolve a difference of throughput below about 15%**. Values separated by commas are the passes, in order.

## Result

Both recommended changes later entered the product [in another form](batching-by-load.md). Commit b0cd67d has them as they were measured here.

| Change | Decision |
|---|---|
| Write `LaneChange` in sweeps | Recommended |
| A timer slack of 1 ms for all threads of `ecstore storage` | Recommended, for its gain at low load |
| A shorter commit interval, or one that follows the utilization | No gain was shown here. [A later series](#an-interval-that-follows-the-processors) showed one, and it is in the product. |

The targets of 10 ms for a PUT and 7 ms for a tag update at half of the capacity are not met. At two thirds of the capacity, the best variant reached 10.9 and 8.2 ms.

## The lane for changes

With every change forced onto `LaneChange`, and 1,024 clients (series A):

| Writes | Operations/s | CPU-µs of proxies | CPU-µs of servers |
|---|---|---|---|
| A goroutine for each | 46,700, 53,200 | 229, 218 | 230, 224 |
| **In sweeps** | 55,100, 59,300 | 185, 182 | 195, 198 |
| For comparison, no change on that lane | 51,600, 60,500 | 187, 174 | 204, 169 |

The lane has its own flushers. On shared ones, its links would halve the rate per link, from which the sweep interval of reads is computed.

Moving changes to that lane after a stalled sync, so that reads do not queue behind them, was not built. A fixed threshold would keep every cluster with slow disks on it.

## Timer slack

Each blocking system call wakes `sysmon`, which then polls every 20 µs. A timer slack lets the kernel prolong those sleeps. Setting the slack of that thread alone needs
`CAP_SYS_NICE`, but every thread may set its own, so the server has all of them do that. The cost is that any timer of the server can expire 1 ms late, and that a blocked call keeps its
processor longer. A server with one processor therefore keeps the default. So does `storage-host`, which was not measured.

| Load (series B) | CPU-µs of servers before | With the slack | Other figure before | With the slack |
|---|---|---|---|---|
| 1 client | 6,804, 6,727, 8,369 | 4,460, 4,702 | Median PUT 6.5, 6.6, 7.6 ms | 6.2, 6.5 ms |
| 3,000/s | 1,320, 1,521 | 1,163, 1,325 | GET p99 7, 6 ms | 8, 9 ms |
| 50,000/s, which was an overload | 225, 192, 196 | 192, 181, 184 | 39,600, 48,300, 46,700/s | 43,600, 48,700, 48,900/s |
| 1,024 clients | 218, 209, 212 | 231, 189, 223 | 37,200, 43,100, 43,400/s | 37,300, 46,700, 41,000/s |

The first two rows also had the bound of 3 ms that is described below, which has no effect at such rates.

In series A, the slack of `sysmon` alone, added to the fixed intervals below, lowered the servers from 272 and 304 CPU-µs to 247 and 255 at 40,000/s, and GET p99 from 20 and 8 ms to 9 and 5.
With 1,024 clients, it changed them from 217 and 195 to 234 and 168. On 6 cores of a shared machine at 6,000/s, the two ways to set the slack cost 523 and 519 CPU-µs, against 551 without either.

**Wrong guess:** that reads from the disk would suffer, because they keep their processors. On those 6 cores, with no proxy cache and the page cache evicted ten times a second,
256 clients reached 20,500, 19,500 and 21,000 operations/s with the slack, and 16,600, 16,100 and 16,500 without. No disk that needs milliseconds for a read was tried.

## The commit interval

| Variant (series A) | 1,024 clients: operations/s | 40,000/s: median PUT, ms | 40,000/s: CPU-µs of servers | 60,000/s: median PUT, ms |
|---|---|---|---|---|
| **Unchanged** | 51,600, 60,500 | 23.7, 19.6 | 241, 253 | 88.6, 47.9 |
| Fixed at 4 ms | 47,200, 57,000 | | | |
| Fixed at 2 ms | | | | 42.8, 29.6 |
| Fixed at 1 ms | 43,800, 62,400 | 23.7, 13.6 | 268, 286 | |
| The same, with sweeps of at most 0.3 ms | | 24.4, 13.0 | 272, 304 | |
| The same, with the slack too | | 17.8, 10.9 | 247, 255 | |
| Scaled by the utilization, from an eighth at 70% to all of it at 90% | 56,300, 61,700 | 27.6, 19.7 | 275, 290 | 40.7 |

**Wrong guess:** that the latency of changes bounds the throughput of a closed loop. With a shorter interval the clients wait for their GETs instead, and the utilization stays below 80%.

**The utilization is a poor signal.** It was 66% at 40,000/s, and 75 to 80% at saturation. The kernel's CPU pressure was 26% and 33 to 40%.

The fixed intervals did shorten PUTs, but they also ignored the interval that slow syncs cause, which protects the reads of a slow disk. Series B therefore tried to keep that rule, and to bound only
the part that the rate causes, at 3 ms. With 1,024 clients it gave 37,800, 41,900 and 38,000 operations/s against 37,200, 43,100 and 43,400, and median PUTs of 72, 65 and 70 ms against 70, 64 and 61.
A likely reason is that busy processors make syncs look slow, so that the other rule decides: a PUT took 21 to 30 ms even at 3,000/s in that series. The next step is to record which rule sets the interval, on an undisturbed machine.

## An interval that follows the processors

Since 368f565d, the interval is 0.6 ms times the ratio of busy to idle processor time, up to 12 ms. A store below 10,000 changes a second waits proportionally less, because its syncs are a small part of that load.
The rule for slow disks is unchanged. The interval that the disks of one host share applies in full from a utilization of 25%.

These variants alternated on one cluster on 32 idle cores, with `atlas` on 200,000 keys and still three rounds. Each measurement lasted 3 s, and the rule for slow disks was off. The utilization was 62 to 66% at 55,000/s, and 69 to 77% with 1,024 clients.

| Interval at half load | 55,000/s: syncs/s of a server | Median PUT, ms | CPU-µs of servers | 1,024 clients: operations/s | CPU-µs of servers |
|---|---|---|---|---|---|
| None | 901 | 14.1 | 174 | | |
| **0.6 ms** | 602 | 14.0 | 176 | 87,900, 93,200 | 120, 114 |
| 1.2 ms | 354 | 16.8 | 170 | 90,500, 94,000 | 114, 109 |
| 2.4 ms | 219 | 20.7 | 158 | 81,900, 84,900 | 120, 115 |
| Fixed at 12 ms, as the rate had chosen at the peak | | | | 76,900, 78,500 | 116, 112 |

The choice of 0.6 over 1.2 ms gives up about 2% of the throughput for a sixth of the latency. With two rounds, the result was as follows, in two runs of 2 s for each rate. That cluster reached 105,000 to 114,000 operations/s with 1,024 clients.

| Offered operations/s | Median PUT, ms | Median tag update, ms | PUT p99, ms |
|---|---|---|---|
| 40,000 | 7.5, 7.7 | 5.2, 5.3 | 12, 12 |
| 60,000 | 10.9, 9.0 | 7.3, 6.2 | 17, 14 |
| 112,000 | 22.4, 20.0 | 15.2, 13.7 | 35, 31 |

## Other settings

These ran with 1,024 clients and the fixed interval of 4 ms, which by itself gave 47,200 and 57,000 operations/s. That was low in both passes of series A, so none of the differences counts as shown.

| Setting | Operations/s |
|---|---|
| `preadv2` as a raw system call, which can block the process | 49,300, 64,700 |
| Sweeps of at most 0.5 ms | 55,900, 64,400 |
| 1 processor for each server instead of 2 | 43,200, 60,700 |
| 4 processors for each server | 55,300, 67,600 |
| 14 processors for each proxy instead of 8 | 54,900, 63,500 |

## Detailed rules

### The wait between two groups

An idle server starts a group at once. While its processors are busy or its disk is slow, it waits
   between groups, because each sync takes time from both. That wait is 0.6 ms when the processors are half busy, and at most 12 ms unless reads queue for the disk. `--commit-interval` sets a minimum for that wait.
