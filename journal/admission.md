# Shedding load

The rules for floods, uploads and listings below have been replaced: see [isolation.md](isolation.md), and then [flood-control.md](flood-control.md).

## Problem

The first limit was 8,192 operations in progress per proxy. Under overload it bounded memory, but the
admitted requests waited hundreds of milliseconds and nothing was refused until then.

## Options

| Option | Verdict |
|---|---|
| A low fixed limit | A 30 ms collection at 40,000 reads/s per proxy leaves 1,200 waiting, so it refuses below capacity |
| Adapt the limit to the backend latency | Needs a target latency, which differs tenfold between page cache and spinning disks. At its floor it is the fixed limit again. Not built |
| Two limits (chosen) | 8,192 for a burst; 128 per processor once the backlog has lasted a second, until it falls to a quarter |

## Measurements

With the generator on the cluster's cores, offering 200,000 operations/s gave 63,900 answers/s against
94,000 at saturation. Most of that loss is not the cluster's: a refused request still costs the generator
45 to 90 CPU-µs, and 100,000 of them a second take a quarter of the machine. With the cluster on 14 cores
and the generator on 10 others, 70,000/s offered gave 43,400 answers/s against 39,800 in a closed loop,
and a 503 took 21 ms at the median and 104 ms at p99. That time is the proxy's run queue, which a
request passes before any code of ours can refuse it. Building the error document is 10% of the
overloaded proxy's CPU.

## Shedding that keeps up with the offered load

Those runs flattered the design. The generator's 8,192 connections were all busy, so it sent seconds late and the cluster
saw a closed loop: it kept its throughput because it hardly shed. Each row is one 6 or 7 s run, with the generator on cores
of its own, offering about 1.8 times the closed-loop throughput. The first two rows had 24 cluster cores, the others 16.

| Change, on top of the previous row | Answers/s, of the closed loop's | Generator late at the median | A 503 at the median |
|---|---|---|---|
| A third of the limit while shedding; a constant error document | 69,500 of 104,900 | 1,589 ms | 1.4 ms |
| No burst allowance within 5 s of shedding | 59,400 of 100,600 | 42 ms | 9.2 ms |
| The same code on 16 cores | 44,000 of 55,200 | 393 ms | 12.7 ms |
| Sweeps half of the reply latency apart while shedding | 45,500 of 51,900 | 0.3 ms | 4.9 ms |
| (With the whole limit instead of a third: not kept) | 43,200; its closed loop was disturbed | 864 ms | 11.7 ms |
| A quarter of the minimum rate for writes, two runs | 46,900 of 54,500; 50,800 of 58,900 | 0.3 ms | 1.8, 1.4 ms |

- Reads and writes took turns: while reads were shed, writes used their burst allowance and occupied the clients'
  connections, which ended the shedding of reads.
- With fewer admitted operations the batches shrank, so the storage servers used the same CPU for half the work.
- The minimum rate alone admitted more writes than a proxy's share of the capacity, and a write costs about four reads.
- A 503 still costs a proxy about 45 CPU-µs, most of it in the kernel. On one machine that comes out of the throughput.

## The collapse with a full cache

At twice the capacity, five runs kept 95, 95, 62, 60 and 50% of the throughput.

**Wrong guess: a convoy on the mutexes of two rate limiters,** which every refusal took. Goroutine dumps showed none, and a
lock-free limiter alone gave 80,500, 99,200 and 85,800 answers/s against 69,400, 90,200 and 88,700: within the noise. It stayed,
because the early refusal below needs to test the limiter without taking from it.

`gctrace` showed the cause. During the second in which a burst is absorbed, the live heap grew from 760 to 1,590 MB, past the
memory limit, and collections then ran back to back. Every allocating request waited for the collector while it held pooled
buffers, so the pools were empty and the next request allocated too. The benchmark had hidden this, because its 20,000 tiles fill
only half of the cache. With a full cache, as in production, one proxy never recovered: the minimum rate alone admitted more than
it could then serve, and all the clients' connections ended up waiting for it.

| In the heap profile of that proxy | MB | Change |
|---|---|---|
| Encoded requests, each in a buffer as large as the largest message that its link had carried | 631 | The buffer has the estimated size of the message |
| Stacks of 16 KiB, because `*r = Read{options: options}` builds 4 KiB on the stack | 150 | Clear, then assign |
| A read buffer of 16 KiB per connection | 134 | Borrowed only while there is input |
| Stripes of uncached reads, with no limit but 8,192 reads of up to 896 KiB | 134 | `transfer.AssemblyBudget` |
| Uploads, within their budget | 161 | None |

