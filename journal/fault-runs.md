# Fault runs

The simulator checks the protocol. These runs check the rest: transport, store, timers and their interplay, on real
processes under load. No run had a wrong answer, a lost write or a read above 28 requests. All seven defects that they
found concern availability or space.

## Method

- **One machine.** `ecstore bench --random-faults` against `ecstore dev`, on virtual machines with 8 AMD EPYC cores.
  Their speed differed by up to a factor of two. Deletes and HEADs were in every mix.
- **Audit.** The recovery times come from the servers' backlog counters, which cannot show what a server does not know
  that it lacks. `--audit` was added for that: it asks the 14 servers of every key, and measures their directories.
- **Separate machines.** 14 storage machines with 2 cores (three also ran a control member), 2 proxies and a generator
  with 4 cores; TLS, the default 4,096 partitions, and tunnels with a round trip of at least 2 ms. A power loss drops
  unsynced writes and closes no connection. The generator cannot classify these refusals, so they were grouped by time
  from the saved history, and compared with the fault times and with each server's `/status`, sampled every second.

## Defects

| # | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | 3 of 720,000 requests got status 500 | A download that lost its fifth source before the first byte returned an unclassified error | It is a 503 |
| 2 | One of those three failed with 2 servers restarting | A read that sent all 14 second requests ended at the tenth reply, and the download knew only those ten streams | The other four are sources of last resort |
| 3 | Throughput fell from 10,000/s to about 1,000/s while 4 machines were cut off, 44 s after all had restarted | With fewer than 5 voters, 10 other servers count only once no more replies can come. Every request waited 2 s for servers long known to be silent. | The reply timeout fires at the first hedge if only silent servers owe a reply. Samples then ranged from 5,800 to 12,000/s after the first 2 s, and with fix 5 from 2,400/s. |
| 4 | Requests that began up to 3.5 s after a partition had healed were refused | TCP retransmits after 0.2, 0.6, 1.4, 3, 6.2 and 12.6 s. After an outage of 8 s the connection stayed mute until the stall timeout closed it. | `TCP_USER_TIMEOUT` of 3.5 s, and a dial timeout of 3.25 s. No request that began after a heal was refused. |
| 5 | Catch-up took 35 s after a 5 s outage, and every partition voted only at its end | 4,096 partitions took turns in 16 steps that each last a few round trips | Up to four times the concurrency for thousands of slots, and begun partitions go first. It took 21 to 26 s, and 85 s instead of over 200 s after all had restarted. |
| 6 | 480,000 tiles stayed at 1.335 times their coded size | 20% of garbage, 3% of record headers and 10% of index | An idle store compacts to 10%. They end at 1.252. |
| 7 | 565 requests got `SlowDown` just after 6 servers had lagged by 3 s, at 800 operations/s | The proxy took the operations that awaited those replies for a backlog of its own | It admits at least 10,000 operations/s during a backlog. A proxy whose capacity is below that now sheds only at 8,192 operations in progress. |

Reading the code for defect 3 showed its twin in repair. A call failed at once if the connection had been silent for
2 s, but a dead machine's connection is replaced every few seconds, so each step would have waited again. A timeout now
marks the server as down until it answers a ping.

Defects 3 to 5 could not show on loopback. A killed process resets its connections, an injected cut drops messages above
TCP, and `ecstore dev` has 128 partitions. The regression tests now drop packets with a socket filter.

### Options that were not taken

- **Failing a send to a silent server at once** (defect 3) would also end the wait, but would refuse requests between
  the server's return and the next probe. Sending without waiting refuses nothing.
- **Moving new calls to a second connection** (defect 4) would leave no window in which a call fails after the heal,
  but pieces of an upload rely on the order of one connection. With both timeouts just after a retransmission, the
  window is about half a second. Its price: a server that reads nothing from a full socket for 3.5 s is disconnected.
