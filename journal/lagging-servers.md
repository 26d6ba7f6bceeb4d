# Three lagging servers at half of the capacity

## Problem

With 3 of 14 servers lagging by 200 ms at 56,000 operations/s of `atlas`, the GET p99 had been 13 to 19 ms against 5 to 6, and the write p99 had tripled. With 4 restarting it had been 8 to 22 ms.

## Where reads wait

A build with a histogram in the proxy classified each read. The machine had 32 cores, and its host withheld under 1% of the processor time. Each figure is from **one** run.

| Reads | Healthy: share, median in the proxy | With the lag |
|---|---|---|
| Up to 7 requests | 91%, 1.2 ms | 86%, 2.0 ms |
| 8 to 11 requests, as when the copy slot lags | 1.3%, 2.5 ms | 5.6%, 3.2 ms |
| More | 1.8%, 2.5 ms | 1.5%, 5.2 ms |
| Hedged | 0.1%, 7 ms | 0.1%, 7.5 ms |
| Joined the round of another | 5.3%, 1.2 ms | 6.8%, 2.1 ms |

**Wrong guess: reads ask the lagging servers, or hedge late.** 99% of the routes avoided exactly those three, and hedges did not become more frequent. Every kind of read is slower by the same factor, because handoffs double the lands and
the processors are busier. The clients' p99 of each second rose from 4.4 to 5.7 ms to between 7.1 and 8.8, with and without the changes below, which meets the target of twice. The earlier figures did not recur, and were probably due to the host.

With 4 restarting, the p99 of 14 s was 8.3 and 9.4 ms. Only the second in which the processes start again has 20 to 27 ms, for all kinds of reads alike, and its cause was not isolated.

## Changes

| Finding | Change | Effect by itself |
|---|---|---|
| A write with handoffs searched all 330 choices of four losses after each reply | It first counts the copies of each fragment | The search was 55 CPU-µs of a proxy per PUT in a profile. The p99 shows no gain |
| Uploads above 128 KiB marked no server, so each waited for its hedge and held its buffer meanwhile | They avoid a server whose mean latency exceeds the hedge delay | PUTs of 200 KiB at a lag of 900 ms had a median of 96 ms, and now have 13 after the first 1.5 s (one run each on a busy machine) |
| With five servers marked, a write ignored all marks, those of the three lagging ones too | It keeps those whose mean latency is high | Only a test shows it. Five marks occurred in under 1% of the routes on the quiet machine |

A report said that 1,500 PUTs/s beside three servers with a lag of 900 ms had exhausted the 128 MiB for small uploads. Runs with tiles of 16, 40 and 64 KiB did not show that. At 600 PUTs/s of 200 KiB, a backlog of 2.4 s did build up,
which fits the second row: the budget holds about 200 such uploads.

Fewer handoff fragments are possible. Nine fragments with two copies each on six servers, arranged as the edges of a complete bipartite graph, survive four losses with 12 further fragments instead of 15. That was not built.
