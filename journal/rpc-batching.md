# Batching in the RPC transport

## Problem

At peak, 2 to 4 proxies exchange 1.3 million request/reply pairs per second with 14 servers, in fan-outs of 5 to 14.
The budget is about 5 cores, or 3.8 µs per pair, with no added wait when idle. With 2 proxies a connection carries
46,000 requests per second, so a writer that sends as soon as it can finds only a few messages queued.

## Method

The benchmark has since been deleted. At commit ba600c4, `go run ./internal/rpc/benchmark -writes 0 -rate RATE` starts 2 client processes (GOMAXPROCS 4, 2,000 goroutines each,
Poisson arrivals) and 14 server processes (GOMAXPROCS 2). Payloads are 100 to 300 bytes, and 15% are 2.5 KiB. Latency
runs from an operation's scheduled arrival to its last reply. CPU covers all processes except the arrival threads.

The host is a 32-vCPU AMD EPYC VM that other builds and tests were using. Runs last 1 s. Contention makes batches
larger, so a disturbed run has lower CPU and higher latency; p99 mostly shows that noise. A single figure is one run.

With the calls removed, the benchmark's own goroutines use 0.8 cores at 10% of peak and 1.5 at peak (2.9 with 4
clients). No table subtracts this.

Commit 21821b1 has every design. `RPC_DESIGN` selects one, `RPC_INTERVAL_US` sets a fixed sweep interval, and
`-client-procs 4` matches the runs below.

## The estimate was wrong by a factor of five

The estimate was 4 µs per write and 25 µs per batch round trip. The first run cost about 100 µs per pair at 10% load.
In a profile of one sequential caller, 62% of the samples were in `finish_task_switch` and
`_raw_spin_unlock_irqrestore`: entering and leaving idle, and waking another vCPU. No TCP function exceeded 1%. An idle
server spends 38 to 46 µs on one request, nearly all of it the wake-up. The quantity to minimize is therefore thread
wake-ups, not system calls or copies.

## Who writes

Cores, then median latency in µs. Ranges are three alternating runs.

| Design | 130,000/s | 650,000/s | 1,300,000/s |
|---|---|---|---|
| Writer goroutine per connection (`writer`) | 7.6-8.5, 377-469 | 10.1-13.1, 489-1,783 | 10.8-12.1, 927-1,143 |
| Reply-clocked: one unanswered batch per connection (`clocked`) | 8.6, 559 | 13.9, 599 | 14.0, 939 |
| One flusher sweeps all connections, unpaced | 5.9-7.4, 515-831 | 8.7-9.2, 453-567 | 9.4-10.0, 473-487 |
| Sweep at most every 200 µs | 7.1, 623 | 9.0, 505 | 10.0, 539 |
| Sweep at most every 400 µs | 6.2, 719 | 7.6, 619 | 8.8, 631 |
| Sweep at most every 800 µs | 4.8, 975 | 5.7, 931 | 7.3, 1,039 |
| Paced by load, 200 µs per 10,000 frames/s (a85aa53) | 6.4-6.6, 477-497 | 6.0-6.4, 659-687 | 5.7-5.8, 927-939 |
| **Paced by load, 300 µs per 10,000 frames/s** | 3.9-6.7, 511-1,335 | 5.6-5.7, 875-895 | 5.7-6.4, 931-1,079 |

- Writing on the caller's goroutine (`direct`) was measured with 30% writes and GOMAXPROCS 8: 22.5 cores and 2,143 µs
  at peak, against 22.1 and 739 for `writer` and 17.3 and 1,063 for the sweep. For a lone caller it gains nothing: 345 µs
  against 347.
- Reply clocking was the expected winner and came last. A round trip is shorter than the time that a useful batch
  takes to accumulate.
- An unpaced sweep limits itself: 14 writes take about 300 µs here, which is why a 200 µs interval changes nothing.
- The last two rows also contain the timer change below. Both reach the 800 µs cap at peak with 2 clients. With 4 clients
  each connection has half the rate, and the steeper slope lowers 11.7 cores to 10.1-10.3 for about 200 µs.