The steps on a busy machine, with 16 cores for the cluster, a cache of 384 MiB, and 130,000 or 140,000/s offered. The closed
loop gave 51,000 to 86,000/s from one run to the next, so only large differences count:

| Change, on top of the previous row | Answers/s | Peak MiB, of 896 | Collections of the worse proxy |
|---|---|---|---|
| None | 20,300, 20,000 | 1,143, 1,122 | 288, 281 |
| Sized request buffers | 29,600 | 994 | 95 |
| Small stacks, borrowed read buffers | 40,000, 35,100, 36,900 | 871, 882, 874 | 20, 35, 30 |
| The head of a shed request is recycled | 35,000 | 872 | 16 |
| A budget for reads; the cache yields; refusal before authentication; writes shed with reads | 37,200, 39,900 | 870, 871 | 11, 16 |

The budgets add up to more than the 448 MiB beside the cache, since they are rarely all in use. When they are, the cache
shrinks until the collector has 64 MiB of room. Raising the memory limit instead would break the promise on memory.

Writes had been admitted more often than reads, 49% against 38%, although each costs four reads.

All changes together, with 22 cores for the cluster and 180,000/s offered, twice the 90,000 that it holds; three alternating runs of 12 s:

| Cache | Answers/s before | After | Peak MiB before | After |
|---|---|---|---|---|
| 256 MiB, full | 28,100, 31,700, 30,500 | 104,200, 123,100, 120,200 | 1,087 | 744 |
| 1 GiB, half full | 78,600, 109,500, 127,800 | 123,900, 136,100, 131,400 | 1,495 | 1,447 |

4,096 clients on uncached objects of 600 KiB took a proxy with a cache of 256 MiB to 1,660 MiB, at 3.3 GB/s with refusals. It now
stays at 716 MiB and the cluster serves 6.8 GB/s without one (one run each).

What remains: a refusal costs 30 to 55 CPU-µs, three fifths of it in the kernel. On the busy machine, at 2 to 2.7 times the
closed loop's throughput, refusals took two thirds of a proxy, and 57 to 73% of that throughput was left. A limit that follows
the delay of the run queue was considered and not built: clients that retry at once keep that delay high at any limit.

Current figures are in `docs/performance.md`.

## One rule for every queue

The limits above knew neither buckets nor what a request was waiting for. Each case was reproduced at 4da7453, on 8 cores
that hold the cluster and the generator, with one proxy and 4,000 operations/s in the first bucket. Three alternating runs:

| The second bucket | Before | After (1652363) |
|---|---|---|
| None | GET p99 11.5, 6.0, 5.6 ms | 5.4, 8.0, 10.9 ms |
| 3,000 connections read missing keys | 62 to 64% refused | None refused; 8.4, 11.8, 14.5 ms |
| 64 upload 2 MB objects | 291, 256, 297 ms; 208 to 248 uploads/s | 9.6, 14.0, 19.6 ms; 46 to 55 uploads/s |
| 1,200 stalled uploads, beside 128 writers | 2,585, 2,590, 2,585 writes/s, and the rest refused | 9,312, 9,436, 7,327/s; none refused |

"After" includes other work of that time. The uploads' row is the price of putting viewers first.

`base/admission` has one queue: start-time fair queueing over priorities and then buckets, with CoDel's test for a standing queue
applied to each flow. A fair order does nothing for a resource whose holders never finish, so the semaphore adds the dynamic threshold
of shared-buffer switches: a bucket may hold seven times what is free. Uncontended, it takes 42 ns on a busy machine.

A queue with a few waiters is no overload, however long they wait on a slow machine, so shedding also needs a minimum length. For
operations that means 1,024 requests in a proxy. Twice the capacity through 1,000 connections therefore gets no 503: to the proxy it
is a closed loop of 1,000 clients, which must not be refused. The excess waits, and times out, in the client.

### The limit on operations

A fair queue helps only if the backlog is in it, not in run queues and sockets. The limit follows the median reply latency.

