# CPU and garbage per request in the proxy

## Problem

`tiles` held 70,000 operations/s within the latency limit and saturated at 95,000 to 100,000, at 217 CPU-µs each: 123 in
the proxies and 95 in the storage servers. [Event loops](proxy-loop.md) had not helped. The profile was flat, but its
self time was in first touches of memory that another processor had written last: a connection's queue, its call table,
and an operation's state, which up to 28 replies moved between 14 reader goroutines. Each request also left 1.3 KB of
garbage, and a [collection](go-heap.md) stops a proxy for 30 ms.

## Method

One cluster runs the old binary in one proxy and the new one in the other, so that both see the same noise. The figures
are CPU-µs per operation in one 8 s run, near saturation on 16 vCPUs of a busy AMD EPYC (family 26). The same binary on
both sides gave 161.5 and 155.4, so a difference below 4% proves nothing.

## Changes

| Change | Commit | Old, new | Kept |
|---|---|---|---|
| HTTP by raw system calls; a read deadline stays for 1/16 of its timeout; pooled head parsers; recycled head strings; no heap copy of a read's assessment | e0afa8d | 155.6, 145.3 | Yes |
| A fan-out prefetches all its queues, then fills them; one lock for 32 replies; short replies wait for their quorum; equal markers are decoded once | e66fa1a | 134.4, 126.4 | Yes |
| Profile-guided optimization, from a profile of both roles | Not committed | 156.4, 154.3; storage servers 216.3, 219.4 | No: no gain, and it doubles the build time |

The parts of a row were not timed separately. In the profiles, queueing a message fell from 6.5% of the proxy to about
3%, and receiving replies from 24% to 19%. Garbage fell to about 400 bytes per operation, a sixth of it a matrix that the
Reed-Solomon library allocates on processors with GFNI.

- **Holding replies.** No operation can progress before 5 read replies or 10 write replies. Until then a reply of up to
  115 bytes is copied into the `Run`, which costs two cache lines instead of about twelve, and the last one runs the state
  machine for all. To the protocol this is a network delay, so no rule changed. An error, a long reply or the hedge timer
  ends the wait.
- **Recycled head strings** are unsafe for a handler that keeps one, so only GetObject, PutObject and PutObjectTagging
  opt in. A head of any other request gets new memory.
- **Not built: a batched "still current?" message** for cached reads. They are 4 of an operation's 15 messages but the
  cheapest, about 27 µs on both sides together, and half of that at best for a second read path.

## Tag commits without the marker

A tag commit carried its version's marker, which every server decoded, allocated and logged, and nearly always had
already. Since aaf90db the commit has only the state ID and the tags. A server that lacks the version ignores it, its
reply shows that, and it gets the whole state. Servers that are slow or catching up get that at once. Decoding requests
fell from 5.7% to 3.5% of the servers' profile; this was not timed by itself.

## Longer sweeps, more processors

With all of the above and the store of d41b05c, on 32 vCPUs of a quiet AMD EPYC (family 25). One 7 s run each, and the
host took 7% of the first row's CPU time and 3% of the second's.

| Build | Saturation | CPU-µs there | GET p99 at 112,000/s | At 100,000/s | At 56,000/s |
|---|---|---|---|---|---|
| Before (65959e1) | 89,400/s | 221 | Not held | Not held | 26.6 ms |
| After | 111,000/s | 189 | 45.6 ms | 16.9 ms | 5.2 ms |
| After, 11 processors per proxy instead of 8 | 116,200/s | 185 | 13.1 ms | 13.1 ms | 5.1 ms |
| After, sweeps up to 1.5 ms apart instead of 0.8 | 124,900/s | 171 | 10.9 ms | 8.9 ms | 4.6 ms |

The guess was that a longer sweep would trade latency for CPU. Near saturation it lowers both, because the latency there
is queueing for processors. The limit is now 1.5 ms.

The processor counts of `ecstore dev` were then compared at 779f124, two interleaved 8 s runs each at 112,000/s:

| Per proxy, per storage server | `tiles` GET p99, ms | CPU-µs | `contended` completed, thousand/s |
|---|---|---|---|
| 10, 4 | 18.4, 18.3 | 188, 189 | 102, 108 |
| 10, 2 | 13.1, 12.3 | 184, 181 | 106, 111 |
| 8, 2 (kept) | 16.8, 10.9 | 181, 176 | 105, 112 |

## What remains on `contended`

