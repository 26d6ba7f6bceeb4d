# The cost of a message, and busy hosts

## Problem

An operation is about 14 requests and 10 replies. One connection to a [storage host](storage-host.md) limited 14 disks in one process to a half or a quarter of the
throughput of 14 processes. On 60 hosts an operation cost 730 to 930 CPU-µs, against a target of 400.

In a profile of `tiles` at saturation (197 µs on 16 vCPUs of an AMD EPYC, family 26), messages took:

| µs per operation | Proxy | Servers |
|---|---|---|
| Socket calls | 7.9 | 8.5 |
| Encoding and queueing | 9.5 | 4.9 |
| Frames, call tables and flush checks | 2.8 | 3.5 |
| Decoding, with its allocations | 2.9 | 8.8 |
| Coordinator and protocol | 12 | |

That is under a third of the total, and the rest of the servers' time is the engine and the scheduler. So the transport could give about a tenth.

## Method

Either the odd and even processes of one cluster ran different builds and swapped after each run, or all processes changed a setting every second by
the wall clock. The workload is `atlas` with 50,000 keys, unless stated otherwise. Differences below about 3% are noise.

## One busy connection

| Option | Outcome |
|---|---|
| A worker per disk behind the connection's reader | Not built: encryption, the TCP stream and the client's reader stay on one core each |
| A fixed number of connections per host | Not built: with 60 hosts it multiplies the packets |
| Split a connection by its reply rate, and merge it again | Chosen |

`dev --disks-per-host 14`, 1,024 clients, 16 vCPUs, alternating runs of 6 s:

| Split above | Operations/s | CPU-µs: proxies + servers |
|---|---|---|
| Never | 37,700; 38,100 | 104 + 95; 106 + 93 |
| **60,000 replies/s** | 76,800; 78,500 | 73 + 78; 75 + 79 |
| 150,000 | 80,200 | 69 + 67 |

The higher limit is cheaper, probably because fewer and busier goroutines keep their caches. But a slower machine had saturated one connection at 100,000 replies/s, and would never
split. In an earlier pair, with a limit of 30,000, one process gave 64,400/s at 177 µs and 14 processes 59,000/s at 182. One connection then gave 52,700/s with 20,000 keys.

## Cheaper messages

| Change | Proxy CPU | Server CPU |
|---|---|---|
| A fan-out goes to the pacing flusher under one lock. Call slots are allocated in sequence and prefetched. Late land replies, and commit replies after the quorum, are held. A server reads the clock once per 16 requests (1811530; 16 vCPUs) | -4.8%, -2.9% | -0.3%, +3.2% |
| One checksum per write; the queue's tail is prefetched; decoding in place, with inlined reads (52eff70; 8 vCPUs) | +2.9%, -0.3%, -2.1%, -3.1%, -3.2%, -1.8% | -6.7%, -1.1%, -4.9%, -0.3%, -3.1%, -3.5% |

The parts of a row are each below the noise, and were not timed apart in a cluster. In the profile, taking calls from their table fell from 1.9% of a proxy to 0.6%. `BenchmarkRevalidation`
took at best 236 ns before, 173 with decoding in place, and 155 with inlined reads too.

The first staging queue dropped a buffer above 1 MiB after each sweep. Under overload that was 60% of a proxy's garbage, so those buffers are pooled.

Not built, because the profile bounds their gain:

| Design | Bound |
|---|---|
| Confirms inside other requests | They cost about 11 µs, of which framing and queueing are 2. Each still needs its key's lookup and its record. |
| A compact "still current" reply | A vote is already held undecoded until its quorum. Decoding all held replies is now 1.1% of a proxy. |
| No reply to an ended operation | The server cannot know that in time. The proxy already skips the decoding. |

## Sweep intervals