| Design | Result |
|---|---|
| Always seek 3 ms, down to 128 reads (e679827) | 512 closed-loop clients fell from 21,700 to 15,700/s, because batches shrank. A write cost 4, so the other bucket's writes did not fit, and 2% of its requests were refused |
| 10 ms and 1,024; short queues only while one bucket is refused beside another (6bd2967) | 13,100/s against 13,400. No refusal for the other bucket, but 7 to 9 times its p99: the cluster was still saturated |
| **10 ms and 1,024; the flooding bucket is held to a rate** (chosen) | The table above |

Holding a bucket below what the cluster could serve is not work-conserving, and with retries that can outlast the overload. Hence the
terms of `isolation.go`: only a bucket whose share has doubled is held, it keeps 1.25 times its earlier rate, a trickle in another bucket
cannot take much from it, and its rate doubles each minute. A flood of more than four minutes thus slows the others again, without refusals.

**Wrong guess: if throughput falls with the limit, the latency is not queueing, and the limit can be lifted.** A trace of a burst
with retries showed refusals taking the proxy's CPU, the throughput falling for that reason, and the limit jumping to 16,384 in the middle
of the overload. 12,000 operations and 2 s of latency followed, and 2 runs of 9 never recovered. The base latency now comes from times without
a backlog. So if most servers begin to lag at once, a proxy is limited to 1,024 operations.

Floods were first recognized by their refusals. Spread over two proxies, 3,000 connections never reached the minimum length, and the other
bucket's p99 was 146 ms against 14 to 19. A flood is now recognized by the number of requests in the proxy.

Refusals are paced, since a flood got 60,000 to 74,000 of them a second beside 13,000 answers. Allowing four per answer instead of two
changed no recovery time (four runs each).

### Memory

`TestUncachedReadsWaitForAssemblyMemory` could fail on a busy machine in two ways. A fixed wait of 2 s refused a short queue that was
moving. And a read that seemed to lag gave up its estimate without any bound, so more reads started than the memory could hold. It now
moves to a third semaphore, or keeps its estimate.

### Bulk work

Uploads paced at each read advanced in step and finished together: the viewers' p99 was 105 to 124 ms. Paced once per 4 MiB, it was 13 to 16 ms.

### What it costs, and what is missed

A quiet machine with 22 cores for the cluster, `tiles` with 8,000 keys, runs of 4 s. "Fixed" is de21e3f with the earlier limits put back.
The machine became faster during the first four runs.

| | Fixed | de21e3f |
|---|---|---|
| 1,024 clients, answers/s | 60,400, 73,900, 95,000 | 74,200, 93,800, 91,800 |
| CPU-µs per operation | 296, 245, 180 | 240, 183, 188 |
| 1.6 times that offered, 4,096 connections | 67,800, 88,500, 94,300; the rest refused | 71,000, 88,200, 90,700; **none refused**, the generator over 1 s late |
| The same, 16,000 connections | | 50,400, 80,500, 78,100; median 503 in 27, 6, 56 ms |
| GET p99 at 56,000/s, just after that overload | | 64, 15, 8 ms |
| The same beside 3,000 flooding connections | | 47, 6, 14 ms |
| The same beside 16 listers | | 24, 40, 49 ms |

With 1,024 operations in progress, replies on the benchmark machine take 3 to 5 ms, so a target of 10 ms never applied. It is now 3 ms once the load
is 1,400. On 8 cores, pacing cut the p99 beside 16 listers from 261, 336 and 295 ms to 89, 54 and 43, against 19 to 27 without them.

Recovery from 75% of saturation stays slow with retries. Each second of backlog, in the proxy or in its clients, takes four to work off.
The fixed limits of 4da7453 recovered in none of three such runs.

## Growth, reserves and floods without a history

The rules above recovered from 75% in 4 to 11 s or not at all, and isolated only one flood, for four minutes, at a proxy that had seen the normal load.
Unless stated, figures are single runs on virtual machines with 8 cores, whose throughput varied by a factor of 2 to 3 within minutes.

### Where the backlog was

| Limit | Backlog | Change | Recovery from 75%, tripled |
|---|---|---|---|
| Links | Up to 128 downloads waited 1 s for memory, which is 2 s of a 1 Gbit/s link and takes 8 s to drain | A growing queue is shed at any length, down to 50 ms | 6 s before; the backlog is now gone in 2 to 3 s |
| Handshakes | With 2 turns on 2 processors, the semaphore rarely has a waiter, so the backlog can stay in the run queue | The holder of a turn yields once; a target of 50 ms, and the growth rule | 4 s and never before; 1 and 2 s after. The parts were not measured apart |
| Disks | Avoided disks: see `hedge-budget.md` | | |
| CPU | Paced refusals held every connection, so the rest waited in the clients | A reserve of refusals | Below |

