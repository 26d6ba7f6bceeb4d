# An event loop for the storage server

## Problem

About 45% of a server's time followed the number of wake-ups, and not of messages ([the ring of states](state-cache.md#what-remains)). Each connection, the committer and the flusher had a
goroutine, and the Go scheduler wakes a second thread whenever one of them becomes runnable. On `atlas`, the servers took about 90 CPU-µs per operation, against a roofline of 37. The goal was 45.

**The goal is missed.** The loop removes the scheduler, which saves about a sixth. [The rest](#the-distance-to-the-roofline) is mostly the length of the code.

## Options

| Design | Outcome |
|---|---|
| One processor for each server, with the runtime's poller as the loop | Not built again. A prototype saved as much, but checkpoints and compaction then delay reads by whole time slices. |
| A loop with callbacks | Not built. The reader and the committer would become state machines, beside the sequential versions that tests in virtual time need. |
| **Coroutines on one goroutine that polls its own descriptors** | Built in 0014cd3d. The reader and the committer keep their code, and run as plain goroutines where there is no loop. |

A busy loop sleeps in a raw `epoll_wait`, and so keeps its processor. The runtime then wakes nobody for it, and its monitor thread backs off to 10 ms. The price is one more `GOMAXPROCS` and a preemption every 10 to 20 ms.
A loop that works less than 4 to 8% of the time sleeps in the runtime's poller instead. The first rule counted polls, so a loop that was short of processor time, and had few and long batches, counted as idle.
The scheduler then still took 7 to 11% of the servers on 6 cores.

The sockets have to leave the runtime's poller, whose thread would wake for each packet even though no goroutine waits for it.

## The sync

These figures are from a C program that writes and syncs 64 KiB on ext4 without a journal, on a virtual disk of an Intel Xeon machine. Each is the CPU-µs of two runs.

| Method | Appending | Overwriting | Sleeps when appending |
|---|---|---|---|
| On the calling thread | 106, 115 | 59, 71 | 3 |
| **On a thread that waits for an eventfd** | 153, 188 | 110, 115 | 5 |
| io_uring with `RWF_DSYNC` | 171, 168 | 120, 113 | 5 |
| io_uring with `O_DIRECT`, without the time of the kernel's workers | 148, 117; after `fallocate` 45, 41 | 34, 34 | 5; 1 |

**Wrong guess: io_uring saves the second thread.** It passes a buffered write to a thread of its own. A goroutine that stays inside one system call, as far as the runtime knows, costs the same. It also works where
io_uring is forbidden, so there is one path to test instead of two. `O_DIRECT` is cheaper, but every read of a recent tile would then go to the disk.

**One log for the disks of a host was not built,** and the records were not shortened. Leaving out the sync altogether saves only 6 CPU-µs, as the next section shows.

## Result

These are three alternating runs of `atlas` with 50,000 keys on 32 virtual cores (AMD EPYC), with every answer checked. The host withheld much processor time in the first and the third run of the old build.

| Load | Build | Operations/s | CPU-µs of the servers |
|---|---|---|---|
| 1,024 clients | 5fdfc856, before | 73,700; 90,100; 42,100 | 117; 91; 124 |
| | With the loop | 98,400; 100,600; 107,400 | 77; 75; 76 |
| 20,000/s | Before | | 299; 276; 235 |
| | With the loop | | 263; 245; 275 |
| 1 client | Before | 750; 830; 955 | 2,490; 2,154; 1,889 |
| | With the loop | 910; 973; 937 | 1,808; 1,591; 1,648 |

The following switches (b41fbbb4) changed every 2 s under 1,024 clients, without the check of the history. The table has the two undisturbed runs. The unchanged cluster drifted between 99,000 and 112,000 operations/s, and between 73 and 87 CPU-µs.

| Switch | Operations/s | CPU-µs of the servers | Mean time of a commit, ms |
|---|---|---|---|
| None | 108,900; 99,400 | 76; 79 | 3.3; 5.0 |
| A time slice of 0.1 ms for the sync thread | 109,900; 100,800 | 76; 77 | 2.8; 5.0 |
| And `SCHED_BATCH` for the loop | 107,300; 106,900 | 81; 75 | 3.3; 3.9 |
| Each server on one processor | 117,500; 112,100 | 67; 68 | 2.6; 3.4 |
| Each server on two processors | 115,600; 114,800 | 70; 70 | 2.9; 3.0 |
| A commit interval of 1 ms | 98,700; 110,500 | 90; 79 | 2.7; 2.1 |
| The sync on the loop itself | 94,300; 100,600 | 86; 78 | 2.9; 1.7 |
| No sync, which is unsafe | 104,900; 115,000 | 74; 70 | 1.6; 1.0 |

Even without syncs a PUT took 19 to 22 ms, so the clients wait in the proxies. Binding the servers to processors was not adopted. It helps only where they share a machine with the proxies, and in
longer runs the throughput collapsed after about 3 s.

## Other loads

Later, the same build ran with and without its loops, in three alternating runs of 1 to 3 s each. The first of them was disturbed.

| Load | Operations/s without | With | CPU-µs of the servers without | With |
|---|---|---|---|---|
| One host with 14 disks, `atlas`, 1,024 clients | 79,700; 97,600; 115,400 | 95,400; 94,600; 112,200 | 118; 104; 99 | 96; 93; 90 |
| The same at 2,000/s | | | 1,450; 1,595; 1,770 | 1,205; 1,085; 1,405 |
| `tiles` with TLS, 1,024 clients | 69,700; 81,100; 98,900 | 90,900; 75,900; 102,300 | 148; 115; 102 | 92; 118; 84 |
| The same with 1 client | 814; 817; 917 | 773; 731; 829 | 2,301; 2,262; 2,105 | 2,135; 2,312; 2,072 |
| PUTs of 2 MB, 16 clients | 460; 541; 584 | 513; 483; 553 | 9,280; 6,310; 5,771 | 6,873; 6,847; 6,106 |

The processor time fell for small requests, but these short runs show no gain of throughput. Starting a commit after a batch of requests instead of at a timer changed nothing. Neither did removing the timer slack of the monitor thread,
which stays for the loads with much blocking that were not tried.

**One client lost 5 to 10%,** which the first comparison had hidden. The sync thread adds two wake-ups to each round of a change, whereas the old committer had run on the thread that read the request.
Since 0175d239, the change of a sequential writer and any long batch are committed off the loop. While processors are idle, the loop leaves its thread to that goroutine, and to a worker, and continues on another.
In six alternating pairs without TLS, one client on `tiles` then reached a median of 714 operations/s with the loop, and 680 without. With 1,024 clients the servers took 86 to 104 CPU-µs instead of 93 to 128.

One client with objects of 2 MB was still 3% slower for PUTs and 6% for GETs. A loop then kept its processor from 1% of work, which took a third more processor time for those GETs. The threshold is now 8% (38539fdc).
These are the medians of six alternating pairs with it, on an undisturbed machine. **One client is about as fast as without the loop, but costs the servers 7 to 13% more.**

| Load | Operations/s without | With | CPU-µs of the servers without | With |
|---|---|---|---|---|
| `tiles`, 1 client | 843 | 846 | 2,170 | 2,310 |
| `tiles`, 5,000/s | | | 1,110 | 1,050 |
| PUTs of 2 MB, 1 client | 105 | 104 | 14,500 | 16,400 |
| GETs of 2 MB, 1 client | 445 | 432 | 900 | 1,000 |

The loads with 1,024 clients were not repeated after this last change. Their loops work far above the threshold.

## The distance to the roofline

The roofline came from a model server without the rules of the protocol. Under cachegrind, a message of `BenchmarkAtlasMessages` takes about 10,000 instructions, and no function has more than 5% of them.
They miss a simulated instruction cache of 32 KiB about 285 times. In `perf`, two thirds of a server are these instructions, and the rest is the kernel: the switches, the sockets and the log.

These changes ran in that benchmark, two servers of each build side by side on a busy Intel Xeon. Differences below 2% are noise.

| Change | CPU time |
|---|---|
| The loop, with one server of each build | -20% |
| **The stored hashes only for an uncached key (8fc2d9d3), varints without a loop (508060b7), and a comparison of IDs without branches (606a8364)** | Together -1.9% and -1.4%, and 4.4% fewer instructions |
| Evicting and decoding the states of a batch in loops of their own (05c1c1c6) | +1.4%, +1.2% |
| The same, with the requests sorted by kind | +1.2%, +1.9%, although a sixth of the instruction misses disappeared |
| One loop for the usual holders, a state copied without a second buffer, and a prefetch of the record to rewrite (4dcbe858) | +0.7%, -1.8%, +0.6% |
| Remembering the slot of a key for its eviction, with 1 million keys | +1.7% |
| Profile-guided optimization | -5.8% to +1.9% in four runs, and 8% fewer instructions |
| A ring of states that turns in 20 ms instead of 100 | +4.9%, +4.0% |
| A ring of 51 MiB instead of 16 | -6.2% with 20,000 keys, and -3.6% with 200,000 |

The larger ring was not adopted: 3 million keys would rarely hit it, and the collector scans it. With 20,000 keys it holds every state, so **6% also bounds what states that are never decoded could save.**
With 2 million keys, reading states from the page cache takes 8%. Mapping the file would save a part of that, but a page that is not resident would stop the loop.

No single part is left whose removal would save a tenth. Halving the time needs a shorter path for each kind of message, written as one piece from its bytes to its reply, which would duplicate the rules that the simulator checks.

## Detailed rules

### The number of loops

A process has a loop for each disk, but at most one for every two processors. If it has few disks, it still has a loop for every four processors, up to four loops. It raises `GOMAXPROCS` by the number of loops.