- **10% of garbage under load too** (defect 6) would copy about 10 bytes for each byte freed instead of 5. An idle
  store has the time, but one with bursts more than 5 s apart now pays that price.

### Wrong guesses

- The first runs at 10,000 operations/s failed on two of three machines, with 170,000 and 250,000 requests that the
  generator could not send. That looked like a collapse that repair sustains. It was the machines: they needed 820
  CPU-µs per operation on 8 cores. The same seed passed on each of three machines that needed 640 to 650. A profile
  during recovery gave repair about a sixth of a server's CPU time.
- Some connections were lost at the start of the final read, on one proxy only. They had been idle since the preload,
  and that proxy had lost power before its idle timeout could close them.

## Runs on one machine

All have random faults unless the row says otherwise, and end with the audit if they have a disk ratio. "Hot" is 30 keys
of 1 byte to 6 MiB under the `contended` skew, at 500 or 800 operations/s. The disk ratio is the first sample within the
bound, not the lowest.

| Commit | Load | Minutes | Seed | Faults | Disk ratio | Result |
|---|---|---|---|---|---|---|
| 2379954 | `tiles`, 10,000/s | 3 | 1, 2 | 26, 20 | | Seed 2 overloaded its machine |
| 2379954 | `contended`, 10,000/s | 3 | 3 | 30 | | Overloaded its machine |
| 2379954 | 30 servers; objects to 24 MiB; 200 keys without cache | 3 | 4, 5, 6 | 117 | | Passed |
| 3411c3c | `tiles`, 5,000/s, 3 control members | 30 | 21 | 303 | 1.208 | Passed |
| 3411c3c | `contended`, 2,500/s, 16 servers; 5 added and 5 drained meanwhile | 6 | 22 | 24 | 1.245 | Passed |
| 6feb8db | `tiles`, 10,000/s | 30 | 7, 8 | 268, 298 | 1.228, 1.228 | Passed |
| 6feb8db | Hot | 8 | 31-33 | 468 | | Defects 1 and 2 |
| cc4704d | Built with a deadline of 1 s and a reclaim age of 3 s, so that tombstones are reclaimed during faults | 6 | 41-43 | 209 | 1.075-1.117 | Passed |
| cc4704d, 515f654 | Built with `-race` | 6 | 44, 45 | 147 | | Passed, no race |
| 909d2cb | Hot | 8 | 31-35 | 771 | | Passed |
| 909d2cb | `tiles`, 10,000/s | 30 | 9 | 305 | 1.220 | Passed |
| 909d2cb | 20 servers, scripted: 5 are replaced after a 15 s timeout and return; the only control member is killed | 5 | | 8 | 1.249 | Passed, no refusal |
| 909d2cb | An SDK client with a model: 1,101 multipart uploads, 732 copies, 8,755 listings | 8 | 51 | 87 | | No mismatch |
| 515f654 | `tiles`, 10,000/s | 30 | 10 | 283 | 1.279 | Passed |
| 515f654 | `contended`, 4,000/s, 20 servers | 25 | 11 | 268 | 1.173 | Passed |
| 26b54dd | `contended`, 10,000/s | 17 | 3 | 173 | 1.194 | Passed |
| 26b54dd | Hot | 10 | 61, 62 | 373 | | Passed |
| 6c13f6b | `tiles`, 10,000/s | 6 | 7 | 73 | 1.231 | Passed |
| 6c13f6b | Hot | 6 | 33 | 124 | | Defect 7 |
| e8a3d14 | The same, on two machines | 6 | 33 | 248 | | Passed |
| e8a3d14 | `tiles`, 10,000/s | 5 | 70, 74 | 62, 55 | 1.193, 1.208 | Passed |
| b8643f8 | `tiles`, 10,000/s, 3 control members | 5 | 7, 8, 9 | | 1.179, 1.191, 1.223 | Passed |
| Just before 0cd3460 | The same | 15 | 17, 18, 19 | 161, 186, 119 | 1.186, 1.174, 1.214 | **Failed**: 24, 24 and 5 lost connections |
| d0bbb62 | The same | 30 | 7, 8 | 307, 309 | 1.186, 1.188 | Passed |
| d0bbb62 | The same | 30 | 9 | 326 | 1.222 | **Failed**: overloaded its machine |
| 0598c7d | The same | 30 | 7 | 310 | 1.176 | Passed |
| ecc53cf | The same | 30 | 9, 12 | 280, 260 | 1.186, 1.175 | Passed |
| ecc53cf | The same | 12 | 13 | 107 | 1.178 | Passed |

