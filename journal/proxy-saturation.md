# What limits the proxies at saturation

## Problem

`atlas` with 1,024 clients ran at about 105,000 operations/s on 32 virtual cores, and a quarter of the processor time stayed idle. An operation cost the proxies
105 CPU-µs, against an estimated roofline of 35. The goal was half of that cost, and an explanation of the idle time. **The goal was missed.** The explanation and some small gains follow.

## Method

| Name | Machine | Procedure |
|---|---|---|
| Steps | 32 virtual cores of an AMD EPYC, otherwise idle | Switches change every 1.7 s under one load, on 14 servers and 2 proxies with 100,000 keys. Each figure is from one of three clusters, and the histories were not checked. Commit 9ae6ff49 has the switches and `scripts/run-ablations`. |
| Side by side | The EPYC under "Changes", and otherwise 8 cores of a busy Intel Xeon | One cluster has a proxy of each build, and they swap their positions. This resolves about 0.5% on the EPYC, and 2% on the Xeon. |
| Instructions | The Xeon | One proxy runs under `valgrind --tool=cachegrind` with 32 clients. The counts of an idle proxy are subtracted. |

## Where the time goes

| Mean in ms, with 1,024 clients | Sweeps by the old rule | Sweeps of 0.6 ms |
|---|---|---|
| Between two sweeps; one sweep | 2.7; 1.1 | 0.9; 0.7 |
| From queueing a vote to its reply | 3.1 | 2.3 |
| From queueing a land or a commit to its reply | 8.3 | 7.0 |
| From the last reply of a GET to its continuation | Below 0.1 | 0.1 |
| GET; PUT, both inside the proxy | 4.5; 22 | 3.9; 22 |

Changes thus hold two thirds of the clients. No lock or goroutine of a proxy is saturated. Runnable threads wait for 10 to 14 seconds per second in the kernel's run queues,
most of them in the servers, while 7 processors are idle: a sweep wakes all servers at once, and the idle periods are short. With every setting the throughput was
about 80% of the processors divided by the CPU time of an operation, including that of the generator. Only with 4,096 clients did it reach 84 to 89%.

| Step on `atlas` | Thousand operations/s, before → after | Kept |
|---|---|---|
| Sweeps of 0.6 ms | 94 → 93, 104 → 109, 110 → 116 | Yes, by the rule below |
| Sweeps of 0.8 ms, once the servers had their [event loop](event-loop.md) | 84 → 74 (the host withheld a sixth of the time), 120 → 126, 112 → 125 | The same |
| A generator with 5 threads instead of 9 | Its CPU-µs: 34 → 28, 32 → 26, 31 → 28 | 6 threads |
| 6 processors for each proxy instead of 8 | 109 → 103, 109 → 113, 115 → 118 | No |
| 12 processors | 109 → 102, 109 → 107, 115 → 114 | No |
| Each proxy on 7 processors of its own | 109 → 113, 109 → 116, 115 → 119 | No: a fixed division suits only one workload |
| The clients' sockets are polled every 0.2 ms, and wake no thread | 126 → 130, 125 → 124 | No, [as before](request-batches.md) |
| All threads of each server on one processor | 126 → 139, 125 → 129 | No. In the next steps one server presumably starved, and both roles cost 45% more |

The sweep interval grew with the utilization up to 3 ms. From about 50 calls on, a larger batch saves nothing, so the interval now ends there, but not below 0.6 ms.
On `tiles`, sweeps of 0.8 ms gained at most 4%, and those of 1.4 ms as much for less CPU time. The limit is 56 calls. With it, the means of alternating steps on `tiles` changed
by +2, +0 and +4% with 1,024 clients, and by -1, +1 and -4% with 4,096.

**Fewer processors save much CPU time below saturation.** At 80,000/s on `tiles`, 5 instead of 8 lowered a proxy from 140 to 112 CPU-µs, and raised the mean GET from 2.4 to between 3.1 and 4.2 ms.
A `GOMAXPROCS` that follows the load was not built, because it would trade latency for processor time that nothing else needs, and gain nothing at saturation.

