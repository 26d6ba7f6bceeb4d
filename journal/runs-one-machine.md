# Runs on one machine

The goal was 2.5 times the throughput of ba600c4, and a capacity of 160,000 operations/s on `atlas` at 100 CPU-µs each. **It was missed.** [Performance](../docs/performance.md#one-machine) has every run and its command.
This entry says how far the result is from the roofline, and what stands in the way. The machine has 32 virtual AMD EPYC cores and one virtual disk, for 14 servers, 2 proxies and the generator.

## The result

These are medians of three alternating runs of 10 s with 1,024 clients. The roofline of `atlas` is 60 CPU-µs, from [models of a server](event-loop.md#the-distance-to-the-roofline) and [of a proxy](proxy-saturation.md#the-roofline-again).

| | d18d176, the first end-to-end version | ba600c4 | 38b2a56b |
|---|---|---|---|
| `atlas` with 300,000 keys: operations/s | 35,900 | 61,100 | 114,900 |
| CPU-µs: proxies + servers | 161 + 578 | 153 + 171 | 98 + 76 |
| Multiple of the roofline | 12 | 5.4 | 2.9 |
| `tiles`: operations/s | 81,700 | 71,600 | 92,400 |
| CPU-µs: proxies + servers | 143 + 149 | 155 + 138 | 118 + 90 |
| GET p99 and write p99, ms | 26 and 45 | 12 and 87 | 13 and 125 |

Main is thus 3.2 times as fast as the first version on `atlas`, and only 1.1 times on `tiles`, whose keys all fit in that version's caches. Its writes on `tiles` have the longer tail.
With 3 million keys in the steady state, an operation costs 306 to 319 CPU-µs under overload, which is five times the roofline.

## Where the time goes

`scripts/measure-time-shares` read the kernel's counters during two runs of `atlas` with 3 million keys, on commit 2edddcdd. The host withheld 2% of the first. No answer among 74 million was wrong.
Times are in cores. At the roofline, 112,000 operations/s would take 7.

| | 112,000/s offered for 300 s; for 245 s | 1,024 clients for 15 s, after compaction had caught up |
|---|---|---|
| Answered operations/s | 71,100; 76,700 | 92,000; 96,500 |
| CPU-µs: proxies + servers | 118 + 201; 109 + 196 | 114 + 103; 107 + 89 |
| Proxies: user mode, kernel, waiting in run queues | 6.1, 2.3, 4.4; 6.1, 2.3, 4.2 | 7.3, 3.1, 1.1; 7.2, 3.2, 0.7 |
| Servers | 11.5, 2.8, 14.8; 12.3, 2.7, 14.6 | 7.2, 2.3, 4.8; 6.7, 2.0, 4.6 |
| Generator | 0.9, 1.5, 1.6; 1.0, 1.5, 1.6 | 1.1, 1.8, 0.7; 1.0, 1.7, 0.6 |
| Threads of the servers that wait for the disk | 7.1; 5.8 | 2.6; 0.7 |
| Idle, steal | 6.3, 0.6; 5.6, 0.0 | 8.2, 0.9; 9.5, 0.0 |
| Written MB/s, syncs/s, ms from a change's admission to the disk | 385, 544, 57; 420, 542, 44 | 356, 1,565, 7.6; 285, 1,207, 7.7 |
| GET: median and p99, ms | The timeout, in the generator's backlog | 4.4, 11.5; 3.9, 10.0 |
| PUT | The same | 37, 65; 37, 52 |
| Tag update | The same | 20, 34; 20, 27 |

Loading the 3 million keys took 129 to 144 s. Its 1,024 clients mostly wait for the two group commits of each PUT.

Commit 38b2a56b held 70,000 operations/s for 150 s in one run, at 126 + 124 CPU-µs, while the host withheld 2% of the time. Its files had then reached 60 of the final 63 GB.
The median and the p99 were 3.1 and 16 ms for a GET, 24 and 230 ms for a PUT, and 13 and 111 ms for a tag update. The proxies and the servers each took 8.7 cores, and 11 were idle.

## What stands in the way

The runs of 10 s had hidden the steady state. One undisturbed run on commit cf25d86d offered 90,000 operations/s, and a quarter more from second 120 to 160. One server was profiled throughout.

| Seconds | Answered/s | That server: thousand messages/s, share of a core | The disk: MB/s, requests in its queue | From admission to the disk, ms |
|---|---|---|---|---|
| 0 to 60, without compaction | 90,000 | 100, 65% | 280, about 2 | About 5 |
| 65 to 120, with compaction | About 83,000 | 97, 105% | 375, 1 to 16 | 14 to 79 |
| 120 to 180, overloaded | About 68,000 | 80, 116% | 490, 1 to 35 | 17 to 276 |

| Part of the server | Share of its samples in the six worst intervals | In the twelve best |
|---|---|---|
| Requests and commits | 51% | Most of the rest |
| Checkpoints, with the compaction of the state log | 10% | 4% |
| Compaction of segments | 4% | 1% |
| Listings of the backlog, for repair and health reports | 10% | 1% |
| Garbage collector and scheduler | 8% | 2% |

1. **The code on the path of a request is long and flat.** It alone is 2.9 times the roofline, and no function has more than a few percent. Halving it needs a second, shorter implementation of rules that the simulator checks.
2. **A fifth to a quarter of the processors stays idle,** while threads wait in run queues. [No setting changed that](proxy-saturation.md#where-the-time-goes).
3. **Compaction saturates the machine, and overload then raises the cost further.** Thousands of changes in flight make the listings of the backlog longer, so the machine answers less than before and does not recover at the same load.
4. **Fourteen servers share one virtual disk.** Its queue reaches 35 requests in the worst intervals. A disk for each server was measured only [on separate machines](where-time-goes.md), and not in the steady state.

**Wrong guess: that compaction alone doubles the servers' time.** One server under `BenchmarkAtlasMessages` grew only from 58% to 66% of a core when compaction began, and a cluster with 400,000 keys did not show the doubling either.
Another cause appeared once: the index postpones its compactions during a load of new keys, and they took 24% of a server in the first 10 s after it.

No part exceeds a tenth, so nothing was changed. The listings are the best next step, because they add no value while the only backlog is writes in flight.
The own gains of the [small changes for many servers](scale.md#costs-for-each-server-and-partition), and of those to TLS, ranges and the codec, were not measured on an idle machine.

## Before the reservation round

One 32-vCPU AMD EPYC (family 25) virtual machine on a shared host holds 14 storage servers, 2 proxies and the load generator.
Every run has fsync and the history check on, and none had a wrong answer. [Benchmarking](../docs/development/benchmarking.md) defines the workloads and capacity.
A figure is the median (range) of three runs, each on a new cluster. CPU time is that of the proxies and servers per operation; the generator
takes another 30 to 40 µs per tile. [The journal](measurements.md#commits-of-the-current-figures) has the commits.

The figures precede the correctness fixes after commit 977d577. At commit 20429c3, which has them, `tiles` with 20,000 keys at 20,000 operations/s takes 819 (813-842) CPU-µs per operation, against 808 (799-865)
for the release ebf5e02. A PUT's median is 11.3 (11.1-12.4) ms against 6.2 (5.7-6.3), a tag update's 8.2 (8.1-8.8) against 4.1 (3.8-4.2), and a GET's 1.6 against 1.4.
That is from three alternating runs of 15 s each, with `ecstore dev` on a noisy host.

**`atlas` holds 80,000 operations/s within the GET p99 of 20 ms. It answers 110,000/s, but not within that limit.** With 20,000 hot keys this release is about 5% slower than the first.

### `atlas` with 3 million keys

| Target | Measured | Result |
|---|---|---|
| Capacity of 112,000 operations/s | 112,000/s offered for 60 s: 110,600 (109,500-111,100) answered, GET median 5.3 ms and p99 165 (149-303) ms; 0.7 to 2.2% refused | Missed |
| | 100,000/s directly after that: GET p99 279 (266-352) ms, with refusals | |
| | 80,000/s for 60 s: GET p99 7.8 and 8.0 ms. A third run, slowed by the host, had 2.9% refused | Held in two of three |
| | 1,024 clients: 100,800 (88,300-107,700)/s at a GET p99 of 11.6 (11.3-12.2) ms | |
| 200 CPU-µs at saturation | 195 (193-195) at 112,000/s, 206 (193-216) with 1,024 clients; half of it in the proxies | At the limit |
| At most 1.5 times the CPU time with a tenth of the keys | 1.11 times | Met |
| Loading 40,000 new tiles a second, with no rewrite | 28,800 (27,300-29,100) from 1,024 clients; compaction does not copy them | Rate missed |
| GET p99 of 5 ms at half of capacity, 40,000/s | 4.4 (3.6-17.4) ms | Met in two of three |
| At most twice that with 16 listers | 7.5 (6.4-17.4) ms | Met in two of three |
| With 4 servers restarting | 8.3 (7.6-19.3) ms | Met in two of three |
| With 3 servers stalled | 14.1 (11.1-14.5) ms | Missed |

The first release answers 48,000 operations/s with 1 million keys and 1,024 clients, at 513 CPU-µs (one run).

HTTPS clients and TLS between the processes cost 5% of the throughput: 98,600/s against 103,500/s with 300,000 keys and 1,024 clients. At 40,000/s,
GET p99 was 6.8 ms against 3.9 ms (one run each, before the HTTP worker pool).

#### Steady state and faults

These are single runs, in turn on one cluster with 3 million keys, on a faster machine (family 26) that also ran some builds. The 14 servers shared one virtual disk, which was about 90% full.
Their history of 89 million operations had no violation.

| Load | Measured | Result |
|---|---|---|
| 1,024 clients | 113,700/s at 159 CPU-µs and a GET p99 of 10.9 ms | |
| 112,000/s for 5 minutes | 108,100 answered at 180 CPU-µs; GET p99 606 ms; 3.5% refused | Missed |
| 90,000/s for 5 minutes | GET p99 48 ms, and at most 20 ms in 48 of 60 intervals; 0.14% refused. Disk use stops growing within a minute | Missed |
| 56,000/s | GET p99 4.3 ms; 10.9 ms just after the run at 90,000/s | 5 ms: met in one of two |
| With 3 servers 200 ms late | 6.7 ms | At most twice 4.3 ms: met |
| With 3 servers stalled | 12.9 ms | Missed |
| With 16 listers | 5.7 ms | Met |
| With 4 servers restarting | 7.4 ms. They vote after 11 s, and redundancy is full after 17 s | Met |
| With one server rebuilding, in its first 12 s | 4.2 ms. Redundancy is full after 65 s, the rest of it without load | Met |
| No refusal in those five cases | None | Met |
| 224,000/s over 16,000 connections | 102,000 answered. A 503 takes 3 ms at the median and 103 ms at p99 | Met |
| Memory: proxy 1,536 MiB, server 604 MiB | At most 1,548 and 564 MiB | Proxy 12 MiB over |

![GET p99 through each failure](images/failure-timelines.svg)

At the peak the servers write 300 to 450 MB/s, and about a quarter of the processor time is idle. In a run that was sampled, the refusals coincided with
waits for the disk, or with the host taking 4 to 17% of the processors. Waiting writes then occupy the generator's 8,192 connections, which delays GETs too.
A machine with dedicated cores and a disk per server has not been measured. [Overload](../docs/operator/overload.md) has the rules of admission.

### Against the first release

The two commits alternated, and each figure covers 4 to 6 s. A refusal counts as 10 s.

| Scenario | First release, `47b30e3` | Current | Target |
|---|---|---|---|
| `tiles@1024c`, operations/s | 113,300 (75,500-115,700) | 107,200 (95,100-108,000) | No loss: missed by 5% |
| Its CPU-µs | 177 (174-242) | 186 (184-207) | |
| `tiles@56000`, GET p99 in ms | 4.0 (4.0-5.6) | 4.9 (4.9-6.1) | |
| `tiles@90000` | 9.0 (8.2-9.6) | 9.3 (9.1-10.1) | |
| `tiles@112000` | 15.2 (11.4-10,000), refusals in one run | 64 (23-216), refusals in one run | |
| `tiles@125000` | 16.2 (12.9-10,000), refusals in one run | 68 (32-332), refusals in two runs | Capacity of 150,000/s: missed |
| `contended@1024c`, operations/s | 113,500 (79,100-113,900) | 107,100 (98,400-107,600) | No loss: missed by 6% |
| Its CPU-µs | 174 (172-223) | 189 (187-205) | |
| `contended@112000`, GET p99 in ms | 10.0 (9.3-10,000), refusals in one run | 16.9 (16.3-19.6) | Capacity of 150,000/s: missed |
| `cold@512c`, operations/s | 52,000 (45,400-52,500) | 50,000 (47,600-58,500) | No loss: within the range |
| Its requests per GET | 10.4 (10.3-10.6) | 5.2 (5.1-5.2) | 5.5: met |
| Its GET p99 and write p99 in ms | 11.2 (11.1-13.1) and 64 (57-124) | 7.5 (7.5-8.5) and 92 (74-119) | |
| `layer-get@32c`, GB/s | 7.0 (6.9-7.1) | 16.5 (16.4-16.6), from the proxies' caches | No loss: met |
| Its requests per GET | 10.1 | 6.0 | As a cached tile: met |
| `layer-range@64c`, GB/s | 3.8 (3.8-3.9) | 8.6 (8.5-8.7), also cached | No loss: met |
| `layer-put@32c`, GB/s | 0.66 (0.65-0.78) | 0.67 (0.65-0.97) | No loss: met |
| `tiny@1024c`, operations/s | 106,100 (103,000-107,000) | 118,300 (114,500-118,700) | No loss: met |
| `wide@256c`, operations/s | 52,400 (49,600-55,700) | 47,800 (46,100-49,300) | No loss: missed by 9% |
| Its GET p99 and write p99 in ms | 7.7 (6.7-8.8) and 19 (19-20) | 7.7 (7.3-8.3) and 25 (21-25) | |

In another series, in which only the current release ran directly after `atlas`, it lost 15% on `tiles`, 8% on `contended` and 21% on `wide`.
The other rows and the plot are from that series. [The journal](measurements.md) has every run.

![GET p99 against offered load](images/latency-against-load.svg)

### Commands

```sh
CGO_ENABLED=0 go build -o bin/ecstore ./cmd/ecstore
export BENCH_FLAGS='--max-connections 8192'
WORKLOAD=atlas TILE_KEYS=3000000 scripts/run-benchmarks out \
  atlas@1024c:22:10,112000:3:60,100000:2:30 \
  atlas@80000:12:60+healthy@40000:2:8+stall@40000:1:11+listers@40000:1:8+restart@40000:1:15 \
  atlas@112000:3:300+healthy@56000:2:10+lag@56000:1:12+stall@56000:1:12+listers@56000:2:10+restart@56000:1:15+rebuild@56000:3:15
USE_TLS=1 TILE_KEYS=300000 scripts/run-benchmarks out atlas@1024c:15:8,40000:1:8
TILE_KEYS=20000 scripts/run-benchmarks out tiles@1024c:12:6,56000:1:5,90000:1:5,112000:1:6+contended@1024c:2:6,112000:1:6+tiles@125000:1:6
scripts/run-benchmarks out cold@512c:3:6 layer-get@32c:3:4+layer-range@64c:3:4 layer-put@32c:2:5 tiny@1024c:5:6 wide@256c:4:6
```

`atlas` needs about 58 GB of disk. For the first release, set `LAUNCHER='PATH/ecstore dev'`.

### Peers and earlier versions

Operations/s of `atlas` with 8,000 keys in a closed loop, for 4 to 7 s. The machine ran all six systems in turn, three times, each with 14 servers and its default
durability. A ratio compares the best client count of each in the same round.

| System | 1 client | 64 clients | 1,024 clients | ecstore's ratio |
|---|---|---|---|---|
| ecstore | 967 (941-969) | 27,277 (26,607-28,010) | 115,394 (112,883-120,788) | |
| The first end-to-end version, d18d176 | 833 (725-838) | 24,177 (19,847-24,650) | 84,799 (77,606-84,804) | 1.4-1.5 |
| SeaweedFS 4.18, 3 copies, no fsync | 639 (609-651) | 12,348 (10,261-12,622) | 16,210 (13,431-16,651) | 6.8-8.6; the target is 10 |
| Ceph 16.2 (an old release), 10+4 | 194 (193-212) | 2,440 (2,332-2,986) | 3,265 (2,809-3,732) | 31-40; the target is 30 |
| Swift 2.30, 10+4 | 64 (56-67) | 523 (501-526) | 492 (470-493) | 219-231 |
| MinIO 2025-01, 10+4 | 63 (58-70) | 443 (381-468) | 477 (410-506) | 239-275; the target is 100 |

These disks create files slowly, which hurts MinIO and Swift. Neither was run on tmpfs, where their ratios would be lower.
With one client ecstore is 1.5 to 1.6 times as fast as the best peer; the target is 2. With 200,000 keys it answers 108,700 (101,600-110,800)/s, and SeaweedFS
15,800 (15,000-15,900) from 256 clients. With 64 and 1,024 clients SeaweedFS and Ceph returned overwritten versions, and with 1,024 Swift failed the check of tags.
[S3 timings](runs-of-each-call.md) compares single calls with MinIO.

```sh
LAUNCHER=./start-minio TILE_KEYS=8000 scripts/run-benchmarks out atlas@1c:1:4,64c:2:7,1024c:3:7
```