Adding three servers, draining three and replacing one at 3,000 operations/s, while one and then all three control
members were down, caused no refusal either.

At 6d83a32, four servers were wiped under load, and after the repair four others were killed. All 20,000 and all
480,000 tiles read back without a proxy cache.

At 10,000 operations/s these machines are at about 90% of their CPU. The backlog of an outage therefore drains slowly,
and the p90 of such a run is seconds. The runs say nothing about latency.

### The lost connections of seeds 17 to 19

Each run lost its connections within 20 ms, to a proxy without a fault that could close them. The proxy closes a connection after
112 to 120 s without a request, and the generator kept idle ones for ever. In two runs the write p90 had a peak of 385 and 565 ms
116 s earlier, which opens connections, and in the third a weak one. The next peak then took those connections just as they were being
closed. That is inferred from the times, and was not reproduced. No server can avoid this race, so since d0bbb62 the generator reuses no
connection after 90 s, as `net/http` does. The verdict's rules did not change, and the four later runs had no such loss among the refusals that they printed.

### The overload of seed 9

Two disks were restored at 524 s, and the cluster then served as few as 6,100 operations/s. Before the queue had drained, two disks were corrupted and a
third server killed, and more faults followed. From 540 to 780 s the 30-second means were 6,900 to 9,500 operations/s. The generator dropped 256,755
requests after 10 s in its queue, of which 78,586 followed no outage that permits it. By 810 s the median was back at 28 ms.

The run needed 612 CPU-µs per operation and the generator 51, against 587 to 599 in the passing ones, which were near the limit too: seeds 7 and 8 had a median above
1 s for 223 and 63 s. Steal time was 0.8% over the hour, and no profile was taken.

#### Causes

The failed verdict was **not reproduced**. The old build kept up with seed 9 for 740 s while its machine was cut to 7 and then 6 cores, and it passed 4 minutes
at 13,000, 16,000 and 17,000 operations/s, with a queue of up to 7.4 of the permitted 10 s. What did repeat is the throughput: 7,200 to 9,500 of 10,000
operations/s for 5 to 10 s of many large recoveries. Three factors multiply. That the third made it last four minutes is inferred.

1. **The generator was the bottleneck.** Below 17,400 operations/s it had one thread. During a recovery `schedstat` showed it running for 0.38 s per second and waiting
   for a CPU for 0.6 s. The proxies had 700 to 1,000 requests in progress, against 1,500 in a closed loop with the same 2,048 connections.
2. **Recovery took 35 to 40% of a saturated machine, and never yielded.** Of 8 cores at its peak, answering scans took 0.9, the steps 0.4, decoding 0.3, listing the
   backlog 0.3 to 0.9, and `/status` up to 0.27. Page faults from its garbage and from new heaps took 0.4 to 1.3 cores, partly the same samples. The cost is
   15,000 unbatched probes and surveys per second, which the pacer does not charge. The congestion delay begins at replies of 500 ms, and these took 5.
3. **The machine's speed varies.** One machine's healthy closed-loop throughput was 23,000, 33,000 and 19,000 operations/s within 12 minutes, with at most 4% of steal time.

The short reproduction, which the figures below use with `--clients 2048` or a `--rate`, and with samples every 5 s:

```sh
ecstore bench --cluster $CLUSTER --mix get=76,head=4,put=12,tag=19,delete=1 --duration 50s --interval 5s --timeline \
  --fault at=10s,for=7s,kind=kill,ids=storage-1+storage-2+storage-3+storage-5
```

