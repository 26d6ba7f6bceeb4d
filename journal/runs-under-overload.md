# Runs under overload

These runs measured the rules of [shedding](admission.md) and [isolation](isolation.md), before changes took a third round of messages.

| Machine | Setup |
|---|---|
| Busy | 16 cores of a 32-core virtual machine that also ran other work. Outside the sweeps: 10 for 14 servers and two proxies, 6 for the generator, and three runs of 3 or 4 s of `tiles` at 4,000 keys |
| Shared | Virtual machines with 8 cores for everything, whose speed varies by a factor of 2 to 3 within minutes |
| Separate | 14 shared machines with one core and one server each, and one with 8 cores for a proxy and the generator |

## Peak and overload

On a shared machine, `closed@512c` got 20,100 to 22,100 operations/s in three runs, and 20,500 to 21,100 with the rules that preceded the limits on flows.
`wide` and `layer-put` also differed by less than their runs did. Admission takes no lock while nothing waits, and the accounting of flows takes 55 ns per operation.

On the busy machine, the closed loop got 34,600, 62,100 and 39,200 operations/s. With 1.6 times that offered and `--max-connections 16000`, the cluster answered 103, 93 and 122% of it,
and the median 503 took 6 to 11 ms. With 1,000 connections nothing is refused, and the excess waits in the generator.

## Bursts

