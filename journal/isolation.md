# One rule for floods, uploads and listings

These rules and their tests have been replaced: see [flood-control.md](flood-control.md).

## Problem

[admission.md](admission.md) ended with three mechanisms: a flood detector with probes, a pacer for uploads and one for listings. Each left cases open.
Unless stated, figures are from three virtual machines with 8 cores, each with 14 servers, two proxies and the generators, and with 4,000 operations/s in
the first bucket. The other clients start 5 s into the run. Alone, the GET p99 is 3 to 12 ms, depending on the machine and the minute.

| Other clients | GET p99 before (ebf5e02), ms |
|---|---|
| 200 connections read missing keys | 14 to 48 |
| 1,000 | 63 to 206 |
| 3,000 | 129 to 344 for 3 to 6 s, then 6 to 21 |
| 64 upload 2 MB objects | 146 to 494 in the first second, then mostly 13 to 39 |
| The first bucket bursts sixfold from 6,000/s, beside 300/s in another | Its refusals did not end within 10 s in two runs of three |

## What a proxy cannot know

A limit that keeps the latency is not work-conserving: batches grow with the load, so the p99 doubles at a small part of the capacity. A limit can thus hold a
load that would fit. And the main bucket with a backlog in its clients sends exactly what a flood sends.

| Way to tell them apart | Verdict |
|---|---|
| Take from the flow with the most work in progress, as fq_codel does | That is the main bucket after each burst. Kept only as a second condition |
| Serve a little faster, and see whether the queue shrinks | Clients that alternate between proxies then leave for the slower one, so every flood looks like an open loop. Not built |
| Lift the limit now and then | The old probes: 120 to 420 ms for the others |
| **A flow yields to those with a higher usual rate** (chosen) | The main bucket is never limited, and nothing is detected or probed. A flood that precedes all viewers at a proxy is not limited either |

The old rule did limit such a flood above 1,400 connections. We gave that up, since the alternative traps the main bucket after a restart under load.

The limit is a rate, not a concurrency: an upload may stall in its client, and the cost of a listing or download is known only afterwards.

## Steps

| Change, on top of the previous row | Result |
|---|---|
| A limit is set once the latency exceeds its target; samples of 50 ms | 200 to 3,000 connections: mostly 5 to 17 ms, but 18 to 95 in the first second. Uploads: 226 to 463 in the first second, since all 64 were admitted before the first sample. The burst recovered in 2 to 3 s, three times of three |
| A flow that yields always has a limit, at most four times its rate, and starts at the lowest | Uploads: 20 to 37 ms in the first second. 3,000 connections: still 36 to 73. A trace showed them limited from their first request, so this is the cost of 3,000 dials in 0.15 s |
| The lowest limit is 512 instead of 1,024 (measured with the previous row) | 34 to 44 uploads a second instead of 45 to 54. The p99 differed within the noise |
| A queue of 2 s raises the limit | 3,000 connections had up to 47 refusals a second before, and none after |
| A download is charged its flow's mean cost when it starts, instead of its own afterwards | 64 downloaders of 2 MB had 9 refusals in one run before, and none in three after |
| Samples of 10 ms | In the model of `TestFloodsDoNotDelayAnotherBucket`, whose queue has a sharp knee, the worst latency fell from over 5.2 to 4.2 ms. No difference on the machines |
| A large flow's target rises by 1 per 128 times the others' rate, instead of 32 | That model stays below 4 ms, the limit of the test that it replaces |

## The guaranteed share

One run on each machine. The new bucket preloads 200 keys and then sends 4,000 operations/s through 2,048 connections, which fits.

| Share of the protected rate | p99 beside 3,000 connections, at 8,000/s (13 to 36 ms alone), in a typical second | Answers of the flood | Median latency of the new bucket |
|---|---|---|---|
| **1/4** (chosen) | 20 to 37 ms | 3,300 to 3,700/s | 1.6 to 3.4 s |
| 1/2 | 25 to 50 | 5,900 to 6,200 | 1.4 to 1.7 s |
| 1, which is max-min fairness | 73 to 137 | 12,100 | 4 to 6 ms |

This is a real trade-off. Only a quarter meets the target for viewers. Its price is paid by a bucket that steps from nothing to a large load: it waits, without refusals.
A closed loop of 512 clients in a second bucket got 1,350 operations/s instead of 16,700, and the first had a p99 of 12 to 19 ms instead of 49 to 104.

A floor of queue length divided by 2 s would hold an open loop at a delay of 2 s for good. The floor therefore doubles whenever the queue reaches that
length, and stays until the queue is empty. It then exceeds the arrival rate. If it does so only slightly, the queue drains slowly: 2 of 5 model runs still had 1 s of delay after 16 s.

## The peak

Three alternating runs on one of those machines, in operations/s:

| `scripts/run-benchmarks` | Before | After (4fa986b) |
|---|---|---|
| `closed@512c` | 21,100, 21,000, 20,500 | 21,300, 22,100, 20,100 |
| `wide@256c` | 12,000, 10,700, 12,500 | 12,400, 12,100, 10,000 |
| Its write p99, ms | 74, 72, 68 | 65, 76, 76 |
| `layer-put@32c` | 331, 331, 312 | 338, 333, 311 |