#### The generator

An open loop now has at least four threads, and those that its rate does not need send only requests that are 5 ms late (7b6b51e). The schedule, the connections and the
verdict are the same. With over 512 requests in flight, that adds up to 5 ms to latencies that are then ten times as long. At 17,000 operations/s, alternating:

| Threads | Operations/s in the worst 5 s | Longest wait in the generator, s |
|---|---|---|
| One | 11,500, 11,000, 12,700 | 4.4, 5.6, not noted |
| One, and three on standby | 15,000, 13,700 | 1.7, 2.5 |

#### Options for recovery

Closed loop. Throughput is that of the worst 5 s, as a share of the healthy intervals of the same run. One run per value, and the noise is about 5 points.

| Option | Throughput, % | Voters, redundancy in s | Outcome |
|---|---|---|---|
| Unchanged, eight runs | 55 to 67 | 10.6, 21 to 25 | |
| Storage servers at `nice` 5 | 58 | 10.5, 25 | No gain |
| 4 processors per proxy instead of 2 | 64 | 11.1, 25 | Within the noise |
| 2 repair and 4 catch-up steps instead of 8 and 16 | 68 | 10.5, 23 | A fixed small limit would bring back defect 5 |
| 1 and 2 steps | 74 | 10.7, 31 | The same, and one large object would block all partitions |
| Passes every 3 s, or 5 s | 62, 53 | 10.7, 24 and 28 | No gain at the peak |
| Passes every 4 s on servers that wait for others (480e91f), and a cheaper `/status` | 65 | 10.8, 27 | Chosen: during the outage, listing fell from 0.89 to 0.37 cores, and `/status` from 0.17 to 0.07 at its peak |
| Those, and a slowdown of up to 16 from 2 ms of queueing | 75, 76 | 10.5, 28 and 32 | **Chosen** (6696e85) |
| The same from 1 ms | 70 | 10.6, 31 | No better |
| The same for catch-up too; with a slowdown of up to 32 | 66; 78 | 12.5 and 13.2, 34 and 32 | Delays the votes |

Listing each record without a second copy (d91cade) was not timed by itself. Listings were a sixth of all allocations.

The first candidate for the signal was the kernel's run-queue time. It was 4 times the running time in a healthy cluster and 5.5 times during recovery, and the lateness
of a timer did not change at all. The latency of commits went from 2 to 10 ms, but depends on the disk and on the commit interval. The round trip of a probe has neither problem.

The final build against 7b6b51e, alternating:

| | Before | After |
|---|---|---|
| Closed loop: operations/s in the worst 5 s | 14,900, 13,400, 15,600 | 20,600, 16,000, 16,100 |
| The same as a share of the healthy throughput, % | 59, 58, 67 | 69, 63, 70 |
| Its time to redundancy, s | 22, 22, 21 | 30, 29, 30 |
| 10,000 operations/s: GET p99, ms | 457, 1,335, 565 | 465, 741, 289 |
| Its time to redundancy, s | 21, 18, 22 | 32, 26, 29 |
| 4 servers wiped at 10,000 operations/s: GET p99 in ms, redundancy in s | 684, 33 | 186, 49 |
| 11 of 140 servers killed at 1,000 operations/s: the same | 498, 19 | 545, 20 |

So the gain in the worst 5 s is smaller than the single runs suggested. Those seconds now belong to the start and the catch-up, which do not yield. The price is
redundancy that returns 40% later on a machine without spare CPU, and so fewer faults in a random run, which waits for it.

All changes together, over the first 4 minutes of seed 9, one run each:

| Operations/s | GET p90 before and after, ms | Faults before and after |
|---|---|---|
| 13,000 | 2,605, 104 | 45, 42 |
| 16,000 | 5,702, 145 | 44, 29 |
| 17,000, on another machine | 3,359, 481 | 44, 42 |