A minimum length cannot serve both a link that finishes 62 requests a second and 256 clients that each wait for their reply. What separates them is
that the queue of such clients has a constant length. The first test was a rise by an eighth, three times in a row. A closed loop that drifts between two proxies can do that, so
the rise is now compared with the number served.

### The cost of a retrying client

A refusal costs about a sixth of an answer, and the sweep's client sends a request three times. A tripled 75% leaves about 3.5 s of throughput unserved, which
costs over half as much to refuse as to serve, from the spare quarter. No policy that keeps answering gets far below 5 s, and one that refuses slowly is the worst:

| Refusals allowed per answer | Seconds to recover, two runs each |
|---|---|
| 0.3 | Over 10 on one machine; 4 and 0 on another, which had become twice as fast since its closed loop |
| 2 | 7 and 6; 6 and 3 |
| 8 | 4 and 4; 6 and 3 |

Without a limit, clients that retry at once take half of the throughput for good. So the rate stays at 2, and a reserve of 16 s of throughput covers a burst.
Refusing the same keys again, or retries first, would save the refusals of requests that are served later, about a third. Neither was built: both make a retry useless.

**Wrong guess: a convoy on the queue's mutex.** On a quiet machine, with 16 cores each for the cluster and the generator, three runs took 7, 8 and 9 s (47293a9: 7, over 10, over 12), and
the answers fell to a third. A goroutine dump of a smaller run showed no waiter on a mutex, and 6,300 connections without input. The generator had chosen its
threads without counting retries. With 11 cores for it and 5 for the cluster, on a busy machine, three runs took 4, 1 and 3 s.

### Floods

At 4,000 operations/s, another bucket's p99 was 13 ms alone, and 13, 17, 22 and 37 ms beside 4, 16, 64 and 256 flooding connections. But 32, 128 and 1,024 clients get
5,000, 13,000 and 28,000 operations/s, since batches grow. So no limit both doubles the latency at most and keeps the throughput. And a main bucket
whose clients have a backlog looks exactly like a flood, so any tight limit can trap a load that would fit.

| Option | Verdict |
|---|---|
| Equal numbers of operations in progress | A bucket with 5% of the load holds the main one to 5%. Not built |
| A limit inversely proportional to the others' share | No state, but it either misses the latency target or traps the main bucket after each burst. Not built |
| Each bucket's earlier rate (de21e3f to 47293a9) | One flood, four minutes, and nothing at a new proxy |
| **The reply latency may not exceed 1.25 times the usual one** (chosen) | One number for the proxy. It includes the main bucket's normal load, so that load stays servable. A new proxy learns it at the lowest limit |

A new proxy can still hold a legitimate load too low, so the limit is lifted for 4 s after 20 s, 160 s, 21 minutes and so on. Those seconds cost the other buckets their latency.
Only a bucket that is already being refused counts as a flood. That gives up floods of 384 to 1,400 requests per proxy, for which the old rule could cause the first refusal.

What failed on the way:

- A flood was first defined by refusals that pile up in the pacer. 3,000 connections over two proxies never got there: p99 128 to 148 ms.
- Clients that alternate between proxies pile up at one. The other sees no backlog and learned the flood's latency as usual, so its rise is now bounded. It also answers one request for each
  refusal of the first, so a limited flood gets few refusals.
- The flood's own operations counted as those of other buckets for a second. That limited a single bucket, and emptied its reserve of refusals.

On the quiet machine, at 40% of the closed loop, the other bucket's p99 was 0.9, 1.5 and 1.6 times its own in three runs, against 1.7, 1.9 and 4.0 at 47293a9. The flood got
18,000 to 26,000 answers a second instead of 7,600 to 9,400. On 8 shared cores it was still 4 to 16 times its own.

### Two floods

Two buckets flooded with 3,000 connections each, for 36 to 300 s, on 8 cores that also ran the generators. With 2,000 operations/s in each of two other buckets, those machines were near
their capacity without any flood, and the other buckets had up to 13,000 refusals (47293a9, on a quicker machine: 32 and 45, at a median of 61 ms). Traces showed four faults:

