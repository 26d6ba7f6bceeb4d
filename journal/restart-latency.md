# GET latency through restarts

## Problem

With 4 of 14 servers killed and restarted at 44,000 operations/s, GET p99 was 67 to 71 ms against 5. Most of it was one
spike, 5 s after the restart. With 50 of 600 servers it was 2.2 to 2.7 times the healthy value, at the same moment.

## What the profile showed

`perf record -a -g` of a whole cluster on 8 cores, with a quarter of the keys at 5,000 operations/s. For a second, code of
`internal/storage/repair` went from 0.1 to 2.2 cores, 3.3 CPU-seconds in all for 101,000 scan entries and 2,000 surveys.

- All 128 partitions of all four servers began catch-up at the same instant, 16 steps at a time, and each source ran 16
  scans on 4 processors. Repair followed at once.
- A third of that CPU was allocation, half of which was the first touch of huge pages (6 ms each here, see
  [the heap](go-heap.md)). A storage server allocates little otherwise, so the garbage also started collections on sources and
  restarted servers alike, with marks of 50 to 70 ms on 32 cores.
- Every probe took a barrier, which stops the admission of changes and syncs the waiting confirms. With a server down,
  14 servers send up to 23,000 probes every 2 s, and all partitions did so on the same tick.

The guesses about the proxies were wrong: requests per read rose only during the spike, as its effect, and nothing
happens when the servers become voters with fragments still missing.

## Options

| Option | Outcome |
|---|---|
| Limit the entries per second | Not built. The feeds grow while catch-up runs, by up to 160,000 entries/s here, so a fixed rate that is gentle after a restart never ends after a long outage. |
| Sources skip complete states that the present boot has acknowledged | Not built: a new consistency rule, and a gain only if keys are overwritten every few seconds |
| Spread the partitions over one deadline, and their passes over one interval (f1bd40d) | Chosen. The rate follows the amount of work, and a large catch-up loses at most 5 s. Voting takes 10.3 s instead of 6.4, so a server without clients does not do it. |
| No barrier for probes, pages allocated once (a670b9f) | Chosen |
| No goroutine per call, and probes answered inline (1ed330a) | Chosen; its gain was within the noise of the 8-core machines |
| One entry for a key in both the backlog and the feed (b3cd223) | Chosen: half the entries after an outage, see [a large server](large-server.md) |
| Slots probe in turn (a6d54d5) | Chosen, see below |

On 8 cores, of which 14 servers use 5 at 4,000 operations/s, with a healthy p99 of 25 to 45 ms at the time, GET p99 over the run was
114 and 173 ms with the spreading, and 88 and 79 ms with a670b9f too (two machines, one run each). Those machines show where
CPU goes, and little about latency.

## Results on 32 cores

`tiles` at 44,000 operations/s. GET p99 in ms over a run of 20 or 30 s, and in its worst 250 ms; the healthy intervals of the new
versions have 4 to 6 ms. One run per value. The old version's run with the long outage had five times the steal time of the new one's.

| Fault | Commit | GET p99 | Worst 250 ms | Write p99 | Voters, redundancy |
|---|---|---|---|---|---|
| 4 down for 1 s, later 3 paused for 4 s | d0d3971 | 51 | 136 | 74 | 6.4 s, 14 s |
| The same, two runs | 1ed330a | 6.3, 6.6 | 14, 22 | 17, 18 | 10.3 s, 13 s |
| The same under `perf record` | 1ed330a | 12 | 52 | 28 | 10.3 s, 14 s |
| 4 down for 10 s | d0d3971 | 153 | 241 | 179 | 6.8 s, 18 s |
| The same | 2d4f1fb | 5.2 | 9 | 16 | 10.2 s, 16 s |
| 4 wiped | 2d4f1fb | 6.2 | 51, while the directories are deleted | 62 | 10.5 s, 22 s |
| 3 lag for 5 s, later 3 paused for 6 s | 2d4f1fb | 5.5 | 22, when the paused ones resume | 19 | 16 s to redundancy |

Three alternating runs of d0d3971, a6d54d5, and a6d54d5 without the spreading were meant to confirm this and to give the spreading's own
gain. They show neither. After the first run (d0d3971: 9 ms healthy, 203 ms with the restart), the host took a quarter to a third of the
machine's CPU time, and healthy runs of every version reached 17 to 565 ms. With the restart, d0d3971 then had 737 and 463 ms, a6d54d5 had
3,195, 148 and 766, and the version without spreading 3,047, 106 and 541. The 3,195 ms began 0.6 s into catch-up, and the next healthy
run was saturated too, so the steal time probably began there; that is not proven.