**Wrong guess:** that 90% of the CPU at 10,000 operations/s leaves a sixth to spare. Batches grow with the load, and the same machines serve about twice that or more.

## Runs on separate machines

One schedule of 560 s at 10,000 operations/s ran three times: at 3411c3c (defects 3 and 4), 909d2cb (defect 5) and
515f654. Each time the history of 5.65 million operations had no violation, and every object returned to 14 fragments.
The last run had 143,873 refusals:

| Fault | Refusals | Account |
|---|---|---|
| Power loss of one storage machine, twice | 0 | |
| Power loss of 4, 24 s after the previous restart | 3 GETs | 5,000 keys were still unsettled, so a fifth server lacked some fragments |
| Power loss of a proxy | 1,459 | Its connections |
| Power loss of all 16, and twice of all 14 storage machines | 133,375 | From the loss until at most 1.1 s after the start command, or the client's timeout on a dead connection |
| 4 cut off for 15 s: both ways, outbound, inbound | 3, 41 and 62 GETs | Each began with 18,000 to 22,000 keys unsettled from the fault before |
| Split 7 to 7, a proxy on each side | 4,323 | Neither side has 10 servers |
| Split 4 to 10, a proxy on each side | 4,344 | All but 2 on the small side. Those 2 fit writes that the other proxy had in flight. |
| Clocks: proxies at ±10 minutes, 6 storage machines at ±2 days, 2 of them restarted | 0 | |
| 1 s after a split had healed | 3 timeouts | **Not explained.** The run before had 3 too. No request took the proxy over 10 s and no goroutine was stuck. The generator retransmitted 111,000 segments over all runs, so loss in the tunnels is likely. [Resends](resends.md) found another likely cause. |
| The final read | 260 | Connections that had been idle since the proxy's power loss |

The 109 GETs were matched to the backlog by time, not key by key. As a control, a fourth run (6c13f6b, 310 s) waited
for an empty backlog before each fault. It had no refusal with 4 full file systems, with 2 disks at 30 operations/s
beside a machine that lost 20% of its packets, or with 4 machines cut off of which 2 lost power. Its 41,216 refusals all
lie in the 4.4 s of a power loss of all 14.

## Left open

- A bucket or key operation can fail once with 503 on an idle connection to a control member that has lost power.
- Catch-up and repair cost round trips and CPU per partition. On 14 servers with 4,096 partitions, full redundancy
  returns 40 to 60 s after an outage of 15 to 25 s.
- A listing still waits the whole reply timeout for silent servers while a partition has fewer than 5 voters.
- The start and catch-up of four servers still take a third of a saturated machine for about 10 s. A probe is per partition, and scans are not batched.
- No run lasted the real reclaim age of one hour.

## Runs at 52c2d8a

Thirty minutes each on 8 cores; both passed. Two runs at 324634d were stopped after 25 minutes, without a verdict, for the fix in 4b36618.

| Seed | Faults | Permitted refusals | Longest time to voter, to redundancy | Generator late at p99, at most |
|---|---|---|---|---|
| 9 | 243 | 50,919 | 12.6, 50.0 s | 1.4, 5.7 s |
| 14 | 213 | 217,161 | 22.9, 56.6 s | 4.1, 6.6 s |

A request that is 10 s late fails the run, so 8 cores leave little margin. The 22.9 s was not traced.

## Punctual requests in a backlog

Two runs of 25 minutes with seed 7 [failed with 37 and 4 refusals](audit.md), through a proxy that restarted during a cut of 8 servers. The first 195 s of that seed
passed at a8f6fb7, with 2,862 requests shed from the backlog. A scripted run of four such episodes failed with 13, all in its first:

```sh
ecstore bench --cluster $CLUSTER --rate 4000 --duration 20s --mix get=76,head=4,put=12,tag=19,delete=1,put-if=4,delete-if=1 \
  --fault at=2s,for=7s,kind=kill,ids=proxy-0 --fault at=2.3s,for=7s,kind=cut,direction=out,servers=5 --fault at=2.7s,for=4s,kind=cut,direction=in,servers=3
```