| Fault | Change |
|---|---|
| The latency learned at the lowest limit only rose, so each slowdown loosened the limit for good | It decays, and is measured again |
| The waiters of a flood counted toward the length at which any standing queue is shed | Only flows of at least the mean length are shed for it |
| A second flood, not yet detected, pushed the first to its lowest limit, where the proxy learned 25 ms | Nothing is learned with 256 operations in progress |
| Refusals at the longest delay returned in the lumps in which they had arrived | A random delay of 1 to 2 s |

The heavier run was repeated only after the first two changes, and still had 260 to 13,000 refusals. With all four and 500 operations/s per bucket, two runs had no refusal, a median of 5 to 6 ms and a p99 of 210 to 235 ms.
The backlog of a flood still moves between the proxies, and the one that receives it needs 1 to 2 s to limit it. Proxies that shared their list of floods would avoid that. It was not built.

### Late downloads on a limited link

At half of the link, about 2% of 2 MB downloads took 75 ms instead of 17, which is the hedge delay. **Wrong guess: zero windows.** With receive buffers of 4 MiB they remained.
These machines use BBR. With Reno they were gone and the sweep passed in all nine runs, against five and eight.

## A backlog that moves, and floods that reach other proxies

A load tripled from 75% of the CPU limit still took 2 to 9 s to recover, or did not. The evidence was a log of each flow's length and of the refusal tokens, every 50 ms.
The cluster had 6 cores of a busy machine, whose closed loop varied from 16,000 to 21,000 operations/s, so single runs say little and the logs decided.

**Wrong guesses:** collections (none ran after the burst), hedges (7 requests per read instead of 6.2), and anything left behind: latency was normal in the second after the last refusal.

| Fault in the log | Change | Seconds to recover, with the rows above |
|---|---|---|
| | None | 6, none, 4, 4 |
| Clients with a bounded pool collect at the queue that is not being shed. One proxy had 5,900 waiters and the other 6, and by the time they moved back, the first had forgotten its shedding | `Policy.Memory` of 4 s | 3, 3, 5 |
| Writes to servers that seem to lag form a further flow, which got its own 0.75 s | The memory covers lower priorities | Not measured alone |
| The reserve was 16 times the throughput of the last 0.2 s. A drop cut it from 98,000 to 46,000, it ran out, and paced refusals then lasted 4.5 s | It follows the peak | 7, 3, 3 |
| At 512 waiters, the oldest was dropped to make room for each arrival, so most refusals came after the signature check | Arrivals are refused first | 2, 2, 2, 2, 2, 2, 4 |
| A factor of 6 ends in paced refusals | A reserve of 32 s | Factor 6: 8, 8, 6, against 8, 11, 11, 7 |

At a fixed 15,400 operations/s, in alternating runs, refusals ended after 4.75, 3.5 and 6.5 s without the changes, 4.25, 5.75 and 5 s with all but the reserve's, and 4.75, 2.5 and 3.5 s with the peak too.
So the memory gains little without the reserve. The cost of the larger reserve is that clients without backoff are paced later; that was not measured.
A refusal now takes about 25 µs, against 230 for an answer, and most of it is system calls. The 0.75 s before the first refusal stay, because a pause looks the same.

### BBR

Three sweeps ran side by side on one machine, from 50 and 75% of the link.

| RPC connections | Seconds to recover, from 50% and from 75% | Seconds with a p99 above 50 ms, in the run at 50% that never exceeds the link |
|---|---|---|
| BBR | 7, 1, 1; 2, 3, 4 | 6 of 20 |
| CUBIC | 3, 2, 2; 3, 3, 5 | 2 |
| **Reno** (chosen) | 0, 2, 2; 3, 3, 3 | 0 |

Reno is also in every kernel and needs no privilege. The option is set before the connection exists, on the dialer and the listener, and only replaces BBR.
The closed loop had 33,000, 31,600 and 43,000 operations/s with BBR, and 32,600, 39,600 and 44,000 with Reno. No real link was measured with it, and none with loss or a long round trip, where BBR would be better.

### Floods

With the backlog at one proxy, the other never sees a flood, and answers one request for each answer or refusal of the first. So the first proxy's lowest limit and refusal rate set the load of both.

