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