Pacing starts at 5,000 frames per second per connection, and only if writes already average more than 1.25 frames.
A sequential caller is never delayed, since it sends nothing while it waits.

## Individual changes

| Change | Result | Decision |
|---|---|---|
| Raw system calls for socket I/O, so that `sysmon` is not woken | Idle server: 119 to 46 µs per pair. At peak: 4.2 to 3.2 | Kept |
| Timer that flushes replies behind a blocked handler: 1 ms to 10 ms, plus a clock check between requests | Server at peak, 800 µs interval: 2.5 to 1.6 µs per pair | Kept |
| Skip the read that returns `EAGAIN` (`skipread`) | 6.74 to 6.66 µs per pair, within noise. It misses a FIN that arrives with data | Rejected |
| Pace with `time.Sleep` or `nanosleep` instead of a timerfd | Same CPU; median 739 and 727 µs against 631 | timerfd |
| `ReplyBatch`: the committing goroutine writes its replies | Server with 30% writes: 7.1 to 6.4 and 6.6 to 5.6 µs per pair in quiet runs; within noise under contention | Kept, optional |
| Server GOMAXPROCS 1, 2, 32 | 1.4-1.7, 1.6, 1.7-1.9 µs per pair | Matters little once paced |
| Client GOMAXPROCS 8 to 4 | Client: 5.4 to 3.5 µs per pair; surplus processors spin and park | Size it to the load |
| TLS | 5.7-5.8 to 6.8-7.4 cores at peak | Off on loopback |

## Group commits cost more than the transport

With 30% writes, answered after a simulated 500 µs fsync, peak load takes 11.1-11.7 cores, and the servers rise from 1.6
to 5.4 µs per pair. With a 3 ms commit the total is 8.7-8.9 cores (a third run was starved by other load and missed the
rate). Each commit is a blocking system call, a processor hand-off and one more wake-up of every proxy. A store on a
fast disk should limit its commit frequency under load.

## One client, 600 peers

`-clients 1 -client-procs 16 -servers 12 -nodes-per-server 50`, unpaced. Cores, then median latency in µs.

| Design | 30,000/s | 300,000/s | 1,300,000/s |
|---|---|---|---|
| Writer per connection | 3.7, 543 | 16.1, 321 | 22.1, 12,351 |
| One list; a long sweep starts more goroutines | 3.3, 559 | 15.7, 691 | 24.6, 1,103 |
| **Peers assigned to flushers in groups of 16** (`shards`) | 3.5, 539 | 15.2, 425 | 25.3, 987 |

The last design has a fixed goroutine count and the best latency near saturation. The final code takes 14.3 and 20.5
cores at the two higher rates. At most 2,200 frames per second per connection leave little to batch, so the cost per pair
is 3 to 4 times that with 14 peers, and pacing stays off.

## Bulk lane and memory

A large frame is encoded once, queued without a copy and read into a buffer of its size. With
`-writes 0 -concurrency 2 -bulk-size N`: 6.5 GB/s on 10 cores at 64 KiB; 18.1-18.7 GB/s on 15 cores at 1 MiB; 7.6 GB/s on 13
cores at 1 MiB with TLS.

Payloads are encoded and checksummed in a pooled buffer before the connection's lock is taken. Small frames are then
copied once more; in exchange a slow encoder blocks nobody. `BenchmarkSequentialCalls` shows 0 allocations per call.

An idle connection holds 13 KB for both ends together, stacks included. With TLS it is 106 KB after a 100 KB message,
because `crypto/tls` retains its record buffer.

## Result

With 2 proxies, peak load takes about 5.8 cores, of which about 1.5 are the benchmark's. With 4 proxies it takes 10.3, of
which 2.9 are the benchmark's, and misses the budget: fewer, larger proxies are cheaper. The price of pacing is about
0.45 ms of median latency at half load and above. One sequential caller completes a fan-out in 291 µs.
