# One scheduler for background work

## Problem

Nine mechanisms limited background work: three priority semaphores, three plain ones, a byte rate, a delay after late scans and a slowdown by queueing.
Transfers and scrub yielded to clients only through the byte rate. So it had to be low by default, and an empty disk of 9 TB took 23 days.

## Design

`internal/storage/background` (5c9f890) has one table of classes and one way to wait. The slowdown of [the fault runs](fault-runs.md) now applies to every class that
yields, and the byte rate is only the operator's limit. A scrub or a large transfer causes no probes, so the scheduler asks for them. By itself
this changed [the unthrottled rate](rebuild-rate.md) little, as intended.

One pool for all classes was rejected. A step waits for transfers, a transfer for a peer's decoding, and that for a third server's reads, so two servers
could each fill the pool with tasks that wait for the other. Compaction stays outside: it is one thread, and delaying it fills the disk.

## Clients' latency

The aim was at most twice the healthy GET p99. **It is missed.** On 32 cores at 45,000 operations/s of `atlas` with 400,000 keys, with the window for transfers described below:

| GET p99 of three runs, ms | | Redundancy, s |
|---|---|---|
| Healthy | 11.9, 7.0, 6.4 | |
| One server wiped | 33, 41, 37 | 42, 42, 43 |
| Four down for 5 s | 241, 229, 451 | 25, 23, 25 |

In a profile of the restart at 15,000 operations/s, latency peaked with catch-up. Answering scans took 17% of the cluster's CPU then, and decoding the replies 6%. The first touch of huge
pages took 12%, mostly for their allocations. Health reports that list the backlog took 3%.

The guess was that bursts do the harm: four servers run up to 320 scans at once, and the slowdown takes a second to react. So the limits became congestion
windows, which shrink by a quarter with each delayed probe, down to 2: first for transfers (9dd915a), then for catch-up and repair (b3997f9). Alternating runs:

| GET p99, ms | Fixed limits | Windows |
|---|---|---|
| 8 cores, 3,500 operations/s, 100,000 keys: healthy | 22, 17, 19 | 12, 18, 18 |
| Four down for 5 s | 27, 29, 31 | 40, 24, 36 |
| One wiped | 37, 38, 47 | 42, 30, 43 |
| One wiped, objects of 2 MB, links of 500 Mbit/s, on a busy machine | 87, 101, 68 | 82, 103 |

That is within the noise, so the windows were removed. The two were not compared on a quiet machine with 32 cores, where the spike is far larger.
The profile points to the allocations of scans instead, and to `snapshotFeed`, which allocates under the store's lock.

## A leak in the old semaphore

A join cancels its partition's wait for a step. The cancelled waiter stayed queued, and was later given a step that nobody released. After 8 of those,
a server would never have repaired, copied or dropped again (fixed in d39b7df).

Reading the code found it while tracing one failure of `TestHundredNodesSurviveRackRestartAndGrowth`, whose output was lost. The leak would hang that test, but
it did not show in 87 passing runs of the unfixed code on 2 cores. Eight runs failed, all with three clusters on one such machine and all with 503s and not a hang. In those
that were examined, requests outlasted the deadline for lack of CPU. So the cause of the first failure is not proven.

## Detailed rules

### The slowdown beside clients

A server with more than 10 client requests per second spreads the repair passes of its partitions over 1 s.

It also sends probes every 25 ms while it works. The **queueing delay** is the amount by which their median round trip exceeds the shortest one. The target for that delay lets a round trip take 1.5 times as long as it
does without background work, which a probe measures every 10 s. The target is at least 1 ms and at most 12 ms.

As the delay grows from the target to twice that, the **slowdown** grows from 1 to 16. A task that yields counts against the limit of its class for that multiple of its duration, but at most 1 s longer. On a server that is
[refilling its disk](../docs/design/server-load.md#slow-servers), a step of repair counts at most 167 ms longer. That leaves about 10,000 small fragments a second if a step takes 40 ms.

Reading and decoding the keys of scans and health reports also needs a permit. The disks of a process share one permit for every four
processors, so that the others stay free for clients. Reports go first, and then catch-up. A permit expires after 4 ms, so that a slow disk delays no other.

Probes do not see a busy disk. Only the 4 readers and the one scrub bound what repair takes from it.

### Delays with or without clients

- In the first 20 s after a start, repair waits while catch-up uses all its tasks.
- When most replies to a scan take more than 0.5 s, each step of catch-up and repair is delayed. The delay doubles
  from 0.25 s to 10 s, once for all scans that overlap, shrinks with prompt replies, and ends 20 s after the last late scan.
