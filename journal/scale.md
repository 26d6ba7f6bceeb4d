# Scaling to 1,000 nodes

## Problem

Everything had been tuned with 14 servers, where each connection carries 46,000 requests/s and batching makes a message
cost 2 µs. With 600 servers and 32 proxies a connection carries 90, and a server 2,700 in all. Each message then wakes a
process, and each synced record has its own sync. The [last section](#results-with-a-process-for-each-disk) describes the machines and the workload.
Figures are single runs unless a row lists several.

## One machine

1,000 nodes on 32 cores at an offered 10,000 operations/s. Other work ran throughout (load average 40 to 70 before each
run).

| Version | Answers/s | CPU-µs per operation | Descriptors per server afterwards |
|---|---|---|---|
| First run | 3,754, and 38% dropped | 5,006 | 244 |
| `GOMAXPROCS=1`, syncs 100 ms apart (422c6cb), confirms wait 20 ms (ef2ad4e) | 3,556 | 6,514 | 187 |
| No survey of overwrites in flight (5b5aed1), backlog scans from memory (7f1ee4e) | 6,562, on half of the cores | 2,588 | 26 |

The guess was that syncs and wake-ups were the whole cost, and the second row shows that it was wrong. The descriptors
were the clue: a healthy server had connected to all its peers. Between commit and confirm, the fragment of the previous
version counted as expired, so any overwrite that a repair pass saw caused a probe and a survey of 14 slots. Slow writes
widen that window, and the surveys slow the writes. Separately, each partition's pass opened a Pebble iterator every
second to list writes in flight, which was 9% of the cluster's CPU. The two fixes were not measured apart.

200 nodes at 2,000 operations/s, with the load average between 120 and 380, too noisy to rank the middle rows:

| Setting | Storage CPU-µs per operation | Group commits of one server |
|---|---|---|
| `GOMAXPROCS=2`, on tmpfs | 2,603 | 696 in 8 s |
| `GOMAXPROCS=2`, on disk | 5,638 | 543 in 8 s |
| `GOMAXPROCS=1` | 2,953 | 454 in 5 s |
| And confirms wait 20 ms | 3,741 | 433 in 5 s |
| And syncs 100 ms apart | 2,500 | 148 in 7 s |

With two processors, 37% of the samples were Go's `sysmon`: it leaves a processor with a thread that is in a system
call while another is idle, and meanwhile polls every 20 µs. With one it was 13%. No gain from the longer wait of
confirms could be shown here; it stays because a confirm otherwise nearly always needs its own packet.

On quiet machines (42 servers on three, 5,000 operations/s), `--commit-interval 5ms` lowered the storage CPU from 1,973
to 1,418 µs and the disk writes from 11.8 to 5.6 per operation, and raised the median write from 15 to 18 ms. It is off
by default because a server with its own disk has those resources to spare.

## Separate machines

The first run of 600 servers on 92 machines held 112,000 operations/s without a refusal, at a GET median of 163 ms and
a p99 of 1.2 s. Half that load still had a median of 37 ms, with a third of the cores idle.

- **Wrong guess: the servers starve the tunnel of CPU.** `nice 15`, `SCHED_BATCH` and syncs 20 ms apart gave 33 ms at
  half load and 180 ms at full load.
- **TLS handshakes were 14% of the storage CPU** during the first cursor refresh, when all servers connect to 117 peers.
  That is with the probes already 100 ms apart (b3d3ad8); the unspaced version was not run.
- **The sizes showed the cause.** The closed loop gave 36,800, 56,000, 89,500 and 114,600 operations/s on 12, 23, 46 and
  92 machines, or 41% of linear, while the segments per operation rose from 6.8 to 26.7. A small cluster batches by
  itself when it saturates. A large one queues its packets in the network, where they no longer merge.

### Batching by latency

| Option | Outcome |
|---|---|
| A fixed sweep interval | Not built: 90 requests/s need 10 ms or more, which a healthy network should not pay |
| Nagle's algorithm | Not built: a read would wait behind the delayed acknowledgement of a write or a confirm |
| Route each key to a proxy that serves one group of 120 servers | Not built: five times the rate per connection, but it needs a key-aware load balancer or another hop |
| Sweep at a fraction of the median read latency (70af065) | Chosen. It is off while replies take less than 4 ms. |

600 servers at 112,000 operations/s, the same servers throughout. The first two rows alternated.

| Interval | GET median, ms | GET p99, ms | Closed loop, operations/s |
|---|---|---|---|
| None | 163, 163, 147 | 2,374, 1,867, 2,191 | 114,600 (an earlier build) |
| Half of the latency | 78, 65, 69 | 224, 184, 187 | 224,900 |
| The whole latency | 64 | 163 | 236,900 |

The whole latency is slightly better here. Half was chosen because a latency that is not congestion, such as distance,
grows by a third instead of doubling. With 250 servers on 8 shared cores at 3,000 operations/s, the three settings had
medians of 56, 89 and 1,303 ms. The load average passed 200 during those runs, so they prove little, but they show no
gain where packets are cheap.

With it the four sizes reach 46,200, 79,100, 143,900 and 224,900 operations/s. That build also had a faster store.

### Restarts

Before the batching, at 112,000 operations/s: four racks gave a GET p99 of 2,105 ms before and 1,867 after, with no
refusal; a random 50 gave 2,191 and 1,983, with 1,477 refusals, all for keys with 5 or 6 servers down. Voters took 8.5 s
and redundancy 13 s. With old and empty disks at 56,000/s, pacing made no difference: 133 ms and 23 s with it, 128 ms and
25 s without.

The expectation was that pacing would flatten the rise in p99 at low load. Even 4 MiB/s left it at 44 ms against 42
unpaced, and whole racks with intact disks rise as much. It coincides with new TLS connections and catch-up.

`--fault` needs a local cluster, so a script on each machine killed and started the servers at agreed
times. Another merged the saved histories, and counted for each refusal the key's servers that were down.

## Repair that outlasts an overload

1,000 nodes on 8 cores were overloaded with 4,096 closed-loop clients. Minutes after the load, repair still used all 8
cores, and one sampled server's backlog stayed at 65 keys. Each server runs 8 steps of 13 scans, so 100,000 calls were
outstanding on a machine that answers about 50,000 per second. Their latency was the 2 s timeout, surveys got 2 to 9
replies, and none could settle a key.

A server now delays its steps while most replies are late. Timeouts do not count, since they would also slow the
recovery from a network outage.

A second overload did not reproduce it, because the newer proxy shed the excess. Killing both proxies under 4,096
writers did. The same commit with and without the delay (b3941e4), on two equal machines, one run each:

| | Unsettled records after 10 s | Later |
|---|---|---|
| Without | 18,790 | 21,305 after 280 s, with every core busy |
| With | 18,914 | 1,183 after 56 s, and 0 after 70 s |

With the delay, a restart of all 1,000 servers on those 8 cores takes 140 s until the last one votes, and the machine is
partly idle toward the end. That was not run without it.

## Open

- The 20 ms limit at 112,000 operations/s needs a network that is cheaper per packet, or fewer and larger proxies.
- Hedges raise the requests per read from 5.7 to 7 or 8 when every server is equally slow.
- A server that returns empty fetches ten times its data alone. The control plane could spread its slots instead.

## 1,000 nodes on the whole machine

At commit 1ac5eaa, with at most 8 of the 32 cores used by other work, 1,000 nodes took 10,000 operations/s
for 30 s with no refusal and no violation: 9,886 answers/s, 2,417 CPU-µs each, GET p50 23 ms and p99 141 ms.

## Results with a process for each disk

These preceded [one process per host](storage-host.md). The workload was `tiles` with a median size of 2 KiB.

| | |
|---|---|
| Machines | 92 virtual machines with 4 AMD EPYC cores, 16 GiB and one ext4 disk. Their speeds differ by up to a factor of 2. |
| Network | A single-threaded user-space tunnel on each machine, which uses its cores. TLS between all processes. |
| Storage | 60 machines with 10 or 17 servers each, in racks of 12 or 13. `GOMAXPROCS=1`, `--commit-interval 10ms`, `SCHED_BATCH`. |
| Proxies | 32 machines, each with a proxy (`GOMAXPROCS=2`) and a generator that sends to it and to one other |
| Data | 20,000 keys under load, divided among the generators, and 192,000 that only repair and a final read touch |

Percentiles are over the merged histories of all generators.

### Throughput

| Machines | Servers | Highest throughput | Per machine | TCP segments per operation | GET p99 at 400, 800 and 3,500 operations/s per proxy |
|---|---|---|---|---|---|
| 12 | 80 | 46,200/s | 100% | 2.6 | 13, 10, 34 ms |
| 23 | 150 | 79,100/s | 89% | 3.6 | 10, 23, 76 ms |
| 46 | 300 | 143,900/s | 81% | 6.0 | 56, 91, 150 ms |
| 92 | 600 | 224,900/s | 64% | 11.3 | 17, 32, 187 ms |
| 92 | 1,000 | 181,300/s | 51% | 15.5 | Not run, not run, 328 ms |

The highest throughput is a 7 s closed loop with 1,024 clients per proxy, and the segments are what the storage machines
sent in it, the tunnel's included. Within the 20 ms limit, 92 machines carry between 12,800 and 25,600 operations/s.

**Packets keep the throughput from linear.** An operation is about 15 messages at any size, but the number of
connections grows with proxies times servers, so fewer messages share a packet and a wake-up.

| CPU-µs per operation at 112,000/s | 600 servers | 1,000 servers |
|---|---|---|
| Storage servers | 727 | 858 |
| Proxies | 292 | 301 |
| Generators | 86 | 88 |
| Tunnel | 496 | 505 |
| Kernel threads, interrupts and stolen time | 706 | 818 |

The tunnel also sets the latency: a GET takes 5 ms at a ninth of that load, and at the full load the tunnel's thread is
up to 75% busy while a quarter of the cores is idle. A physical network has not been measured.

### 50 servers restart

The servers get SIGKILL and start again 5 s later. "Disks" is a random 50, of which 10 return with an empty disk and 10
with a copy that is 14 s old. Latencies cover objects with at least 10 servers up. Times count from the start of the
processes, and redundancy is polled every 2 s.

| Servers | Rate | Selection | Throttle | GET p99 before, then in each 5 s from the kill, ms | Requests per read before, at worst | Refusals | Voters | Redundant |
|---|---|---|---|---|---|---|---|---|
| 600 | 112,000 | 4 racks | 64 MiB/s | 187; 199, 203, 203, 184, 191 | 6.7, 7.0 | 0 | 8.7 s | 14 s |
| 600 | 112,000 | Disks | 64 MiB/s | 180; 195, 195, 199, 199, 211 | 6.7, 7.1 | 1,154 | 10.9 s | 23 s |
| 1,000 | 112,000 | 4 racks | 64 MiB/s | 927; 479, 540, 385, 315, 309 | 7.1, 7.4 | 0 | 8.9 s | 14 s |
| 1,000 | 112,000 | Disks | 64 MiB/s | 328; 377, 348, 355, 385, 341 | 7.1, 7.5 | 104 | 10.0 s | 19 s |
| 600 | 56,000 | Random | 64 MiB/s | 121; at most 163 | 6.0, 6.3 | 773 | 7.7 s | 17 s |
| 600 | 12,800 | 4 racks | 64 MiB/s | 23; 24, 34, 50, 25, 23 | 5.7, 6.7 | 0 | 7.7 s | 15 s |
| 600 | 12,800 | Disks | Off | 18; 17, 29, 42, 20, 16 | 5.7, 7.5 | 89 | 8.1 s | 21 s |
| 600 | 12,800 | Disks | 64 MiB/s | 18; 18, 30, 47, 26, 19 | 5.7, 7.0 | 90 | 8.1 s | 19 s |
| 600 | 12,800 | Disks | 4 MiB/s | 17; 18, 35, 44, 19, 17 | 5.8, 7.1 | 91 | 8.4 s | Over 31 s |

Every refusal was permitted: it was a 503 for a key with 5 or 6 of its 14 servers down, during a request that overlapped
their outage. No read took more than 27 backend requests. The throttle has no effect on latency at this data size,
and the rise coincides with catch-up and the peers' probes. All these runs predate the [spreading of that work](../docs/design/recovery.md#pacing),
with which voters take about 10 s. The rows below 112,000/s, except the last, and the membership
runs used a build whose proxies did not yet batch by latency.


## With the event loop

These runs shared 32 cores with other work, at a load average of 20 to 230. Only the shares in profiles and the counts are dependable. Every load was `atlas`.

| `ecstore dev` | 600 nodes | 1,000 nodes, with the changes below |
|---|---|---|
| Ready after | 5 s | 10 s |
| Idle | 0.4 to 0.6 cores, and 2.7 GiB | 0.3 cores, and 4.2 GiB |
| `status`, `node list`, `node apply --dry-run` | 0.1 to 0.2 s | 0.2 to 0.3 s |
| One host is killed for 3 s under load, and then 40 or 60 servers | No refusal; all vote after 7 to 11 s | The same |

At 12,000 operations/s on 600 nodes, the servers took 581 CPU-µs per operation with the loop, and 646 in d98cd77c without it (one run each).
`fsfreeze` stopped one disk of a host with one processor for 8 s. A commit of its other two disks took 3.5 to 5.6 ms meanwhile, and 3.7 to 4.1 before.

`bench` reported full redundancy only after 25 to 33 s, in both builds. In a run on 150 nodes, the last fragment was back after about 12 s. The rest is a few keys whose records wait for their examination.

### Costs for each server and partition

The model for these was a quarter of the cluster at a quarter of the load: 15 hosts of 10 disks with the flags of 600 nodes, 1,024 partitions and 10,000 operations/s. Each link, host and disk then has the rate that it has at 40,000/s. Each figure is two alternating runs.

| Change | Before | After |
|---|---|---|
| No repair pass for a backlog that is younger than 3 s: share of the passes in the servers' samples | 7.4%, 4.2% | 0.1%, 0.04% |
| The same: share of the Go scheduler, which woke a thread for the timer of each pass | 7.1%, 5.2% | 1.8%, 1.2% |
| The disks of a host check their space for copies at the same times: context switches a second of the idle servers | 6,800, 3,700 | 2,100, 1,300 |
| The catalog's log is opened on first use: the servers' memory under load, MiB | 1,754, 1,268 | 1,091, 1,057 |

The three ran together, but each row has one cause. The total CPU time varied by more than their gain. The log's store was a whole proxy, which took 31 of the 82 MiB in a host's heap profile.

### Longer sweeps

A temporary switch fixed the proxies' sweep interval in that model, for 3 s each and before the changes above.

| Interval | CPU-µs of the servers + the proxies | GET median, ms |
|---|---|---|
| By the present rules, twice | 344 + 184, 313 + 195 | 2 to 5 |
| 1 ms | 315 + 193 | 3 |
| 2 ms | 282 + 192 | 2.4 |
| 4 ms | 247 + 169 | 4 |
| 6 ms | 240 + 164 | 5.5 |

The target of 400 CPU-µs thus needs about 5 ms. That was not adopted: the congestion rule already reaches such intervals when the machine saturates, and a longer wait [cost latency](storage-host.md#batching) on separate machines.
At 4 ms the profile is flat. The handlers are 45% of the servers, and the largest Go functions in them are the prefetches, presumably because 60 processes evict each other's cache lines. Syncs are below 10%.

### The generator added 5 ms

With a commit interval of 100 ms, 40,000 operations/s keep about 1,500 writes in flight. The generator's threads divide `--max-connections`, and its standby threads sent only requests that were 5 ms late.
Once the active threads had used their part, the median request was therefore 5.05 ms late. It is now 0.08 ms (1,000 requests in flight, two alternating runs).
The default limit of 2,048 is still close to those 1,500, so such a run needs `--max-connections 8192`. That may be why d98cd77c answered only 39,000/s without a refusal.

### Slow votes

The known issue needs an overloaded cluster. A host with 310 slots per disk and one processor voted after 14 to 16 s. With 14 hosts and 410 slots per disk on 4 shared cores, which answered 3,300 of 6,000 offered operations/s, it took 44 s:

```sh
taskset -c 0-3 ecstore dev --dir /tmp/cluster --nodes 140 --disks-per-host 10 --partitions 4096 &
taskset -c 0-3 ecstore bench --cluster /tmp/cluster --workload atlas --keys 20000 --rate 6000 --duration 30s --allow-refusals --fault at=2s,for=3s,kind=kill,servers=1
```

The votes came 8 s after the backlog of requests had ended. The suspect is the delay after late scans, which applies to catch-up too. It was left alone, because it is what [ends the overload by repair](#repair-that-outlasts-an-overload).

That suspicion was wrong. The delay averaged 0.1 s of the 0.8 s that a step took. The votes came after 45 s with it, after 43 s without it, and after 40 s with four times as many concurrent steps (one run each, at a load average near 200).
Each time they came at about the end of the load, so catch-up probably lacks processor time. That was not profiled.