Seconds to a normal p99 by [`scripts/sweep-bursts`](../docs/development/benchmarking.md#bursts), for factors of 2, 3 and 6. Each row is one sweep. The target is 5 s, or 10 s after a factor of 6.
A dash means that the run had no three normal seconds in a row within 14 s, or a refusal after them.

| Limit | Machine | Base load 25% | 50% | 75% |
|---|---|---|---|---|
| `cpu` | Busy | 0, 0, 1 | 0, 1, 5 | 1, 1, 5 |
| | Shared | 0, **7**, **-** | 0, 1, 2 | 1, 5, 6 |
| `disks` | Shared | 0, 0, 1 | 1, 1, 1 | 2, 2, 2 |
| | Shared | 0, 0, 1 | 0, 1, 2 | 1, 2, 3 |
| `links` | Shared | 0, 0, 1 | 0, 2, 5 | 3, 3, 3 |
| | Shared | 0, 0, 1 | 1, 2, 2 | **6**, 3, 3 |
| | Shared | 0, 0, 1 | **7**, 2, 3 | 3, **8**, **11** |
| `handshakes` | Shared | 0, 0, 2 | 4, 2, 2 | 5, 4, 3 |
| | Shared | 3, **-**, 1 | 1, 1, 1 | **-**, 5, 5 |
| | Shared | 2, 0, **-** | 2, 1, 2 | 2, 2, **-** |
| | Busy | 0, 0, 1 | 1, 2, 5 | **-**, **-**, 6 |
| `disks`, capped at 300 operations/s each | Separate | 3, 1, 4 | 5, 4, 3 | 5, **7**, 6 |
| | Separate | 2, 0, 6 | **8**, 5, 5 | 3, **6**, 8 |
| `links`, capped at 1 Gbit/s | Separate | 0, 0, 1 | 0, 2, 4 | 4, 2, 4 |
| | Separate | 0, 0, 1 | 0, 2, 2 | **7**, 2, 4 |

The capped disks had 10,000 keys, and their page cache was dropped every 20 ms. The misses are of two kinds:

- **Handshakes from 75%.** Three runs still had refusals 10 s after the burst, one of them in every second. The limit is measured once, before the runs, and on the busy machine it varied
  from 1,200 to 1,670 a second within three minutes. So those loads may have been close to the limit; that is not verified.
- **In all others** refusals fell below 1% within 5 s, but later seconds had a p99 of 20 to 160 ms.

## Other clients

These runs used earlier builds, whose guaranteed rates for a queue differed. The rows in which the first bucket floods also had a limit on the busiest bucket.

GET p99 of the first bucket at 40% of the closed loop's throughput, on the busy machine, with `--second-bucket`. Neither bucket had a refusal. The target is twice the p99 alone.

| Competing clients | GET p99, ms | Alone | Their answers a second |
|---|---|---|---|
| `kind=missing-keys`, 3,000 connections | 32, 11, 15 | 21, 6.0, 10 | 6,400 to 10,500 |
| The same with 1,000 | 37, 11, **24** | The same | 5,800 to 10,400 |
| `kind=listings,connections=16` | 23, 12, **27** | The same | 30 to 43 |
| `kind=uploads,connections=64,size=2MB` | 13, 13, 11 | 11, 11, 9.7 | 80 to 91 |

On shared machines, at 4,000 operations/s, whose p99 alone was mostly 8 to 30 ms. Two runs each, unless stated:

| Competing clients | GET p99 of a typical second, ms | While they connect |
|---|---|---|
| A flood of 200, 1,000 or 3,000 connections | 15 to 26 | 23 to **80** |
| A flood of 1,000 connections for 170 s | 11 and 17; at most 31 in any 5 s | |
| Two floods of 3,000, beside two buckets with half of the load each | 31 and **63** | **110 to 120** |
| A flood of 3,000 that reaches new proxies before the viewers, or with them; two runs | **183 and 235** | |

| Case | Machine | Result |
|---|---|---|
| The first bucket bursts sixfold from 6,000/s, beside another with 500/s | Shared | Its refusals end 1 and 2 s after the burst. The other has none, and a p99 of **180 to 560 ms** until then |
| The first bucket offers 60,000 GETs/s for 15 s, beside another with 2,000/s; one run | Shared | The other has no refusal, and a p99 of **80 to 220 ms** |
| New proxies get 30,000/s for 2 s and then 15,000/s, which is 75% of the limit, beside 500/s; one run | Shared | The backlog is gone 6 s after the burst. The other bucket has no refusal |
| A new bucket starts with 4,000/s on 2,048 connections, beside one with as much; three runs | Shared | It gets its whole rate, with a p99 of 11 to 39 ms in its first second |
| 64 uploaders on a link of 1 Gbit/s that serves connections in turn | Shared | Median of cached tiles 0.6 to 1.2 ms alone, and 0.7 to 1.1 beside uploads of 100 or 600 kB |
| The same on a capped machine; three runs | Separate | Median of uncached tiles 3.6 to 6.2 ms alone, 5.9 to 9.4 beside 100 kB, and 5.7 to 10.8 beside 600 kB |
| 1,200 stalled uploads | Shared | 2,800 and 3,300 writes/s, against 3,200 and 2,900 without them |
| 4,096 stalled downloads; one run | Shared | Ranges of a large object have no refusal, and a p99 of 23 ms |
| 16,384 idle connections; one run | Busy | New connections have no refusal, and a p99 of 6 ms |
| An HTTPS proxy with 2 processors and 3,000 GETs/s is paused for 1.5 s, or restarted; one run | Shared | Normal 1.5 s after the pause, and 2 s after the start of the restart |
| Three disks get 100 ms of latency under GETs of 2 MB | Shared | p99 58 and 104 ms in the first second, then 4 to 10 ms. A third run took two seconds |
| A popular layer of 2 MB; tiles of which about half are missing | Shared | 6.0 to 6.2 and 5.5 to 5.9 requests per GET, in three runs |

The first read of a large object takes 14 requests at a proxy that mostly reads tiles. A range takes 10 once most ranges have been of large objects.

## HTTPS

HTTPS with an RSA-2048 key, in proxy CPU time per request, three runs on a shared machine:

| Load | HTTP | HTTPS |
|---|---|---|
| `--clients 128` | 104 to 127 µs | 126 to 130 µs |
| GETs of 2 MB | 2.1 to 2.3 ms | 3.4 to 3.7 ms |
| GETs with `--requests-per-connection 1` | 0.2 ms | 2.2 to 2.4 ms |