| Lowest limit, minimum refusals a second | GET p99 of a typical second, ms, four runs on 8 shared cores |
|---|---|
| 4, 2,000 | 42, 18, 27, 121 |
| 1, 2,000 | 21, 33, 44, 107 |
| **1, 250** (chosen) | 16, 15, 13, 10 |

A constant 250, or 64 or 125 for each unit of the limit, failed `TestRetryingBucketRecoversFromTheLimitOnFloods`. So 250 applies only while the latency at the lowest limit exceeds the usual one.

Two floods ran beside two buckets with 2,000 operations/s each, for 36 s:

| Rules | Runs in which the other buckets were refused |
|---|---|
| Before these changes | 3 of 8, up to 1,052 times each |
| With the lower limit | 2 of 2, up to 11,000 times. Once refused, they probably counted as floods themselves |
| A flood needs 0.4 s of refusals | 3 of 6, up to 844 times, all during the probe |
| And the probe stops at 3/8 of the capacity | 0 of 6 |

The price is probably a later start: 3 s after a flood began, the p99 was still above 100 ms in four of six runs, against one of four.

Still open:

- **Floods below about 1,400 connections** are not refused, and so not limited. Their connections collect at the proxy that limits them, so a limit would cause the first refusal, also for a bulk load. Not built.
- **The main bucket's burst beside a small bucket** is held by the limit on floods. Refusals ended after 3, 2, over 10 and over 10 s, against 4, 6.75, over 10 and over 10 before.
  With 7 s of history instead of 23, on a busy machine, neither version recovered in two runs: the usual latency rises too slowly to have been learned.

## Upload pacing under a load of reads

`wide@256c` had a write p99 of 481 ms and 34,400 operations/s, against 21 ms and 50,100 at the first release. The cause was `2a7514b`, which paces uploads from 128 KiB:
on 16 busy cores, disabling only that branch took the write p99 from 338 to 33 ms (36 at the release; one run each). The pacer's signal, twice the usual reply latency,
is also true when the reads saturate the processors. A fifth of this workload's overwrites are above 128 KiB, and the clients of the closed loop collected in the pacer's queue.

| Option | Result |
|---|---|
| Revert `2a7514b` | Rejected: it lowered the median of tiles from 108 to 14 ms on a capped machine |
| Pace only while the bulk lane has unsent bytes | Not built: pacing removes that backlog, so the limit would oscillate |
| **The minimum rate is at least a quarter of the byte rate of tile reads** (chosen) | Below |

The factor of 4 is a lower bound of the cost of an uploaded byte: `layer-put` reaches 1.1 GB/s, and uncached `layer-get` 6.4. No other factor was tried.
The minimum stays at 64 MiB/s until a proxy serves 256 MiB/s of tiles, so the rule is unchanged for the documented runs on 1 Gbit/s.

Three alternating runs of `scripts/run-benchmarks out wide@256c:4:6` on 32 quiet cores:

| Version | Operations/s | GET p99, ms | Write p99, ms |
|---|---|---|---|
| First release | 33,500, 47,000, 46,700 | 20.0, 9.3, 7.9 | 37, 24, 24 |
| Fixed minimum | 28,600, 31,400, 32,900 | 4.4, 5.1, 5.4 | 590, 449, 582 |
| Minimum that follows the reads | 40,700, 46,500, 49,100 | 10.6, 8.2, 8.3 | 31, 24, 23 |

The GET p99 rises to that of the release, because the closed loop completes half as many operations again. Isolation, in alternating runs on 16 busy cores:

| 64 uploaders | Figure | Fixed minimum | Minimum that follows the reads |
|---|---|---|---|
| 600 kB, beside 500 GETs/s of cached tiles, with `slow-link` at the only proxy | GET median, ms | 1.5, 1.8, 1.2 | 1.5, 1.5, 1.2 |
| | GET p99, ms | 4.9, 5.6, 4.2 | 4.6, 4.8, 4.2 |
| 2 MB, beside `tiles` at 16,000 operations/s | GET p99, ms (too noisy to compare) | 39, 12, 69 | 16, 91, 30 |
| | Uploads a second | 94, 99, 98 | 92, 88, 90 |

The capped machine was not measured again. A proxy that serves more than about 360 MB/s of tiles on one interface, and reaches its servers through another of 1 Gbit/s,
now lets uploads fill the latter. That case was not measured either.