| Setting | 1,024 clients: operations/s, CPU-µs | At 50,000/s: CPU-µs, GET p99 in ms |
|---|---|---|
| Half the interval | 73,100, 151 | 216, 17.1 |
| **Unchanged** | 73,400, 152 | 212, 13.9 |
| Twice | 74,900, 149 | 211, 14.4 |
| Four times | 67,300, 159 | 202, 18.1 |

**Wrong guess:** that larger batches would remove the difference between those columns. It is mostly in the servers, whose commit interval also follows the load.

With one proxy on `tiles` at 42,000/s, a limit of 0.7 ms instead of 1.5 lowered GET p99 from 11.9 to 7.8 ms in one run. The commit "Lengthen sweeps beyond 0.6 ms only while replies are slow"
followed, and was reverted: four further runs gave 16.5, 10.7, 34.0 and 33.8 ms with it, and 13.7, 9.4, 32.0 and 32.6 without. In the first run, three goroutines per sweep gave 11.2 ms,
`time.Sleep` instead of the timerfd 11.6, and hedges after 2 median latencies instead of 4 gave 11.9.

## Many hosts at a low rate each

One host with 14 disks on 4 cores of its own, at 2,000 operations/s from 8 proxies with TLS and sweeps of 2.5 ms, costs 532 µs, like the 567 of the 92 machines. One proxy on 4 cores at
3,500/s costs 275, against 248 there.

| Share | Host | Proxy |
|---|---|---|
| RPC sockets and TLS | 15% | 23% |
| Scheduler and monitor thread | 10% | 22% |
| Handling requests or replies, with cold caches | 29% | 12% |
| Writing and syncing the log; applying changes | 17%; 7% | |
| Checkpoints and index compaction, just after a load | 19% | |
| HTTP, S3 and starting operations | | 39% |

So a transport that cost nothing would leave over 550 µs. The target of 400 needs warm caches, which means fewer and busier processors:

| Setting | Host: CPU-µs, GET p99 in ms | Proxy: the same |
|---|---|---|
| Unchanged | 479, 5.1 | 287, 5.5 |
| Sweeps of 5 ms | 477, 7.0 | 225, 7.8 |
| 2 processors | 481, 5.6 | 252, 5.1 |
| 1 processor | 353, 47 | 193, 6.6 |
| All disks of the process commit at the same instants | 518, 4.8 | |

The host's figures vary by 10% with the checkpoints that fall into a second. None of these was adopted: each trades latency, or the room for a burst, for CPU time that is otherwise idle.
Aligned commits gave -5% and +2% in another run, on 14 hosts that shared 8 cores.

## `dev --nodes 600`

Sockets were 4% of the servers there. The rest was 10,000 syncs per second, and a checkpoint of each store at least every 5 s, with its own syncs and index file. A store that is active but not busy now
waits 35 to 60 s. `dev` gives the servers 4 GiB of cache instead of 1, because a cache of 1 MiB forces the checkpoint anyway, and 6,000 syncs per second. One run each:

| vCPUs, offered rate | Checkpoint interval | Cache, MiB | Commit interval, ms | Answers/s | CPU-µs |
|---|---|---|---|---|---|
| 8, 10,000/s | 5 s | 8 | 60 | 4,950 | 1,220 |
| | 35 to 60 s | 1 | 60 | 5,230 | 1,189 |
| | 35 to 60 s | 8 | 60 | 6,590 | 909 |
| | 35 to 60 s | 8 | 120 | 9,750 | 574 |
| 16, 25,000/s | 35 to 60 s | 6 | 60 | 21,000 | 550 |
| | **35 to 60 s** | **6** | **100** | 23,900 | 493 |

With 56 disks in 14 processes at 6,000/s, checkpoints were only 2% of the servers, and postponing them changed nothing: -1.0%, +1.2% and +1.8%.

With these defaults and the engine of 607a23c or later, 16 vCPUs and 100,000 keys held 20,000/s for 20 s without a refusal, at a GET p99 of 26 ms and 575 µs. Of 30,000/s they
answered 29,100, at 408 µs, and shed only changes. 40,000/s on 32 vCPUs was not run.
