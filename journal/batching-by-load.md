# Batching by the load of the processors, and what a message still costs

## Problem

At 70,000 operations/s on `tiles`, a proxy took 155 CPU-µs per operation, and the servers 140. Delivering replies was 27% of the proxy, and
requests, replies, sockets and the scheduler were over half of the servers. The roofline for a proxy's protocol and RPC together is 17 µs.
Sweeps followed the message rate, so a small machine was saturated by small batches, and a large one waited with idle processors.

## Method

Commit 21ca081a has the variants as run-time switches, and `scripts/run-ablations`. They changed every 2 s under one load, on a cluster of 14 servers and 2 proxies
with 20,000 keys on 32 virtual cores (AMD EPYC, family 25). These loads skipped the check of the history. There were three series: A before any change, B with two rounds per change, and C with
everything below. **The host withheld up to a fifth of the processor time in parts of A and B**, so only neighboring steps can be compared, and a throughput within 5% proves nothing.
Figures "on 4 cores" are from a busy machine (Intel Xeon).

## No shards

The plan was shared-nothing shards in the proxy, each with its own connections, calls and operations. Proxies with one processor each are such shards, so they were measured first (series A):

| Proxies | Operations/s | CPU-µs: proxies + servers | Of those, in handling replies |
|---|---|---|---|
| 2 with 8 processors | 65,000 to 69,500 | 160 + 150 | About 32, from the share on 4 cores |
| 12 with 1 processor, at their best sweep interval | 59,600 | 170 + 182 | 37 |

**Wrong guess: the cost is memory that moves between goroutines.** One owner did not make a reply cheaper, and its 168 connections raised the cost of sockets on both sides. The 12 proxies also had more
cache misses, so this bounds the gain rather than excludes one. It agrees with the [event loops](proxy-loop.md). Hundreds of operations in flight exceed the cache of one core anyway.
The code is also simply long: encoding and decoding one vote and its reply took 650 ns in a loop on the 4 cores.

**The idle processors cannot be used.** The utilization stayed between 72 and 79% with 1,024 clients, and below 87% with 4,096, for every sweep interval, commit interval and processor count. Threads wait in the
kernel's run queues meanwhile. A spinner of idle priority on each core lowered the throughput by a third. So only the work per operation counts, and the wake-ups, which were 12 to 14% of both roles.

## The sweep interval

A write has a fixed cost. If that may take a constant share of the time which other work leaves, the interval is proportional to *u* / (1 - *u*) for the utilization *u*. Package `cpuload` samples the higher of
the process's share in its `GOMAXPROCS` and the machine's busy share. A server reports its own value in four bits of each reply, so a proxy also batches for busy servers on other machines.
The message rate now only bounds the interval, because a wait saves nothing on a quiet link. The interval for slow replies ([scale](scale.md)) is unchanged, since no large cluster was at hand.

| Load | Interval | CPU-µs | Other figure |
|---|---|---|---|
| 60,000/s (B) | 0.3 ms | 173 + 159 | Mean GET 1.6 ms |
| | About 0.7 ms, by the rule | 168 + 141 | 2.1 ms |
| 1,024 clients (B) | 0.6 ms | 127 + 108 | 84,200/s |
| | About 1.4 ms, by the first rule | 123 + 102 | 87,000/s |
| 2,048 clients (B) | By the first rule | 118 + 102 | 100,600/s |
| | 2.2 ms | 110 + 87 | 112,100/s |

The final rule therefore counts 90% as the full load, which gives 2 to 3 ms at saturation. **The cluster still uses most of its processor time at 62% of its capacity:** 18 cores against 21.
The remainder is mostly the proxies' surplus processors, which wake each other. With 5 instead of 8, the proxies took 128 CPU-µs instead of 166 at 60,000/s, but they limited the throughput to 80,000/s.
Changing `GOMAXPROCS` with the load was not built, because a burst would meet too few processors for at least one sample.

**The first sampler cost 5% of the servers on 4 cores.** It used a library that parses all of `/proc/stat`, in 600 µs.

## The monitor thread

Every system call wakes the runtime's monitor thread, which then polls every 20 µs. A timer slack for that thread alone avoids the late timers of [the earlier attempt](commit-interval.md#timer-slack).

| CPU-µs of the servers (B) | No slack | 1 ms | 4 ms |
|---|---|---|---|
| 1 client | 3,193 | 2,191 | 2,005 |
| 5,000/s | 1,387 | 958 | 995 |
| 60,000/s | 164 | 141 | 132 |
| 1,024 clients | | 111, 104 | 99, 97 |

The first version (cb06dc97) had two defects, which no benchmark showed:

- It restored the slack by locking one goroutine to each thread. The runtime then started threads from its template thread, and two or three workers kept the slack. Now each sync restores the slack of its own thread.
- A blocked call keeps its processor until the monitor polls, so the reads of a few dozen hard disks could have occupied all processors of a host. Syncs and uncached reads now release theirs first.
  With the page cache evicted ten times a second on 4 cores, the throughput was 10,000/s before that change and 9,900 after it. No real hard disk was tried.

