# The load generator's request engine

## Problem

The generator shares 32 cores with a cluster whose budget at 112,000 operations/s is 22 cores. The goal was 25 CPU-µs per
operation, with every byte verified.

## Common to both designs

- A body is a 16-byte header and 64 KiB slices of one 2 MiB random pool, at offsets hashed from the key and the write ID. A PUT
  is one `writev` with no copy, and a GET is compared in the read buffer. The size is a function of the same hash, so a reader
  needs no table of writes.
- The write ID is also in the `Content-Type`, which identifies the version of a HEAD or a range. User metadata would not survive
  a Swift POST.
- Request *i* is a hash of the seed and *i*, and is due at *i* / rate. The backlog is one counter.

## Options

All figures are `tiles` against an in-memory server on loopback, in runs of 4 to 5 s. Other work was running on the machine,
so they are given with its load average, and latencies are not comparable.

| CPU-µs per operation | Goroutine per request (commit 1a6877d) | Event loops (commit e410741) |
|---|---|---|
| 112,000/s, load about 25 | 74, 71 (the second under `perf`) | Not run |
| The same with `GOMAXPROCS=6` | 41, but schedule lateness p99 of 56 ms | |
| 112,000/s, load 35 and rising, alternated | 49, 49 | 33, 36 |
| Saturated (neither reached the rate), load above 100, alternated | 38, 34, 35 | 36, 32, 32 |
| 250,000/s, under `perf` | | 30 |
| 10,000/s | 121 | 49 |

**Goroutine per request**, with a dispatcher that called `nanosleep`. The profile had 27% in the scheduler and 17% in `futex`,
partly the same samples. Each request woke a thread to send and another to receive. The cost fell as the machine got busier, because
fewer threads slept, so it was highest in the runs that measure latency.

**Event loops** were chosen. Each loop has its own epoll instance and runs the same blocking-style client code as `iter.Pull`
coroutines. It skips the `read` that would return `EAGAIN`. Above 6,700 operations/s it sleeps for a fixed 150 µs and then handles
a batch, so a response wakes no thread. That costs latency: GET p50 at 10,000/s went from 0.27 to 0.54 ms. The limits under test
are 5 and 20 ms. The gains of the coroutines and of the batching were not measured separately.

The 25 µs goal was missed. Of the 30 µs, half is system calls (on loopback, `writev` also runs the receiver's TCP stack) and 13% is
the MD5 that checks each PUT's ETag. Comparing bodies takes 3%.

## Second round: cost and overload

Offered 150,000 operations/s, the generator ran 2.8 s late with 8,192 connections, and it cost about 45 µs per operation
beside a busy cluster. The changes below are cumulative. Figures are CPU-µs per operation at 12,000/s on one core against
the in-memory server, five alternating runs of 1.5 s on a busy machine, so only the whole gain exceeds the noise.

| Change | Median (range) |
|---|---|
| Before | 43 (40-49) |
| Scan deadlines only when the earliest has passed; take a read buffer only when the response arrives; hash PUT bodies after the load | 45 (37-47) |
| Block in `epoll_wait` instead of `ppoll` in a closed loop; parse `/proc/PID/stat` only for the cluster's processes (this test uses neither) | 40 (36-44) |
| Raw `sendmsg` and `recvfrom` | 38 (34-45) |
| Start each body in the first 64 KiB of the pool | 33 (30-42) |
| Raw `nanosleep` and `epoll_pwait`; `sysmon` had 10% of the profile | 33 (24-38) |

The first row of changes is for many connections. With 8,192 in flight its three parts took the cost from 118 µs to 90,
95 and 73 (one run each). What remains is mostly the kernel: the loopback TCP path, waking the server, and the loop's sleep.

At 30,000/s on one core, three alternating runs gave 29, 35 and 40 µs before and 24, 27 and 32 µs after.

The generator was not the main cause of the lateness. The new `mean_in_flight` figure showed the connections
waiting in the cluster: 6,600 of 8,192 on a 3-core cluster at 18,000/s, which shed 189 of 108,000 requests.

## Other systems

- All three peers accepted the requests unchanged. SeaweedFS 4.18 returned overwritten versions (26 violations in
  6,093 `contended` operations), and none in 6,236 operations without tag updates.
- A closed loop divided its answers by the time to the last response. One 2 s PUT of SeaweedFS stretched a 3 s run to 5 s
  while the other clients idled. The divisor is now the clients' mean running time.
- Pausing 3 MinIO servers also paused 3 of its endpoints, which measures the lack of a load balancer. Those endpoints
  now get no request.
- Swift takes 23 s to preload 4,000 keys on 32 cores, and MinIO 12 s, so the scenarios of a comparison resume one history.

## Bytes moved by a range

`wchar` in `/proc/PID/io` gave 0, because it omits `sendmsg`. The loopback interface's counters include every other process's
traffic. `tcpi_bytes_acked` of the storage servers' connections has neither problem. A 256 KiB range moved 1.26 times
its bytes with 2 clients (five chunks of 64 KiB), 1.35 times with 64 clients on 32 cores, and 1.98 times with 64 clients
on 3 cores. The excess is presumably stripes decoded from ten chunks because a server was late; that was not confirmed.

## Third round: cold memory

The sessions of a loop now share one signing state, a loop prefetches its next task, a guide table narrows the search for a Zipf key, and a closed loop
with 100 tasks sleeps between batches as an open one does. These were timed only together, on 8 cores beside the cluster, in three alternating runs:

| CPU-µs per answer | Before | After |
|---|---|---|
| 1,024 clients | 27.7, 22.8, 28.0 | 22.9, 22.6, 25.9 |
| 12,000/s | 39.5, 32.6, 43.6 | 35.9, 29.9, 41.7 |

**Wrong guess: one more thread lowers the measured p99.** At 30,000/s on 16 cores, three threads first gave 7.9, 7.6 and 6.0 ms against 12.5, 9.2 and 11.7 for two.
In another order they gave 6.4, 9.2 and 12.0 against 8.6, 9.0 and 9.3, so the count stays.

## Detailed rules

### The cost of the generator

For each operation, the generator needs about 30 CPU-µs, and 120 bytes of memory while it checks the history. Its batching adds about 0.25 ms to each latency above 6,700 operations/s, and up to 0.5 ms in a closed loop of many clients.
