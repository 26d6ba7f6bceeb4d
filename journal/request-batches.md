# GETs without a goroutine, and batches of requests

## Problem

The proxies took 155 CPU-µs per operation of `tiles` on 32 vCPUs, and the goal was about 50. Each GET woke a goroutine twice: when its request arrived, and when its round ended.
Wake-ups were 12 to 14% of the profile, so the plan was to turn requests and responses into batches.

## Method

Unless stated, the load is `tiles` with 20,000 keys and 1,024 clients on 32 vCPUs (AMD EPYC), with two rounds for each change. The host withheld varying amounts of processor time, so whole clusters varied by 30%.
**Side by side** means that the two proxies of one cluster differ in one switch. Each such figure is the ratio of their CPU times in six runs of 2.5 s, three in each position. Commit f4ec5a3b has those switches
and `scripts/side-by-side.py`. Commit d3bfb933 has the switches and the script for the runs of whole clusters. Every answer was checked.

## Changes

| Change | Commit | Proxy CPU without it, relative to with it: median (range) | Kept |
|---|---|---|---|
| A GET is suspended while it waits, and needs no goroutine | 198d3387 | 1.045 (1.024 to 1.067) | Yes |
| [Five equal votes skip the evidence](read-agreement.md) | ab1582f6 | 1.018 (0.990 to 1.073) | Yes |
| Under load, the clients' sockets are polled every 0.1 to 0.5 ms, outside the runtime's poller | d226b3cd | 1.000 (0.911 to 1.008) | No |
| A resumed GET prefetches its request, connection and result | 9e8e0f17 | 0.996 (0.958 to 1.004) | No |

**Suspension.** The handler returns after it has started the read, and the reply that decides the read puts the request into a queue. The pool's goroutines answer such requests one after the other, before they
take new ones. Admission may still block at the start, so a goroutine still wakes its successor before each task. The members of a shared round are now a list instead of goroutines that wait on two channels.

These changes ran as whole clusters, six times for 2.5 s each, on top of the first two:

| Change | Requests sent per GET | Thousand operations/s | Kept |
|---|---|---|---|
| None | 4.88 to 4.96 | 61 to 80 | |
| A GET joins a running round whose requests still wait for their sweep (4f20b623) | 4.70 to 4.91 | 48 to 84 | Yes |
| With that, paced polls | 4.79 to 5.06 | 48 to 83 | No |
| With both, a successor is woken only for a handler that announces a wait | 4.76 to 4.91 | 50 to 83 | No |
| With all three, one round per key and no sixth vote (three runs) | 4.42 to 4.60 | 60 to 82 | No |

At an equal cost of the servers, the proxies' cost was the same in the first four rows. Joining an unsent round was expected to save a tenth of the rounds, and saves 2%: nearly all of those GETs had shared a
later round before. It stays because they no longer wait for that round. The last row trades the tail of [warm keys and slow servers](read-fan-out.md) for 9% of the votes, which are about 1% of the cluster's time.

**A crowd.** 80,000 operations/s on 12 tiles, of which 600 were PUTs and 1,000 tag updates, had a GET p99 of 5.8, 7.1 and 7.5 ms in runs of 2 s with the kept changes. A GET sent 2.2 to 2.5 requests.
The paced polls and the announced waits together lowered the proxies' cost there from 107-113 CPU-µs to 102-104, at a p99 of 6.2 to 8.3 ms. That does not justify the watchdog that unannounced waits would need.

## Smaller changes

These were timed on 4 vCPUs of a busy Intel Xeon, or not by themselves.

| Change | Result |
|---|---|
| A full cache admits a key at its second miss (fb56afcd) | `BenchmarkFullCache`, three alternating runs: 2.96 to 3.02 µs per read before and 2.09 to 2.17 after, with 66.1% and 66.4% of hits |
| The head is validated and split in one pass, and the signature's timestamp has its own parser (2b0165ba) | Not timed. In profiles, reading the head is 2.1 to 2.3% of a proxy before and after |
| An unanswered poll of a client's probe is one raw `ioctl` (06df771) | Not timed |
| The generator has its own response parser, holds no buffer between a probe and its response, and sleeps longer at low rates of a closed loop (4cfd51a0) | Beside the old generator on one cluster: 40.8 to 41.3 CPU-µs against 46.0 to 46.6 |

## Wrong guesses

- **That wake-ups in the HTTP server are a large cost.** The paced polls were meant to remove most of them, and gained nothing.
- **That the code is slow because it runs cold.** A signature check takes 2.3 µs in a loop, and about 3 in the proxy. Running each stage for a whole batch would therefore gain little, and was not built.
- **That a client on the same machine acknowledges a probe at once.** In 300 tries none did before it had read the two bytes, and none acknowledged a single byte even then. A probe needs both segments and a later poll.

## What remains

The proxies still take 118 to 140 CPU-µs on the 32 vCPUs, so **the goal of 50 was missed by far**. These are the shares of one profile of `tiles` on the Xeon. Only MD5 and `memmove` exceed 2% as single functions.

| Share | Work |
|---|---|
| 24% | Reading and handling replies, including 3.5% for the two segments of each probe |
| 16% | The kernel's part of reading requests and writing responses |
| 13% | Starting PUTs and tag updates, with coding |
| 10% | Sweeps |
| 9% | Starting and finishing reads, with the cache |
| 8% | The head, the signature and routing |
| 5% | MD5 |
| 4% | Timers, most of which poll a probe and then send the commit |

A C program that only exchanges 400 bytes for 22 KB over 512 loopback connections takes 11.2 µs per request on the Xeon, and 7.2 for 2.8 KB. With MD5 and the probes, the kernel's part thus exceeds the
roofline of 18 µs that was estimated for the whole front end on a faster machine.

| Not built | Estimated gain |
|---|---|
| `sendfile` from a `memfd` for hot tiles | The C program's send fell from 9.7 to 8.6 µs. It needs a descriptor for each tile, and does nothing for TLS or `atlas` |
| MD5 of several bodies in SIMD lanes | About 1 µs per operation. A millisecond brings 4 or 5 PUTs of unequal sizes, which leaves most lanes empty |
| One message with the votes of many cached keys | About 3% of the cluster on `tiles`, and nothing on `cold`. It would be a second read path through the coordinator, the wire and the server |
| Running changes as coroutines | Two coroutine switches cost about as much as the wake-up that they replace |

## Detailed rules

### Polling and idle connections

The HTTP server polls the clients' sockets with an epoll instance of its own, so the replies of storage servers never wait behind them. A GET has no goroutine
while it waits for its round, and an idle connection has no buffer.