## Cheaper messages

| Change | Gain by itself |
|---|---|
| A server handles up to 64 requests under one lock, and encodes their replies in place | Queueing a reply fell from 2.0% of the servers to 0.6%, beside its encoding (4 cores) |
| A proxy's flusher locks each connection once per sweep | 2.5% of the proxy to 2.1% |
| Land replies wait for all 14, replies with a marker are held too, the timer of the client's probe releases no commit replies, and an event prefetches its memory | A change has about 5 events instead of 12. Delivering replies fell from 30.9% of the proxy to 28.1% |
| `LaneChange` shares the sweeps of reads | [Measured earlier](commit-interval.md#the-lane-for-changes) with flushers of its own, which the new rule does not need |
| Frames and calls are written in place | The stalled copies were 1.2% of the proxy. Not timed |

Delivering replies was 21% of a proxy in series B, a third of that the client's probe. With sweeps and the start of operations, protocol and RPC take about 45 µs without the probe, against the roofline of 17.
No function has more than 0.7%. These ideas were dropped, because the profile bounds each at 1.5% of a proxy: encoding a fan-out once, skipping the decoding of equal replies, and a timer wheel.

These switches showed no gain in series B: replies of a group commit that do not wait for the next write, two goroutines for one sweep, 3 or 4 processors for a server, and 10 or 12 for a proxy.

These ran with 1,024 clients on an undisturbed machine (C). The table omits the steps in which the writes were slow, which are described below.

| Setting | Operations/s | CPU-µs: proxies + servers |
|---|---|---|
| **Unchanged** | 97,400, 93,300, 97,400 | 114 + 96, 118 + 102, 117 + 91 |
| Sweeps of 1.4 ms, as by the first rule | 90,600 | 122 + 108 |
| `SCHED_BATCH` in the servers, so that they do not preempt the proxy that wakes them | 97,600 | 114 + 95 |
| The same in the proxies too | 98,000 | 117 + 89 |
| 7 or 6 processors for each proxy instead of 8 | 93,900; 92,100 | 116 + 95; 111 + 103 |

None raised the throughput, so `ecstore dev` keeps its settings.

**Open: slow writes with idle processors.** In all three clusters of series C, the throughput fell to between 51,000 and 65,000/s for several seconds, 6 to 10 s after the load had begun, whatever the switches. A PUT then took
57 to 91 ms instead of 24, a GET 2 to 4 ms instead of 5, and the utilization was at most 63%. The disk's first compactions are the untested suspect.

## Reads behind changes

When a stalled sync ends, thousands of changes take their next step at once. A second connection for them had [raised the tail](commit-interval.md) at other times. So a server now reads up to 256 KiB, answers the reads
among more than 64 requests first, and handles the changes in turns of 256, between which it reads on. That needs no further write, since the replies to changes come from the committer.

At 50,000/s, with all syncs stalled for 100 ms of each second, the worst quarter-second p99 of GETs was 12 and 12 ms with this rule, and 16 and 13 without it (C). Without stalls it is about 6 ms. The gain is therefore small,
and two steps each do not prove it. The proxy handles the same burst in the order of arrival. A first attempt measured only the generator, whose 2,048 connections the stalled changes had used up.

## One client

An idle Go process fires a timer of 0.5 ms after more than 1 ms, and every change waits for such a timer to poll [the probe of its client](one-probe.md).
**Wrong guess:** that a client on the same machine acknowledges the probe during its sending. Its kernel does so once the client has read both segments, and a second poll at once left the timer in every PUT.

| 1 client on 4 cores, alternating runs of 1.5 s | Operations/s | Median PUT, ms |
|---|---|---|
| Before | 978, 1,086, 1,045, 956 | 3.2 to 3.4 |
| A timerfd ends the runtime's sleep | 1,128, 1,182, 1,176 | 2.8 to 3.1 |
| **And the first poll comes after 125 µs**, unless the processors are busy | 1,399, 1,205, 1,160, 1,267; 1,229, 1,291, 1,242 | 2.2 to 3.0 |

## TLS between processes

One run each of `tiles` with `--storage-flag=--loopback-tls`, with every answer checked. The second column includes all other changes of the protocol, the servers and the proxy since that release.

| | ba600c4 | With this work |
|---|---|---|
| 1,024 clients: operations/s, CPU-µs | 71,000, 301 | 89,300, 228 |
| 1 client | 732, 5,437 | 927, 2,864 |

## Detailed rules

### When frames share a write

At low load a request is written at once. The **utilization** is the busy share of a sender's own processors, or of those of its servers. As it rises, the sender waits up to 3 ms to combine frames in one write. It also waits for half of the reply latency while replies are slow.

A proxy passes that interval on as the **reply delay**. The reply to a change then leaves with the next other reply, or after one to two delays. A notification waits up to 40 ms for a request with which it can share a write.
