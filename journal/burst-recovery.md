# Recovery from a burst

## Problem

After three times the load for 3 s from 75% of the capacity, reads should be normal within 5 s. They stayed slow for [over 10 s](write-limit.md#bursts-and-4096-clients), and the cause had not been isolated.

The runs below have the load of `scripts/sweep-bursts cpu`, on an idle machine with 32 cores: 12 for the cluster, and 20 for the generator. Its 8,192 connections carry reads and writes.
It retries twice, and drops a request that is 2 s late. An experimental build logged the state of each limiter every 10 ms. The capacity is the throughput of 512 clients, which was 51,600 operations/s.

## Where the time goes

Two runs of the earlier rules showed two ways to miss the target. Each cell is the range of the seconds from the burst's second one to the recovery.

| | Run in which the reads became a surge | Run in which they did not |
|---|---|---|
| Recovery | 6 s | Over 10 s |
| Median wait in the generator | Up to 2 s | Up to 2 s |
| Median latency of a read after its admission | 19 to 111 ms | 5 to 95 ms |
| Connections that wait for a worker of one proxy | Up to 600 | Up to 500 |
| Writes that wait in one limiter | None | Up to 5,300, while the other proxy had under 450 requests |
| Answers a second | 60,000 to 63,000 | 33,000 to 55,000 |
| Refusals a second | None after the burst | None for 3 s, and later 7,000 to 20,000 writes |
| Processors that one proxy uses, of 3 | 2.6 to 2.8 | 2.3 to 2.9 |
| Requests that time out after they were sent | None | None |
| Backend requests per read; 6.1 before | 7.5 to 8.6 | 6.6 to 8.3 |

**The backlog is in the clients, and the proxies' processors are the limit.** No work was done for a client that had left. Hedges added up to two votes to a read.

- In the first run, the proxies took the clients for a closed loop, whose reads were within the target of 100 ms. They served everything.
- In the second, a proxy started one trial after another, each of which postponed its refusals. The clients' connections collected in its queue, and the other proxy ran short of work.
  When refusals began, the 1,024 writes that the usual mix always gets were nearly all that was offered. So the refusals saved almost nothing, and their retries kept the proxies saturated.

## The limit

A fit of three seconds with different mixes gave a proxy's cost as about 40 µs for a read, 200 for a write and 37 for a refusal. **Refusing a read therefore saves nothing, and with two retries it costs almost three reads.**
Most of a refusal is the kernel's work. At the time of [the first rules](admission.md#the-cost-of-a-retrying-client), an answer cost six to nine refusals, which is why refusing anything worked then.

| Policy | Requests disposed of a second | Least recovery time |
|---|---|---|
| Serve everything | 62,000 | 5.7 s. After 2 s the burst has expired, and 2 s of the usual load and 8,192 requests remain for a spare 23,000 a second |
| Refuse every request three times | 48,000 | 11 s, by the same count |
| Serve the reads, and refuse each write three times, from 0.75 s on | 88,000 | 2.1 s, for a backlog of 103,000 and a spare 49,000 a second |

The first run is at its limit, so no faster service or better queue could meet the target. Only refusing the writes can.

## Options

| Option | Result |
|---|---|
| Change the existing rules for the usual mix: no trial, no surge, no minimum of writes during refusals, no pacing of those, and no pause | Five special cases. In the model, the three that were built changed nothing, because most requests wait before their admission and no refusal begins |
| A lower target without viewers | It refuses reads too, which [made a burst worse](write-limit.md#what-failed). Not built again |
| Serve the newest request first | The old ones would keep the clients' connections, and the backlog would stay in the clients. Not built |
| Refuse 31 of 32 writes while over 1,024 reads wait | 5 and 5 s. It began after 2 s, because reads are few while the connections collect in the queue of writes. It also refused writes during a lag in the model |
| Take a rise of the reads' rate as the evidence against a lag | The usual rate of a new load is too low for seconds, so a lag would look like a burst. Not built |
| Refuse a bucket's writes while over 2,048 of its operations are pending and the timers are late | Built and removed; below |
| The same, without periodic pauses meanwhile | 2 and 1 s, against 7 and 1 s with them, on a machine that was quicker than its first closed loop showed. Too few runs to justify another rule |

## The shedding of writes (removed)

Commit c55b5101 is the last one with this rule, in `write_shedding.go`. It began after 0.75 s, if the operations also took over 75 ms and were mostly reads.
For the next 8 s, it refused every write of the bucket while reads took over 10 ms. In the model, it met the target without refusing a read.

It alternated three times with the code before it, in a `scripts/sweep-bursts cpu` that observed 10 s. Each run measured its own capacity for 3 s, and the results differed by a factor of 1.4, so the loads differed as much.

| Build | Measured capacity | Recovery | Read p99 of each second after the burst, ms |
|---|---|---|---|
| Before | 42,300 | Over 7 s | 2,163, 1,942, 1,556, 1,139, 958, 786, 492, 259, 27, 7 |
| | 45,300, on a disturbed host | 7 s | 2,064, 1,671, 1,303, 930, 573, 196, 75, 12, 10, 9 |
| | 51,500 | 7 s | 2,130, 1,819, 1,532, 1,229, 893, 315, 70, 7, 7, 26 |
| With the rule | 41,800 | 3 s | 705, 315, 198, 10, 6, 6, 8, 7, 10, 9 |
| | 54,000, on a disturbed host | Over 10 s | 1,925, 1,237, 586, 502, 356, 647, 569, 397, 348, 276 |
| | 58,100 | Over 10 s | 1,761, 1,065, 342, 211, 307, 1,475, 1,376, 1,253, 999, 676 |

**These runs show no gain, so the rule was removed.** It lowers the latency sooner, and met the target at the lowest load. At the two higher loads, which the old code did not get, the latency stayed at 200 ms or more.
The suspected cause is the retries: a retry waits in the generator until a connection is free, and never expires. A refused write thus returns as work, whereas a request that stays in the backlog for 2 s is dropped at no cost.

## What stands in the way

- **Serving the backlog takes at least 5.7 s,** and the limiter reaches 6 or 7 s when no trial interferes.
- **A refusal costs almost as much as a read,** so shedding can gain a factor of 1.4 in the rate at most, and only on the writes.
- **A generator with a backlog is a closed loop of all its connections.** Only its size and its delay separate it from a closed loop that must not be refused. With the rule, 4,096 and 8,192 clients had no refusal on 32 cores, but 4,096 had on 6 busy ones.

A further attempt should compare both builds at one fixed rate, and first keep the usual mix out of trials. `TestKnownIssueBacklogOfABurstOutlastsFiveSeconds` has the case in the model.