Its history shows the cause. The 13 were changes, sent 1.3 s after the cut ended, at most 2 ms late, and refused in 2 to 29 ms. Their proxy then had 1,537 to 1,670 requests in flight,
of which 1,361 to 1,549 were late. The generator had caught up, but the backlog was now in the proxy, which shed it as [documented](../docs/design/admission.md#queues).
The checker permitted the refusal of a late request only, and no proxy can know which those are. The original runs saved no history, so their cause is inferred from the same signature.

| Option | Outcome |
|---|---|
| Shed only the oldest waiters | Not built. Those are punctual too at the end of a backlog, and refusing arrivals is cheaper. |
| Shed only above 2,048 waiters | Not built. That is the generator's connection limit, so it would fit a default to the test. |
| Permit every 503 for some time after an outage | Not built. It would hide a proxy that keeps refusing without a backlog. |
| Pair each punctual refusal with its own late request that the same proxy had in flight, and answered | **Chosen.** Exchanging the outcomes of each pair gives a history that the old rule permits. All 13 have such a pair. |

The new rule thus accepts histories that the old one failed. The run of 25 minutes was not repeated with it.

## The disk bound for small objects

`--workload atlas --keys 10000 --audit` failed without faults, at 2.1 to 2.3 times the coded size of 62 MiB. There were two causes, and no unbounded leak:
over six rounds of 20,000 changes, settled segments stayed at 72 to 74 MiB, and state logs took 31, 63 and then 69 MiB four times.

1. **The bound ignored the fixed cost.** 14 key states of 226 bytes are half of such a tile's coded size. The audit now also accepts the target for small objects, 6,500 bytes each above the coded size.
   From a mean coded size of 21.7 kB, which includes `tiles`, the bound is unchanged. Below that, it accepts disk use that the old bound failed. Adding the two terms would have loosened it for `tiles` too.
2. **The store missed that target too, with 8,500 bytes.** One checkpoint put all 2.2 MB of a server's states in one file, and its compacted prefix stayed. Compaction now finishes a file
   that ends within the checkpoint's limit. The same rounds gave state logs of 31, 38 and then 43 to 44 MiB, and about 5,900 bytes per object. The effect on write throughput was not measured.

Splitting a checkpoint over several files would complicate the retry of a failed write, and punching a hole would give a concurrent reader zeros. Neither was built.

Three runs of the command in a row then passed at 1.989, 1.980 and 1.743, each the first sample within the bound of about 2.01. The margin is small, because each server may keep 1 MiB of
garbage in its segments, which is 1,470 bytes per object at this size.

**Wrong guess:** samples of 13 to 23 times the coded size looked like a leak. They were taken 15 s after the load, and with the default timeout the rounds settled within 18 s.

The later runs are in [the journal of the audit](audit.md).

## After the correctness fixes

The documented 30-minute run at commit 39a73ae, on tmpfs and beside other work that saturated the machine, had 190 faults and 18 million operations. The history had no violation, and the audit passed.
The run still failed, with 758,482 refusals that no fault permits. They began before the first fault. It was not repeated on an idle machine.

The 25-minute run at commit b7f9d67, on 8 cores, had 160 faults and 6.3 million operations, no violation, and no refusal that no fault permits. The audit passed.
The run failed because the generator [did not restart a server](bugs/fault-run-takes-a-reused-pid-for-its-server.md) after 16 minutes, which also ended the faults.

A later 25-minute run of the command in [Testing](../docs/development/testing.md#longer-runs), on 8 AMD EPYC cores and reported in commit 977d577, had 6.3 million operations and 258 faults.
It had no violation, and no refusal that no fault permits. Servers voted within 12 s of a fault's end, and redundancy was full within 33 s.
Afterwards every object had 14 fragments, and the disks held 1.16 times the coded size.
