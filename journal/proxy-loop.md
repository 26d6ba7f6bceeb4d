# Event loops in the proxy (rejected)

## Problem

At saturation on `tiles` (72,000 operations/s) a proxy used 147 CPU-µs per operation. About half was
RPC and protocol: 29% delivering replies, 12% sending, and part of the 12% in the scheduler. The
profile was flat, with the self time in the first touch of a structure: `Run.Receive` 4.2%,
`enqueueMessage` 3.1%, `deliverReply` 1.8%.

Small C programs gave the reason on this 32-vCPU virtual machine, while it was busy:

| | 4 KiB pages | Huge pages |
|---|---|---|
| Dependent load in 16 MiB | 310 ns | 232 ns |
| In 128 MiB | 497 ns | 244 ns |
| In 1 GiB | 678 ns | 433 ns |
| Cache line from another core | 180-420 ns | |

An operation's state was touched by up to 28 replies on 14 reader goroutines, and each connection's
queue by every HTTP goroutine. The estimate was that one owner for both would cut 73 µs to about 30.

## What was built

Commit 3a6374d. Each loop is one goroutine with its own epoll set and its own 14 connections. HTTP
goroutines queue a task; the loop builds and starts the operation, reads all sockets, runs the state
machines and timer events, and flushes. It sleeps in `nanosleep` between sweeps, to stay on its thread.

## Results

Separate runs could not tell the designs apart: the same configuration saturated at 54,500 and at
75,900 operations/s within five minutes, as the host's other tenants came and went. What worked was
to run one design in each of the cluster's two proxies, so that both see the same noise. One run of
6 s each, `tiles` at 70,000/s:

| Proxy 0 against proxy 1 | CPU-µs per operation | Mean GET, ms |
|---|---|---|
| Reader goroutines against 3 loops | 133, 131 | 4.97, 6.22 |
| 4 KiB pages against huge pages | 141, 131 | 5.94, 5.76 |
| GOMAXPROCS 6 against 16 | 113, 150 | 6.35, 4.52 |

The loops did shrink their own share: they ran in 39 µs per operation, system calls included. But two
loops were 73% busy at 74,000 operations/s and capped the throughput; more loops mean more connections
and smaller batches for every server; and the HTTP goroutines, now woken in bursts, cost more in the
scheduler (23% at half load with 16 processors). With 1,024 operations in flight their state did not
fit in one core's cache anyway. The gain was within noise and the latency worse, so they were removed.

## What else did not help

Saturation with 1,024 closed-loop clients, one run each, against 58,000 and 71,000 for the defaults:

| Change | Operations/s |
|---|---|
| Each process pinned to its own cores | 53,700 and 53,000 |
| Four proxies of 4 processors | 57,800 |
| Storage servers with one processor | 59,100 to 67,200, with more requests per read, since a server in `fdatasync` answers late |
| Data on tmpfs | 82,800, so the disk is not the main limit |

## What was kept

Huge pages ([go-heap.md](go-heap.md)), and 8 processors per proxy instead of 16 in `ecstore dev`.

## What remains

Of about 125 µs per operation near saturation: 19% is writing the response (the kernel's loopback TCP
path, which includes the client's receive side), 5% reading the request, about 35% RPC and protocol for
15 messages, 11% the scheduler, 10% parsing and authentication, and 8% MD5, coding and copies of PUTs.
