# One limit on floods, set by the viewers' latency

The classification of floods and the rule for trials have been replaced: see [write-limit.md](write-limit.md).

## Problem

With [a separate queue for writes](rerender.md), a re-render refused no viewer, but raised their p99 from about 3 ms to between 38 and 627. The [isolator](isolation.md) could not limit the busiest bucket, and a
latency target for writes had been removed, because it took a lag of the servers for an overload. Three mechanisms (rate limits by flow, two semaphores and their controller) each had their own idea of congestion.

## The design

Requests are only counted until the cluster saturates. The flow that causes that becomes a flood, and all floods share one semaphore, whose capacity follows the latency of the other reads.
Two things make that safe. A **pause** of the floods tests whether they cause the latency, before anything is refused. And a **trial** at a higher target tests whether a load would fit, before it is refused for good.

| Option | Verdict |
|---|---|
| A base that is learned while nothing waits (all earlier designs) | It cannot follow a lag that begins under load, or a flood that precedes the viewers |
| The minimum latency of a window as the base, as in CoDel | A lag with jitter looks like a queue, and a standing queue like a lag. Not built |
| The scheduler's delay, as in CockroachDB | It ignores disks and links, and needs a report from every server. Not built |
| Measure the capacity, and pace at 80% of it, as BBR does | The measurement saturates the cluster, and a closed loop loses a fifth. Not built |
| Each proxy pauses by itself | It measures the others' floods, so the targets raise each other without bound, as in LEDBAT. Not built |
| **All proxies pause at the same wall-clock time** (chosen) | It costs the floods about 4% of their time, and needs no messages |

The latency is now that of whole reads, as the median of about 64 samples. The servers' reply time was a slow estimator, which at 100 reads a second could not fall within a pause.

## What failed in the model

| Fault | Change |
|---|---|
| A pause ended when 7/8 of the flood had drained. The rest was still 128 ms of work, which became the base, and viewers had 530 ms for good | A pause ends only once the latency has stopped falling |
| A pause let 16 operations run, which a small cluster already notices | It admits none. Without viewers, five reads per adjustment pass as samples |
| Those samples were taken from arrivals. A closed loop has none while it waits, so it lost 38% | They are taken from the queue |
| "The demand is close to the limit" lasted until the demand rose. Clients that had run out of connections looked like that, and one proxy's higher target was a lag to the next | It is a trial of 2 s, at most once in 30 s, and it uses the peak of the demand |
| Every high latency restarted a slow start, whose overshoot was the next high latency | Only a new flood has a slow start. Otherwise the capacity halves |
| The whole capacity returned within 20 ms of a pause, and the p99 was 5.7 ms instead of 3.7 | It returns in 120 ms, and does not grow meanwhile |

On real processes with a quarter of the processor time withheld, the first version collapsed, and refused viewers. A stall made their served rate 0, so there seemed to be none to protect, and their catch-up looked like a surge.
Viewers are now recognized over half a second, and reads become a flood only after the writes have been paused.

## Choosing the target

An idle machine with 32 cores held 14 servers, two proxies and the generator, with 20,000 small tiles. Viewers sent 20,000 GETs a second, and alone had a median of 1.4 ms and a p99 of 2.5 to 2.7.
Each row is **one** run of 6 s of an experimental build, and no viewer was refused in any. The base at the proxy was 0.6 ms, and 0.8 to 0.9 during a pause, because refusals continue.

| Offered a second | Target | Changes a second | GET median, ms | GET p99 of the last four seconds, ms |
|---|---|---|---|---|
| 100,000 PUTs | The earlier code | 15,300 | 11.1 | 28 to 151 |
| | 1.25 times the base | 7,200 | 2.2 | 4 to 11 |
| | 1.5 | 13,100 | 2.6 | 9 to 18 |
| | 2, two runs | 15,500 and 11,200 | 3.4 and 3.2 | 10 to 16 |
| | 3 | 14,800 | 4.8 | 28 to 108 |
| | 4 | 22,600 | 5.6 | 20 to 32 |
| | Twice the base for the 90th percentile | 10,300 | 2.5 | 6 to 11 |
| 50,000 PUTs | 2 | 19,700 | 3.0 | 8 to 10 |
| 20,000 PUTs | Never limited | 19,700 | 2.8 | 6 to 9 |

The last row is the floor. **Writes at about three quarters of the capacity nearly triple the p99 without any limit or refusal,** so no admission rule can both double it at most and keep 80% of the writes on this machine.
The target is therefore never below 2 ms, as a compromise. The first two seconds of these runs had a p99 of 20 to 180 ms: when the refusals began, the generator sent its backlog at once, and a reserve of quick refusals
let that take the processors. Beside viewers, refusals now have no reserve.

## Result

The same kind of machine ran the same commit without and with this design (1787de43). Each cell is **one** run of 4 to 8 s, because there was no time for repetitions. These runs skipped the check of the history, except
for the closed loops. No viewer was refused.

| Load | Figure | Before | After |
|---|---|---|---|
| 20,000 GETs/s alone | GET p99, ms | 2.9 | 2.4 |
| Beside 70,000 offered PUTs/s | GET p99, ms, and that of each second after the first | 73; 18 to 50 | 14; 7 to 9 |
| | PUTs a second | 34,000 | 21,800 |
| Beside 120,000 offered tag updates/s | GET p99, ms, and that of each second after the first | 41; 17 to 31 | 11; 5 to 7 |
| | Updates a second | 42,700 | 23,100 |
| `tiles` at 50,000/s alone | GET p99, ms | 4.8 | 4.6 |
| Beside 3 GB/s of 2 MB GETs | GET p99, ms | 7.2 | 5.6 |
| Beside 3 GB/s of 64 MiB GETs | GET p99, ms, and the GB/s served | 12.5; 3.0 | 6.6; 1.9 |
| Beside 0.5 GB/s of 2 MB PUTs | GET p99, ms | 6.6 | 6.1 |
| `tiles` with 1,024 clients, then 2,048 | Operations a second | 70,600 on a disturbed host; 77,000 | 92,200; 56,600 |

A 503 took 1 ms at the median, and 15 to 92 ms at the p99. **Both goals for floods are missed:** the viewers' p99 is two to four times its usual value instead of at most two, and the writers keep 54 to 64% of what a saturated
cluster gave them instead of 80%. `minFloodTarget` trades one for the other. The first second still has a p99 above 40 ms, while 4,096 connections open and over 1,000 writes start before the flood is detected.

The run with 2,048 clients had a write p99 of 281 ms. A trace showed that no flow became a flood in it, and its cause is unknown.

From 75% of the limit, a tripled load recovered in 3 s on `disks`, and in 4 s on `links` and `handshakes`, in one sweep each on 4 cores of a busy machine. The `cpu` sweep was not run.

## Not replaced

`prioritySemaphore` of the background scheduler stays. Repair needs its 15 strict levels, so that the objects with the fewest fragments go first, and its cancellation. `admission.Semaphore` has five weighted
levels, and takes 96 KiB, of which each server would need 13.

## Detailed rules

### The minimum rate of bulk work

Bulk work always gets a **minimum rate**, whose cost is a quarter of that of the viewers' reads. If its queue takes over 4 s, its target is the level of saturation.
It is held at the minimum rate for a second when viewers arrive, and every 16 s while the base is unusually high, because the base could otherwise include the delay that it causes.