Near saturation a proxy spends 28% in receiving replies (5% in the read's state machine, 3% decoding), 14% writing responses,
8% in sweeps, 6% in the scheduler and 6% reading requests. The storage servers spend 16% on changes, 11% on reads, 18% in
writing and syncing the log, and 15% in the runtime's monitor and scheduler. A system call for each redundant commit, 3.6% of
their profile, was the only item that stood out, and is gone.

## Removal of the client's prefetching

The prefetching of queues, call tables and receivers had never been timed by itself, and needed a two-phase send and unsafe addresses.
65cd8c8 still has it. The two proxies of one cluster ran the builds with and without it, and swapped places after each of four 8 s runs of
`tiles` at 10,000 operations/s (5,000 keys of 4 KiB, 4 threads per proxy, 32 vCPUs at a load average of 70).

| | Proxy CPU-µs per operation |
|---|---|
| With | 167.5, 186.1, 216.5, 183.8 |
| Without | 168.9, 187.3, 218.8, 186.1 |

The difference of 0.6-1.3% always has the same sign, but is below the 4% that this method resolves, so the code was removed. It was not measured
near saturation. The server's prefetching for a batch of requests stays: it gained 13% [by itself](storage-hot-path.md).

## Small removals add up

Held replies, the prefetching, recycled head strings and the servers' aliased keys were each removed as within the noise. Afterwards, with a new
engine and [whole copies](whole-copies.md) too, `tiles` at saturation cost 203-204 CPU-µs against 175-178 for 47b30e3 (222 in one disturbed run), 10 more in
the proxies. The earlier comparisons had run far below saturation, where wake-ups hide cache misses. Two were repeated with 1,024 clients and both designs in one cluster:

| Change | CPU time without it, relative to with it | Kept |
|---|---|---|
| Held replies with the receivers' prefetching. A long reply, such as a whole copy, now overtakes the held ones. | Proxy: +3.3%, +7.6%, +6.3% | Yes |
| Request keys from an append-only arena (3546800), which has none of the risk of aliasing | Servers: +0.1%, +1.0%, +0.7%, +0.3% | No |

The profile had charged 4 µs to the allocation of keys, so the second result was a surprise. The likely cost is the first touch of new memory, which an arena has too.
The gap is not closed. With held replies, and with the fair queues and hedge budgets that were added meanwhile, three alternating runs gave:

| CPU-µs, 1,024 clients, 32 cores | 47b30e3 | Then |
|---|---|---|
| `tiles` | 242, 188, 196 | 212, 218, 216 |
| `contended` | 244, 192, 182 | 228, 233, 228 |

The proxy's profile is flat: system calls take 28%, and no function of the project more than 1.2%. Its cache takes 2.5% with 20,000 keys.

## A search for the rest of the gap

**Roofline.** An `atlas` operation is about 14 requests, 10 replies and one HTTP exchange. Encoding and decoding a request and its reply takes 0.35 µs
in a loop, so 5 µs per operation. Socket calls take about 26 µs in the proxy. The measured 220 µs, half on each side, are thus mostly cache misses and wake-ups,
and no function of the project has more than 2% of a proxy. At 100,000/s with 500,000 keys, 6 of 32 processors were idle while threads waited in the kernel's
run queues for 7 seconds per second.

The first five rows compare proxies of one cluster under 1,024 clients. The others are one or two runs of 4 to 20 s each, in turn on one cluster with 32 cores.
None of these changes is committed, except the last.

| Change | Result |
|---|---|
| The fan-out prefetching again, with the channel's counters on their own line | Proxy CPU -0.6% on 32 cores, -1.0% on 16, +0.8% and -0.6% on 8 |
| The program's text in huge pages, by `mremap` | -0.5% and -0.6% on 8 cores, +0.6% on 32 |
| The cached state in the pooled call, and prefetching of its blocks | -0.4% |
| With that, prefetching the whole 5.5 KB operation before its last reply | +1.4% |
| A `codec.Reader` with an offset, whose fixed-size reads are inlined (microbenchmark only) | 361-425 ns against 333-388 |
| The pooled state and recycled head strings together | Collections every 12 s instead of 5 at 90,000/s. GET p99 at 45,000/s: 6.2 and 5.4 ms against 6.6 and 6.5. Too little for aliased strings |
| No batching by reply latency | GET p99 at 45,000/s 5.3 ms against 5.8, within the noise. **Wrong guess:** it was the suspect for the tail, but 16 frames take less than its 1 ms minimum on busy links |
| Sweeps twice as frequent | The same p99 at 45,000/s, and 41-53 µs more |
| 12 processors per proxy, 4 per server | GET p99 at 100,000/s of 27 and 36 ms, against 13 and 19 |
| Scheduler slices from 0.1 to 20 ms, by `sched_setattr` | 13.5-16.9 ms, against 12.2 and 16.6 |
| Each role or process on its own cores | 19-22 ms. Run-queue waits leave the proxies, and grow in the servers |
| All 14 disks in one process | 19,600/s instead of 84,000: one goroutine on each side handles a whole connection |
| No clock read for a flush that is already due (a server made one per request) | Kept, since it only removes work; not timed by itself |

A new cluster gains about 15% over its first two minutes, which is more than any row, so only adjacent runs can be compared. Confirms inside other
requests were not built: queueing them is 1.5% of a proxy, and the servers' work in applying them would stay.

**Open at that time.** `tiles` costs 14% more than in 47b30e3, in both roles. `atlas` at 90,000/s collapses with 8,192 connections, while a run with 2,048 completed that rate
at a GET p99 of 43 ms. The proxies then exceed their memory limit, so continuous collection is the suspect. With 1 million keys at 31c04a6 it did not recur, even at
120,000/s, where collections came every 2.7 s. `wide` has a write p99 of 440-660 ms instead of 21, also at that commit; the pacer of uploads is the untested suspect.

## Garbage and first touches, again

The collapse with many connections is explained in [http-workers.md](http-workers.md). Together with its workers, these changes were timed only as a group:

- A strict head parser instead of fasthttp's, which needed as much code around it. `FuzzReadHead` compares it with net/http.
- The head of the three frequent operations is recycled, for the third time. It was a quarter of the garbage, and nearly all of a refusal's. Builds with the race detector poison it.
- A read keeps its copy of the cache entry in the pooled call. A change does not, because a commit may outlive the call.
- The cache's index is an array of chains instead of a map, and the state and blocks of an entry are prefetched together.

| Side by side, 16 cores, 1,024 clients, four runs of 4 s | Before | After |
|---|---|---|
| `atlas` with 50,000 keys, proxy CPU-µs | 78.2, 91.6, 78.0, 83.9 | 76.1, 85.3, 76.3, 81.8 |
| `tiles` | 95.3, 94.6, 93.7, 110.1 | 91.9, 91.5, 91.6, 105.3 |
| Garbage per `atlas` operation | 1,250 bytes | 520 bytes |
| GETs above 10 ms inside the proxy at 35,000/s, one run each of `atlas` and `tiles` | 1.2%, 2.8% | 0.5%, 1.2% |

Afterwards a tag update stopped copying the cached bytes, which was 1.3 to 1.9% of the profile. These were tried and removed:

| Change | Result |
|---|---|
| Prefetching the stack, request, worker and connection when a read wakes | 0.8 to 1.3% less CPU at saturation |
| One round of reads per key instead of two | Rounds per GET on `tiles` fall from 0.81 to 0.75 at saturation, and from 0.97 to 0.93 at half of that. The same CPU, and a higher mean latency in four runs of six. `atlas` has 0.92 |
| A goroutine that prefaults 12 MiB ahead of a growing heap | Slightly fewer GETs above 5 ms in most runs (4.2% against 4.7%), and only until the heap has grown |

What remains of a proxy on `tiles`: 17% in the response's one `sendmsg`, of which half is the client's receive path on loopback; 4% in one `recvfrom` and the poller;
about 40% in RPC and the protocol; 6% in the scheduler; 5% in the cache; 5% in parsing and authentication. Entering a system call and finding its descriptor is a
tenth of its cost, which bounds the gain of io_uring at about 2%. The remaining garbage is mostly the Reed-Solomon library's matrix, decoded markers, metadata strings and keys.

## After the reservation round

`tiles` with 1,024 clients cost the proxies 155 CPU-µs per operation on 32 vCPUs (AMD EPYC), and about 100 on 6 vCPUs of an Intel Xeon.

**Wrong guess: many cores add lock contention, spinning or collections.** The profiles of the two machines have nearly the same shares, so everything is slower
by about the same factor. Cache misses and shared hardware threads are the likely cause, which was not measured.

| Share of a proxy's profile | 6 vCPUs | 32 vCPUs, with the first three switches below |
|---|---|---|
| Socket calls, `ppoll` and `ioctl` | 26% | 31% |
| Of those, writes to clients | 14% | 18% |
| Delivering replies, with the state machines and probes | 29% | 27% |
| Scheduler | 3.6% | 7.1% |
| Locking mutexes, nearly all without contention | 1.5% | 2.2% |
| Copies | 4.3% | 4.0% |
| MD5 | 3.8% | 2.3% |
| Allocation | 1.9% | 1.9% |

The first cluster on a new virtual machine spent another 6% on first touches of its heap, and reached only 54,500 operations/s. Such a run is not comparable.

Switches removed one suspect after the other on the 32 vCPUs, in two runs of 6 s each. Each row includes those above it.

| Change | Thousand operations/s | Proxy CPU-µs |
|---|---|---|
| None | 54.5 (first cluster), 71.7 | 189, 156 |
| Uploads up to 128 KiB never leave the lane of reads | 65.2 (second cluster), 71.9 | 163, 155 |
| Raw `ioctl` calls | 72.7, 70.9 | 152, 156 |
| Reno instead of BBR for the clients' sockets (not kept) | 71.6, 71.2 | 156, 157 |
| No probe of the client (unsafe) | 76.0, 72.6 | 140, 145 |

The probe thus costs 9% of a proxy. Half of that is its two segments, which its guarantee needs.

A count of the replies by round showed that the reservation had defeated the holding of replies. Only a third of the commit replies of a tag update were held, instead of 12 in 14.
The timer that polls the probe released them, and made the operation count as having slow servers. These changes followed. Each ran side by side with its predecessor on the
6 vCPUs, for 13 s in each of the two positions. This method resolves about 2%, so **none of them has a proven gain in CPU time by itself.**

| Change | Proxy CPU-µs without, with |
|---|---|
| The probe's timer leaves commit replies held | 101.4, 100.5; 99.4, 99.1 |
| Under load, the last four replies to a reservation wait for that timer instead of polling the probe | 98.4, 96.1; 91.6, 91.9 |
| Successive replies share an equal `Consensus`. Garbage per operation fell from 2,500 bytes to 1,350, including the growth of the pools | 105.9, 107.4; 82.4, 81.4 |
| A poll is one raw `ioctl`, and checks for a FIN only once the probe is acknowledged | 91.8, 91.2; 80.4, 78.1 |
| Replies to lands wait for all 14, and the `Cluster`'s constant fields have their own cache lines | 83.2, 81.8; 121.9, 122.9 |
| All of them, and the next one | 110.5, 110.0; 113.6, 113.2 |

**False saturation.** On loopback, 8 to 13 of about 45,000 uploads found more than 64 KiB unsent on a connection, up to 6 of them in a row. Each such upload moved all those above 8 KiB
to the unbatched lane for 5 s. A proxy that was forced into that state took 112.5 CPU-µs, beside 102.7 for one that never entered it (one run). The last change ignored a backlog
if fewer than 1 in 64 of the uploads of the last quarter second found one. Requiring several in a row was not built, because on a slow link each further upload delays the reads.

**Result.** All changes together ran against 8bbb121 on the 32 vCPUs, for 6 s each time. The host withheld processor time in all but the last pair of whole clusters.

| | 8bbb121 | With all changes |
|---|---|---|
| Alternating clusters, thousand operations/s | 50.6, 61.9, 69.1 | 57.5, 70.3, 69.0 |
| Their proxy CPU-µs | 171, 165, 157 | 163, 151, 154 |
| Their proxies' peak resident MiB | 987, 1,002, 1,104 | 784, 877, 860 |
| Side by side, proxy CPU-µs, in alternating positions | 253.2, 172.5, 182.8, 168.8 | 260.8, 167.0, 183.9, 163.1 |
| Bytes allocated per operation there | 5,027, 3,208, 4,582, 3,412 | 4,686, 1,955, 3,080, 2,195 |

The position of a proxy mattered more than its build, and the mean difference in CPU time is below 1%. The held replies and a rule against false saturation entered the product [later](batching-by-load.md).
Commit 96cfafa has the shared `Consensus` alone, and its parent has all the changes. Both are in the history but not in the tree. On the 6 vCPUs, all changes together also lowered a proxy's
CPU-µs with one client (556 and 555 to 536 and 499) and at 2,000 operations/s (539 and 499 to 496 and 473). That was not repeated on an idle machine.

A large gain needs fewer messages or no probe, since no single cost of the proxy's own code is large.