The bytes per operation of `wide` differ between runs, and its slowest run of each version moved the most. Reads and small writes of a bucket form one flow,
because a closed loop with many writes would otherwise collect in the queue of its writes. `BenchmarkIsolatorWithoutLimit` takes 55 ns and allocates nothing.

## Later corrections

| Fault | Change | Result |
|---|---|---|
| A flood that began while the viewers paused became usual | Without a limit, a flow with a backlog learns nothing beside an established one | Found by reasoning. With the change: 194 ms in the viewers' first second, then 25 to 40, against 13 to 17 alone |
| At a new proxy with 500 GETs/s, 64 uploaders of 100 kB became the busiest flow before any was established | A backlog without viewers is never usual beside viewers | Median of cached tiles on an injected link: 8.2 ms before, 0.7 and 1.1 after |
| At 40% of the peak on 10 cores, 64 uploaders of 2 MB gave 3.3 to 6.9 times the p99 at their guaranteed rate. Such an upload was charged 61 reads, and takes the CPU time of about 110 | Streamed uploads cost 1 per 16 KiB instead of 32 | 1.1 to 1.2 times. The earlier runs followed other floods in one cluster, so part of the gain may be due to that |

The `disks` sweep on separate machines needs more than its 1,000 keys. With those, the page cache served 3.6 times the measured limit, although it was dropped every 20 ms.

## A burst credit

The rule above left two regressions. A flood that preceded the viewers at a new proxy gave them a p99 of 140 to 230 ms in five runs, and 1,707 refusals in a sixth.
A new bucket with 4,000/s got 2,900/s: it started at the lowest limit, so it had a queue after 10 ms, and that queue then marked it as a flood.

Both came from judging a flow by its history alone. 32b6fa8 adds how long it has had a backlog, and two bounds of the form "concurrency divided by reply time".
The order of flows and their usual rates are unchanged, and neither bound applies with one bucket. Demoting a flow was rejected again: after a restart under load,
the main bucket would keep a quarter of a small bucket's rate.

### The bound on a flood

One run per cell, unless it has several figures. The closed loop got 20,000 operations/s. The machines' speed varies between runs, which may explain the last cell of the last row.

| | No bound | **128 per reply time** (chosen) | 48 |
|---|---|---|---|
| 3,000 connections start with the viewers: p99 of a typical second, ms | 235 | 108, 94, 147, 107 | 64 |
| Its median, ms | 39 to 95 | 18 to 49 | 10 to 13 |
| Answers of the flood per second | 39,000, and 10,000 refusals | 39,000 to 46,000 | 26,000 |
| They start 4 s before the viewers: p99, ms | 183 | 162, 96, 155, 91 | 51 |
| New proxies get 150% of the limit for 2 s and then 75%: seconds to recover | 1, with 4,131 refusals | 6, with 405 | 3, with none |

48 is better for the viewers, but costs 40% of the throughput. A main bucket whose clients have a backlog and need more than that would never recover, and slower disks
lower the bound further. No run showed that trap, but it would be an outage, so we chose the bound that costs no throughput.
With 128, the flood still had refusals in some runs. Probably its clients moved to the other proxy, where it had earned credit; this was not traced.

### The guarantee for a new bucket

| Change, on top of the previous row | Result |
|---|---|
| None | 3,300 and 3,500 of 4,000/s, at medians of 2 to 5 s |
| 16 per reply time, with an initial credit of 1 s | In the models, floods got 2,400/s instead of under 2,000 in their first 2 s, and the viewers 7 ms instead of under 4 |
| 0.5 s; no guarantee for a flow that starts with 512; credit grows only under a usual load | The whole rate in two runs. But 64 uploaders on a limited link stayed within the guarantee, never waited and so kept their credit: cached tiles took 4.3 ms instead of 0.5 |
| A pending cost of 32, and twice that of the protected flows, is a backlog too | The whole rate in three runs; cached tiles 0.5 to 0.8 ms |

Floods of 200 to 3,000 connections and 64 uploaders of 2 MB then left a p99 of 13 to 22 ms in a typical second, against 12 to 19 before.
Bounding a flood's rate by twice its current rate is a precaution. We first took a slow start in the model for an oscillation, and that bound did not change it.

## Still open

- **A flood of the busiest bucket** is not limited: the trap did occur, and [the bound is removed](bugs/flood-limit-traps-main-bucket.md). Proxies that shared or saved their usual rates would know the viewers after a restart. That was not built.
- **The 1,707 refusals** did not recur in ten runs with a bound, nor in two without, so their cause is unknown. The queue of operations can still shed a smaller bucket whose own queue grows.
- **Handshakes from 75%** had late refusals in three of twelve runs of the sweeps. That cell shows no regression: tripled, in five alternating runs, it took 1, 5, 3 and 5 s and once
  kept a high p99, against 4, 3, 1 and 4 s and one such run at ebf5e02. The sweep needs a machine whose speed is constant.