## The roofline again

| Part of an operation on the Xeon | CPU-µs | Basis |
|---|---|---|
| The kernel, for one request and its response | 4.4 to 9.3 | A C program with 512 connections and 2.9 KB, on an idle and on a busy machine |
| The same in the proxy | 15 | Profile |
| The kernel, for RPC | 3 to 5 | Profile |
| About 125,000 instructions without those of SHA-256 | 22 | Functions that compute take 0.3 to 0.7 cycles per instruction |
| Waiting for memory and for instructions | 20 to 30 | The rest. Even with 32 clients, an operation misses a first-level cache of 32 KiB 3,400 times for code, and one of 1 MiB 570 times for data |

The 110 most expensive source lines have 20% of the samples together. No single change can therefore gain much, and 35 µs would need a third of the code on the path of each request.

## Changes

Each row is compared with the one above it, side by side on `atlas`.

| Change | Proxy CPU time, three runs | Thousand instructions | Kept |
|---|---|---|---|
| None | | 157 | |
| A sweep checks each connection once and writes its frames in one loop. One call prefetches for all replies of a read (14b8980e) | +0.1, -0.3, -0.2% | 143 | Yes: the sweep is serial work |
| The frequent metrics have cache lines for each processor (4a0f25e6) | +0.5, -0.2, +0.1% | 147 | No |
| One visit of the cache copies the state and the bytes, and a tag update allocates no entry (d0522c73) | +0.3, -0.5, -0.8% | 145 | Yes: it is less code |
| A fan-out is encoded once, and only its deadline is patched. At high rates fewer replies update the latency estimates (775822da) | -1.5, -0.7, -1.1% | 142 | Yes |
| All four against none | -3.3, -1.8, -2.2% | | |

The instruction counts vary by about 3,000 between runs. The two parts of the fourth change were not resolved separately.

These are alternating runs on the EPYC with and without all four, the new limit of the sweeps and the generator's fewer threads. Every answer was checked. In the runs marked with an asterisk, the host withheld processor time.

| Thousand operations/s | Without | With |
|---|---|---|
| `atlas`, 60,000 keys, 1,024 clients | 101, 88\*, 121 | 128\*, 122, 127 |
| The same with TLS everywhere, 20,000 keys | 113, 105\*, 109 | 90\*, 117, 119 |
| `tiles`, 10,000 keys, 1,024 clients | 102, 73\*, 100 | 90\*, 111, 117 |
| `atlas`, 1 client | 0.98, 0.95\*, 1.11 | 1.10\*, 1.05, 1.14 |

At 5,000 operations/s a proxy took 650 to 672 CPU-µs in both builds, and at saturation on `atlas` it still takes 90 to 93. `tiles` with 4,096 clients varied between 48,000 and 123,000/s in
those runs of 3 s, mostly with refused changes, and was slower with the changes. The alternating steps above did not confirm that for the sweeps.

## What did not help

| Attempt | Result |
|---|---|
| io_uring for 32 reads or writes at once (C program) | A write took 4.4 to 6.1 µs, against 3.5 to 7.5 with system calls. Entering the kernel is a small part. |
| One processor for a whole proxy, with 64 clients and 2,000 keys | The time outside the kernel's sockets fell by less than a tenth. As [before](batching-by-load.md#no-shards), shards would gain little, so none were built. |
| Twelve responses back to back, to keep the kernel's code in the cache (2f3e0a3b) | -0.7% and +0.4%. A repeated signature check takes 2.3 µs instead of 3.0, which bounds such stages. |
| Prefetching a resumed request, and keeping the head and the request with the worker (6a183ec1) | -1.4%, -2.1%, 0.0% and -1.0%, which is too little for the address arithmetic |
| Profile-guided optimization, for the third time | +0.1% and +1.7% |

**Wrong guess: the instruction count decides.** The first of the changes above removed 9% of the instructions, and no measurable time.