## Large clusters: everybody probes

140 servers on 8 cores at 1,000 operations/s, with three racks (10 to 12 servers) down for 1 s, still had the spike. The first guess
was that the restarted servers were below the 50 requests/s that turned the spreading on. The threshold is now 10, which changed
nothing. The spike began 5 s after the *kill*: the keys that the servers had missed came of age on all their peers at once, and each
probed all 13 slots to learn its rank, over connections that did not exist yet.

Slot *k* of a partition now waits *k* more seconds before age alone makes it probe. Work that only that server can do is not delayed.

| Alternating runs: GET p99 in ms | Before | After |
|---|---|---|
| Spreading and cheaper scans (7272040 against 2d4f1fb) | 1,131, 1,352, 680 | 367, 893, 346 |
| Probing in turn alone | 827, 672, 832 | 136, 373, 194 |
| All changes, on another machine | 1,131, 1,032, 2,032 | 371, 197, 1,311 |
| Probing in turn alone, 14 servers on 8 cores, 4 restart | 16, 11, 10 | 15, 9, 14 |
| The same, 3 paused | 64, 66, 84 | 156, 51, 61 |

The old version took up to 23 s to vote with 140 servers, and the new one 10.4 to 10.7 s.

## Hosts with several disks, and many keys

With 50 of 600 servers, GET p99 was 257 ms in the second of their return and twice the healthy value for 10 s. The suspects were the allocations of
catch-up and TLS handshakes. Two profiles named other causes first: `perf record` of 14 servers on 16 cores with 400,000 keys at 20,000 operations/s,
and Go profiles of 14 hosts with 10 disks and 2 cores each.

| Finding | Change | Effect by itself |
|---|---|---|
| While any partition is degraded, the monitor asks for a health report every second. A report polled each backlog six times, although only a write in flight can end meanwhile. That was 21% of a host's CPU, and the delays caused more incomplete writes, which kept the cluster degraded. | A slot whose oldest key is older than a second is examined once | 9.8 to 4.2 CPU-s of 53 in the restart of 4 |
| A scan read each state record twice, for the key and for the state | Once | Not measured apart |
| Ten disks run up to 160 scans on 4 processors. Go has no priorities, and with no idle processor it polls the network every 10 ms. | One permit per four processors, for all disks of a process | See below |
| The first disk to finish its replay served reads while nine others took every processor. A late whole copy marks no server as slow, so those reads waited for their hedges. | The disks open their ports together | See below |
| Each pair of disks made a handshake, of which nine in ten were merged at once | A dial waits for one in progress to the same machine | Handshakes took 0.61 CPU-s of a returning host, then 0.26 |
| Each server probed 13 peers for each partition | One reply lists all partitions that are not ready. Keys that wait for a server are listed every 4 s. | With 410 slots per server, segments per operation in the 10 s of catch-up fell only from 55 to 49, against 25 to 30 when healthy. The rest is inventory queries. |

A permit for computing cannot be held across a read of a cold disk, and Go does not tell when a goroutine blocks. So it expires after 4 ms, about the time of a
page from memory. Taking it again after the expiry was rejected by arithmetic: a whole host would read keys at a queue depth of 1.

The 14 hosts at 6,000 operations/s, one run each. The hypervisor took 10% to 40% of their CPU time, so only the first column is a clear result.

| GET p99 of each second, ms | No fault | First 5 s of a returning host | Next 15 s |
|---|---|---|---|
| Before | 30 to 900, every third second; it never left the degraded state of its preload | 170 to 800 | 50 to 430 |
| The first five changes | 14 to 42 | 71 to 103 | 35 to 88 |
| All six | 16 to 42 | 84 to 126 | 35 to 124 |

So the sixth shows no gain in latency there. It stays for the packets: by count it removes about half of the messages of a degraded cluster.

14 servers on separate machines, 400,000 keys, 12,000 operations/s, 4 down for 5 s: GET p99 went from 15 to 20 ms to at most 44 before, and from 10 to 17 ms
to at most 35 after. On one machine of 16 cores that other work also used, the worst second was 289 ms before and 152 after, and the healthy seconds varied from 5 to 88.

