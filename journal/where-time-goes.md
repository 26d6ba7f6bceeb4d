# Where the time goes at full size

[The table after the changes](#the-table-after-the-changes) has the current figures, and the [last section](#what-stands-in-the-way) says what limits them.

## Questions for separate machines

One machine with 600 servers saturates at 40,000 operations/s, and shares one disk and one kernel among them. It cannot answer these questions.

1. Do 600 servers hold 112,000 operations/s at a GET p99 of 20 ms through any proxy, and 336,000 without a refusal?
2. Do they hold that while 50 servers restart, a host is replaced, and a rack loses power?
3. Where does the time go then, which machines finish last, and what breaks first under more load?

The smallest cluster that answers them has 60 machines with 10 disks each, and 32 with a proxy and a generator.

A fourth question follows from those runs: what changes if each of the 600 servers has a machine of its own, so that no disks share a connection? That has never been run, and needs 600 machines with one core.

## Method

The machines were virtual, with AMD EPYC cores, and TLS between all processes. Their network was a tunnel in user space, which runs on their own cores and costs time for each packet.
The hypervisor withheld processor time, which the tables call **steal**: about 10% on the median machine, and up to 68% on the worst. Another set of machines therefore gives other figures.

The load was `atlas`, sent by [`scripts/run-on-host`](../docs/development/benchmarking.md#several-machines), and every answer was checked. `scripts/sample-host` read the kernel's counters and the metrics on each machine every second,
and `scripts/summarize-hosts` computed the shares. **Empty processes** exchanged the same messages without disk, TLS, HTTP or protocol work. Their latency is the limit of these machines.

## The first table

This is commit 2edddcdd on 60 storage machines and 32 proxy machines, all with 4 cores, with 3 million keys. No answer was wrong.

| Phase | Limit, and how it was counted | Half were done, s | 90% | The last | Why the last were last |
|---|---|---|---|---|---|
| Start, until a host votes | | 4 | 5 | 5 | |
| 3 million PUTs | 2 s: 42 messages each at the roofline's 2 µs, on 240 cores, and as much for the proxies | 62 | 65 | 68 | Steal of 21 to 37%, against a median of 6% |
| 3 million GETs | 1 s: 35 µs each on 128 cores | 12 | 13 | 15 | Steal of 23 to 36% |
| 5 hosts restart at 112,000/s, until they vote | 5 s, the deadline that catch-up must await | 12 | | 31 | Steal of 63% |
| 5 hosts lose power, until they vote | The same | 17 | | 23 | Not isolated |
| A host is replaced: 1 million fragments on 48 hosts | 3 s: 10 fetches each at 14 µs on both sides, on 96 free cores | 158 | 190 | 207 | All waited for the moves, which took 150 versions of the map |

| At 112,000 operations/s, ms | Median | Slowest 1% | Empty processes: median, slowest 1% |
|---|---|---|---|
| GET | 25 | 198 | 7 and 26 for 5 of 7 replies; 15 and 77 for 5 of 5 |
| PUT | 124 | 557 | 17 and 105 |
| Tag update | 67 | 375 | 17 and 105 |

| Share of the processors' time | Proxy machines | Storage machines |
|---|---|---|
| Computing: ecstore in user mode | 16% | 15% |
| ecstore in the kernel, mostly sending | 10% | 10% |
| Sending: the tunnel | 23% | 22% |
| The generator and the sampler | 10% | 1% |
| Idle with a thread on the disk | 0% | 5% |
| Steal | 13% | 14% |
| Idle | 30% | 27% |

A quarter of the cores was idle, but ecstore's threads spent 1.8 s of each second in run queues. The machines mostly sent packets, or waited for a processor to send them. Three causes were ecstore's own.

1. **One slow host doubled the packets of all.** A fragment that arrived 250 ms late moved the short messages of every change to a second connection, for all hosts. Some host was always that late.
2. **One slow host kept the repair of its group busy.** Fifteen hosts examined 65,000 keys a second without progress.
3. **Reads often went without their spare votes,** because the detector of jitter did not stay on.

## Changes to the proxy

Temporary switches followed the wall clock, and changed every 8 s under one load of 112,000 operations/s. The commit "Add temporary switches and a trace of reads for separate machines" has them. Each cell has three intervals.

| On the machines above | GET median, ms | GET p99 | Write median |
|---|---|---|---|
| Before | 30, 30, 31 | 187, 198, 218 | 118, 123, 126 |
| **A second connection only to the server whose fragments are late** | 21, 20, 20 | 170, 194, 239 | 93, 93, 91 |
| And no rule for congestion, and always spare votes | 21, 19, 21 | 164, 168, 259 | 105, 91, 100 |
| And sweeps at a quarter of the latency instead of half | 22, 26, 24 | 164, 169, 159 | 109, 126, 111 |
| Or at three quarters | 19, 18, 19 | 174, 131, 205 | 92, 81, 99 |

The next cluster had 20 proxy machines with 8 cores, and so a third fewer connections. No host was as slow, and the first change gained nothing there. A trace of every 24th read then showed that
**55 to 91% of the slowest 1% came through one proxy,** whose machine lost 58% of its time. Each generator uses only the proxy on its own machine, so no change of ecstore can move those reads. The last column leaves them out.

| With the first change | Reads in the proxy: median, ms | Requests per read | p99 of the median proxy, ms |
|---|---|---|---|
| Alone | 8.8 | 7.4 | 35.5 |
| Always 2 spare votes for a cached tile | 7.3 | 7.8 | 26.9 |
| **Always 3** | 6.8 | 8.6 | 24.9 |
| Always 4 | 6.7 | 9.6 | 23.8 |
| Always 2, and avoiding up to four servers with a high mean latency | 7.0 | 7.5 | 25.1 |
| Always 3, that, and handing off their fragments | 6.8 | 8.4 | 23.6 |

Three spare votes were adopted, and they now outlast the jitter by 2 s. Avoiding servers by their mean gains as much as one more vote, but is a further mechanism. Handing off lowered the median PUT from 56 to 43 ms, and leaves work for repair.
The first version of the second connection was decided for each server. A tester (a model) showed that changes then queued behind the fragments of another disk of the host, so it is now decided for each connection.
The wrong guess was that slow storage hosts made the tail. No host sent the last reply of more than 6% of the slowest reads.

## A machine for each server

**The pool refused more than 500 machines, so this run had 460 servers instead of 600.** Each had a machine with one core, and 40 proxies had 4 cores. It ran commit fdb94a3e, which has the changes above, at 112,000 operations/s on 500,000 keys.
Each row is one run, and no answer was wrong. "By group" gives each proxy the keys of one placement group.

| Routing | GET median, p99, ms | PUT | Refused |
|---|---|---|---|
| Any proxy, 20 s | 37, 918 | 125, 1,761 | 0.7%, all by three overloaded proxies. The slowest lost 54% to steal |
| Empty processes, any proxy | 23, 162 | 49, 319 | |
| By group, 20 s | 13, 96 | 48, 236 | None |
| By group for 80 s, while one rack of 39 servers restarts and another loses power | 12, 116 | 51, 287 | None |

| Phase | Half were done, s | 90% | The last | Why the last were last |
|---|---|---|---|---|
| Start, until a server votes | 3 | 3 | 4 | |
| 500,000 PUTs | 10 | 13 | 18 | Steal of 50%, against a median of 6% |
| 500,000 GETs | 3 | 5 | 6 | Steal of 42% |
| After the restart: until a server votes | 12 | 12 | 12 | All finish together, so they wait for timers |
| Until it has 99% of its missing fragments | 17 | 22 | 23 | Not isolated |
| After the power loss: until a server votes | 11 | 11 | 11 | As after the restart |
| Until it has 99% of its missing fragments | 19 | 22 | 29 | Steal of 50% |

Through any proxy, a proxy machine spent 12% of its time in ecstore's user mode, 9% in its kernel mode and 30% in the tunnel. A storage machine spent 10%, 8% and 29%. Both were idle for about a third.
With 460 connections to each proxy, few messages share a packet, and the empty processes alone miss 20 ms eightfold. Routing by group, or one process for the disks of a host, is therefore needed on such a network.

## The table after the changes

This is commit 00f39e64, which also [leaves a slow host's backlog alone](late-peers.md). The cluster had 60 storage machines with 4 cores and 20 proxy machines with 8, and 3 million keys.
These were other machines than in the first table, so the difference between the two tables is no measure of the changes. No answer was wrong, and no request was refused.

| Phase | Limit, as above | Half were done, s | 90% | The last | Why the last were last |
|---|---|---|---|---|---|
| Start, until a host votes | | 3 | 3 | 3 | |
| 3 million PUTs | 2 s | 35 | 40 | 45 | Steal of 30 to 49%, against a median of 14% |
| 3 million GETs | 1 s | 5 | 6 | 7 | Steal of 28% |
| 5 hosts restart at 112,000/s, until they vote | 5 s | 12 | | 13 | All finish together, so they wait for timers |
| Until they have 99% of their missing fragments | | 20 | | 30 | Not isolated; it was not steal |
| 5 hosts lose power, until they vote | 5 s | 11 | | 11 | As after the restart |
| Until they have 99% of their missing fragments | | 21 | | 27 | Not isolated |
| A host is replaced: 1 million fragments on 43 hosts | 3 s | 110 | 117 | 123 | They waited for others: the slots moved in 98 versions of the map, and each round awaits a deadline |

| At 112,000 operations/s for 170 s with those faults, ms | Median | Slowest 1% | Empty processes, minutes earlier: median, slowest 1% |
|---|---|---|---|
| GET | 7.9 | 51 | 4 to 5 and 34 to 65 for 5 of 7 replies; 6 to 10 and 37 to 109 for 5 of 5 |
| PUT | 51 | 183 | 9 to 15 and 62 to 131 |
| Tag update | 28 | 114 | The same |

| Share of the processors' time before the first fault | Proxy machines | Storage machines |
|---|---|---|
| Computing: ecstore in user mode | 11% | 10% |
| ecstore in the kernel, mostly sending | 8% | 8% |
| Sending: the tunnel | 15% | 19% |
| The generator and the sampler | 6% | 1% |
| Idle with a thread on the disk | 0% | 7% |
| Steal | 14% | 8% |
| Idle | 47% | 42% |

A GET took 9.0 ms in its proxy on average, of which one round of votes took 6.7. A PUT took 50 ms, and the median reply to each of its two rounds 15.5, of which a server's commit took 6.8. The first round waits for the slowest of 14 servers.
An operation cost 650 CPU-µs in ecstore, and 610 in the tunnel.

Main then alternated with ba600c4 on those machines, for 15 s each on 300,000 keys. [Performance](../docs/performance.md#600-servers) has that table.

## Beyond the peak

The same cluster had lost its replaced host, and got 12 more proxy machines. Each row is one run on 500,000 keys, and no answer was wrong.

| Load | Routing | Answered/s | GET median, p99, ms | Unanswered |
|---|---|---|---|---|
| 336,000/s for 15 s | By group | 330,000 | 6, 93 | None |
| | | 275,000 | 18, 1,044 | 2.7% |
| | | 304,000 | 8, 991 | 0.02%, all writes |
| | Any proxy | 262,000 | 30, a timeout | 2.4% |
| | | 197,000 | 68, 5,538 | 4.5% |
| 32,768 clients for 8 s | By group | 407,000 | 16, 174 | None |
| | Any proxy | 240,000 | 20, 319 | None |
| 112,000/s of `contended` with small tiles, on the first 20 proxies | Any proxy | 110,000 | 12, 77 | None while measured; 1,570 writes in the warm-up |

**The slowest storage hosts break first.** In the runs through any proxy, the median host committed in 27 to 34 ms. The four slowest took 295 to 420 ms, and lost 31 to 63% of their time to steal.
A placement group has 15 hosts, so nearly every write of a group needs its slowest host, or five handoffs for it. Those hosts also lag behind the newest state, and a read then takes 10 requests instead of 8.
The median storage machine was still idle for 22% of the time.

## Saturation

A fifth question arose last. A closed loop answered far less than [an older build had on other machines](runs-at-scale.md#highest-throughput). Do the further spare votes cost throughput at saturation, and does main gain on ba600c4 there?

Three builds alternated on a new set of 60 storage and 20 proxy machines, with 20,480 clients for 8 s on 500,000 keys. No answer was wrong.

| Build | Thousand operations/s | Requests per read |
|---|---|---|
| 38b2a56b | 256 in an aborted series, then 275, 332, 340 | 8.9 to 9.2 |
| The same with the earlier spare votes | 315, 283, 322 | 8.0 to 8.7 |
| ba600c4 | 297, with refusals. Two runs ended early while loading their keys, at least one for a 503 | 7.4 |

The spare votes cost less than the spread of these runs. **Main is no faster than ba600c4 here,** although it takes less processor time at the peak. The older build's 506,000 were not repeated on these machines, so a loss since then is not excluded.

## What stands in the way

- **The GET p99** is that of the machines. Empty processes have 34 to 65 ms, and main has 1.3 to 3.5 times as much. The tunnel takes as much processor time as ecstore, and the slowest proxy machine makes most of the tail. A load balancer that prefers quick proxies should remove that part, but none was run.
- **The median GET** is within twice the limit: 8 to 9.5 ms against 4 to 5. Requests wait for a sweep, but shorter sweeps were no faster.
- **A PUT** takes four to five times the limit, because it waits for a sync on all 14 servers, and the empty processes wait for 10 replies without one. Early handoffs gained a quarter.
- **Throughput** is set by the slowest host of each group, while the others idle. Groups of 30 hosts, or moving slots away from a host that stays slow, would spread that work. Neither was tried.
- **Recovery** waits for timers. A restart takes twice its limit. A replaced host takes 40 times its limit with so little data, because the slots move in rounds. With full disks the copying would dominate.
