# Many connections: the cache's copy, a pool of workers, and TLS buffers

## Problem

`atlas` with a full proxy cache collapsed at 90,000 operations/s over 8,192 connections. A proxy spent 160 CPU-µs per operation
instead of 110 and reached 1,824 MiB, against a limit of 1,536. The suspects were the stacks and buffers of the connections.

## Method

Unless stated, one virtual machine with 8 AMD EPYC cores (family 26) holds 14 servers, 2 proxies and the generator. 150,000 keys of 10 KiB with
a read skew of 0.1 fill the default cache in ten seconds. "Side by side" means one build in each proxy of one cluster. That resolves about 1%,
but fails in overload, where the generator's connections gather at one proxy.

## The cause of the collapse

**Wrong guess: collections run continuously because stacks fill the heap.** 16,000 and 19,000 clients cost 40% more CPU per answer, but gave at most one
collection in 2 s, and 1,518 MiB. The stacks were only the trigger. When the heap has less than 64 MiB of headroom, the cache yields memory. A shard
returned it by copying its remaining entries to new pages, and since shards are kept even, all did so together: a gigabyte of allocation in a full heap.

A shard now moves only the blocks of its last pages into free blocks, and allocates nothing. Side by side, 1,024 clients beside 17,000 stalled uploads, one run of 9 s:

| | CPU-µs | Garbage per operation | Collections | Peak resident size |
|---|---|---|---|---|
| Copy | 163 | 12.9 KB | 13 | 1,786 MiB |
| In place | 106 | 1.8 KB | 2 | 1,491 MiB |

## Workers instead of a goroutine per connection

Client sockets have their own epoll instance, and a connection with input goes to a queue that a stack of workers serves. This was expected to save 10% at any load,
through warm stacks and the `recvfrom` that always returned `EAGAIN`. **It saved 0 to 3% with 1,024 clients,** because a request is suspended for milliseconds anyway, and
the second `epoll_pwait` and the handover cost most of what the read did. With 1 to 64 clients it costs 3 to 5% more CPU, at the same or lower latency.
2 MB objects are unchanged. It is kept for what happens with many connections:

- A backlog is a queue of pointers, not 10,000 runnable goroutines. Refusals run one after the other on one stack.
- The runtime's poller returns 128 events at a time in order of arrival, so a server's replies used to wait behind every pending request.

Three alternating runs of 8 s, each build with its own generator. The new build has every change of this entry, and also cheaper RPC and storage, so only the trend within a column is theirs.

| Thousand answers/s; proxy CPU-µs per answer | Before (ebf5e02) | After |
|---|---|---|
| 1,024 clients | 32.4, 39.7, 30.4; 87, 72, 93 | 34.3, 37.0, 33.1; 75, 74, 82 |
| 60,000/s offered over 4,096 connections | 30.8, 36.2, 27.9; 97, 86, 103 | 36.5, 45.9, 32.0; 80, 64, 87 |
| Over 16,000 connections | 25.3, 25.5, 23.9; 119, 122, 129 | 36.4, 38.1, 30.6; 83, 78, 90 |
| 1,024 clients beside 16,000 stalled uploads | 21.4, 12.1, 19.6; 99, 299, 137 | 33.0, 35.8, 29.3; 82, 77, 90 |
| Peak resident MiB | 1,695, 1,750, 1,641 | 1,474, 1,485, 1,474 |

With 16,000 connections, the p99 of the generator's lateness was 0.17, 0.24 and 2.1 s, against 3.1, 1.4 and 1.5 s before. In the third run the 503s were thus not quick.

Not built: a bound on the requests taken per round of the poller. The backlog would stay in the kernel, where admission can neither see nor shed it.
Waking a worker for each queued connection, or only one at a time, made no difference in CPU (five runs side by side, -1.7 to +2.2%).

## Memory of connections

Peak resident MiB of one proxy without a cache, with 16,000 connections that go through the three states in order. One run each.

| | HTTP before | HTTP | HTTPS before | HTTPS with workers only | HTTPS |
|---|---|---|---|---|---|
| Idle after a GET | 289 | 106 | 504 | 346 | 332 |
| Idle after an upload of 60 KB | 391 | 147 | 1,101 | 878 | 332 |
| Stalled after 15 KB of a head | 492 | 424 | 1,279 | 1,167 | 517 |

crypto/tls never shrinks its input buffer. A lower limit on HTTPS connections would penalize the clients that only read, and kernel TLS or a record layer of our own is much more code. So the
server reads TLS without blocking, waits above it, and replaces the buffer through reflection. If a Go release renames the fields, the buffers stay and a test fails.
The last figure is still 5 MiB above the limit.

## The descriptor table

The kernel doubles a process's table at 256, 512, 1,024 descriptors and so on, and in a process with threads it waits for an RCU grace period each time: 25 to 36 ms, measured with
`dup`. Every call that needs one of the new descriptors waits, so a short delay that made the generator open connections stopped its event loops, and then the proxy's
accept loop. All processes now grow the table at start-up. The effect on p99 was not measured by itself.