## Millions of keys

With 3 million keys at 40,000 operations/s, 4 restarts raised GET p99 from 5 to 31 ms. Reads [wait for processors in general](rebuild-rate.md#what-the-clients-wait-for), so the
changes remove work. [One feed](catch-up.md#one-feed-instead-of-five) and [direct rebuilds](rebuild-rate.md#direct-rebuilds) came first. The CPU times below are from one profile each of
3 servers paused for 6 s, on 16 cores at 20,000 operations/s, unless stated.

| Finding | Change | Effect by itself |
|---|---|---|
| Two servers queried every missed key while the restarted ones were about to adopt it | They wait 10 s longer (365bdff) | With direct rebuilds, answering queries after 4 restarts on 8 cores took 0.2 CPU-s instead of 0.7 |
| Every server read each missed key in every pass | A cursor over the settled records (6080260) | **Little:** listing still took 5.0 of 16 CPU-s. Handoff fragments and stale table entries stop a cursor. |
| | The listing omits settled records by their table entries (0d303d0) | 2.5 CPU-s instead of 4.7 |
| A query read and sent 14 equal states | It names the state (0d303d0) | 1.7 CPU-s instead of 3.0 |
| All passes on standby fell into the same two of four seconds | Each has its own phase (0d303d0) | Their CPU time is even |
| All servers built their health reports at once | The monitor spreads its probes | Not measured apart |
| Each published incarnation made every process write its copy of the map, and every disk pass over all partitions | Only a new map does (edcb2ce) | The writes were 105 CPU-ms for one host of 14; not measured apart |
| Suspect: reads of whole copies from a server that has just returned | Avoid it for 9 s | **None**, and not committed. With one proxy of each kind and 140 servers, the p99 of the first 2 s was 27 against 24 ms, and 61 against 61. |

GET p99 in ms on `atlas`, with the faults of `scripts/run-benchmarks`. The rest of the system also changed between the two commits.

| Cluster | Commit | Healthy | 4 restart | 3 paused | 1 wiped |
|---|---|---|---|---|---|
| 16 cores, 20,000/s, 500,000 keys | ebf5e02 | 11.3 | 23 | | 46 |
| The same, 600,000 keys with a median of 600 bytes | edcb2ce | 10.2, 7.1, 12.5 | 5.5, 4.9, 11.7 | 10.2, 7.4, 9.7 | 7.7, 7.1, 11.7 |
| 8 cores, 7,000/s, 1.8 million keys of 100 bytes | ebf5e02 | 9.2, 91 | 24, 142 | 16, 53 | 45, 53 |
| | edcb2ce | 11.5, 9.0 | 23, 13 | 17, 21 | 19, 16 |

Other work shared the 16 cores' machine, and their healthy run directly follows the load, which flatters the ratios. In the quietest run, single seconds had 2 to 3 ms before the
restart and 5 to 8 during catch-up. On 8 cores the worst seconds of the new commit are those in which the four servers replay their logs on 8 threads. No run had a refusal.
The wiped server with 1.8 million keys was whole after 48 and 45 s, against 116 and over 120 s; the load ended after 12 s. The second run of ebf5e02 was on a busy host.

With 140 servers on 14 hosts, TLS and 2,000 operations/s on 8 cores, one host was down for 3 s. The commits alternated:

| | Healthy | With the restart | The second of the return |
|---|---|---|---|
| ebf5e02 | 6.8, 5.2, 4.1 | 47, 31, 36 | 55 and 61 in the first two |
| edcb2ce | 1.4, 2.5, 1.8 | 13, 16, 8.2 | 32, 22, 11 |

That is still five times the healthy value or more. The work there is per partition and not per key, and all hosts share the 8 cores.

## Open

- On one machine the permits bound each process, and not their sum.
- The cause of the spike in the second of a host's return was not isolated.
- Two servers query the inventory of every key that a down server has missed, although they can only confirm that it is missing.
- With 410 slots per disk on 2 cores, a host sometimes needed 25 to 30 s to vote instead of 10 (35 to 40 before). One cause was found by reading: each of 16 concurrent scans that met one stall doubled the delay of all steps,
  which reached 10 s at once. Overlapping scans now double it once. On 4 idle cores both the old and the new build vote after 10.4 to 10.7 s, so that run shows nothing about the fix. The new build's GET p99 there is 19 to 23 ms, against 74 to 130.
