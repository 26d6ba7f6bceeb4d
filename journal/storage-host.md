# One process per host

## Problem

With 600 storage processes and 32 proxies, a connection carried 90 requests/s. Nearly every message cost a packet and a wake-up,
and GET p99 was 200 ms at the peak. Empty processes with the same messages were no faster, so the topology had to change.
[Scale](runs-at-scale.md#separate-machines) has the machines. At commit `cb1367c`, three runs on 1 million keys had a GET p99 of 46, 46 and 35 ms, and 21, 21 and 19 ms by group.

## Sharing a connection

| Option | Outcome |
|---|---|
| One address per host in the map | Not built: conversion changes the map, and clients of wire version 1 cannot name a disk |
| A frame that opens a channel to a disk | Not built: it repeats the handshake's checks, and a superseded boot waits for a dial of its own address |
| The hello lists the host's servers, and a dial remains the fallback | Chosen (0d2fb4a) |

The channel is part of the call id, so frames keep their size. It names one boot, so a late frame never reaches the next one.
Each disk at first kept its own control client, admin port and outbound connections, which left nothing to share on a failure. [The control client](#one-control-connection) is now shared in part.

Since 4a831946 the disks share their outbound connections too. With 4 hosts of 10 disks, after one host's restart, a host had 41 sockets instead of 113. A client per boot on shared
connections was not built: only the last steps of a boot's operations can outlast it, and to their servers those are late messages.

The disks share the goroutine that reads a connection, so no handler may wait for a disk. A queue per disk would enforce that, at a
wake-up per message. `TestStalledDiskNeverBlocksTheConnection` checks it instead, for everything but reads, which rely on `RWF_NOWAIT`.

A server counted as silent only if its whole host was, because any byte restarted the age of its calls. Counting only its own replies would
make the disks behind a saturated link look dead. The age now runs up to the start of the latest call that the host has answered: a reply that was overtaken is late, and one that is merely queued is not.

## Batching

15 hosts with 10 disks and 6 proxies, 21,000 operations/s of `atlas`, 100,000 keys, one run of 6 s each. Segments are those of all
machines, with acknowledgements and the tunnel's own.

| Step | GET median, p99, ms | TCP segments per operation |
|---|---|---|
| Shared connections; requests wait only while reads take over 4 ms | 8.3, 38; again 7.8, 24 | 30 |
| They wait from a latency of 0.5 ms | 7.1, 20; again 7.9, 25 | 26, 24 |
| And replies to changes wait for the next write | 5.8, 18 | 19 |
| That, waiting the whole latency instead of half | 8.8, 25 | 10 |
| That, with reads preferring queued connections instead | 6.3, 21 | 18 |
| That, with two spare votes instead | 5.8, 18 | 18 |

The wrong guess was that requests were the packets to save. Half of the replies come from group commits, each disk commits by itself,
and so they shared nothing. The server cannot tell a pacing client from a sequential one, so the client states the delay in its call id.

**Waiting from 0.5 ms (6495411) lost on 14 servers.** On two 8-core machines, 8 closed-loop clients fell from 2,524 to 1,901 and from 4,411 to 2,857
operations/s: a sweep then holds one operation, which shares nothing. With no wait below 1 ms (cb1367c), three alternating runs gave
2,312 to 2,911 before and 2,522 to 2,891 after, and with 64 clients 7,043 to 7,529 and 7,049 to 7,930. A limit of 16 frames per wait replaced the
exemption of clusters below 32 servers. A confirm now waits its full 20 ms, instead of until a shared timer; that was not measured alone.

On 92 machines at 112,000/s, any proxy for any key, 300,000 keys, proxies just restarted, two alternating runs of 6 s:

| Step | GET median, ms | GET p99, ms | Segments | Requests per read |
|---|---|---|---|---|
| Shared connections only | 18.4, 20.4 | 65, 84 | 41 | 6.1 |
| **With the batching of cb1367c** | 13.8, 14.5 | 50, 61 | 31 | 6.1 |
| And reads prefer connections with queued bytes | 13.1, 13.6 | 48, 52 | 31 | 6.1 |
| And two spare votes | 12.4, 12.7 | 41, 48 | 32 | 6.6 |

The last two rows were a patch that was not kept: a `Route` field with the slots whose link has queued bytes, which `chooseSlots` took first.
It saved no packet, because at this latency every link is written in every sweep. Together they lower p99 by a fifth, but they also spread the
description of a key over more servers, and what that costs in disk reads was not measured. Routing by group gains more: it halves both latencies.

## Syncs

In `dev --nodes 600` at 4,000 operations/s on a busy machine, `fdatasync` was 60% of the storage CPU. At the peak a disk gets 1,000 changes/s, too
few for its own pacing. The disks of a process now share about 250 syncs/s per core, which is 9 ms for 10 disks on 4 cores. In a profile of the 15 hosts, writes and
syncs were then 29%, handlers 23%, sockets 15% and the scheduler 12%. An interval of 25 ms lowered 660 CPU-µs to 479, but raised the median PUT
from 31 to 53 ms. No run on those machines had the pacing off.

A later comparison of 12 and 25 ms, on 14 hosts with 2 cores at 12,000 operations/s, alternating: storage CPU fell from 526 and 519 µs to 445 and 419, and the median PUT rose from
31 and 40 ms to 50 and 52. The machines were as busy as before (1,287 and 1,155 µs against 1,310 and 1,224), because there were more packets. The default stays.

`dev --nodes 600` is limited by its one disk, on which `fdatasync` waits in the kernel's write-back throttle. On 16 cores of a busy machine at an offered 20,000/s, 4,000 syncs/s
instead of 10,000 gave 17,900 answers/s at 583 CPU-µs instead of 14,100 at 873. But a PUT then takes 470 ms and the proxies shed writes, so it was not adopted.

## The first run on 92 machines

GET p99 was 33 ms by group and 60 without on 600 servers, and 42 by group on 1,020; `docs/scale.md` at ebf5e02 has all figures. Each is one run, because 92 machines were available for half an hour.

- **The machines were noisier than in the earlier runs.** Empty processes had a p99 of 17 ms by group instead of 11, and ecstore 33 instead of 24. The ratio is about the same.
- **CPU per operation did not fall.** It is 815 µs at 112,000/s and 190 µs at 769,000/s on the same machines, so three quarters of it are wake-ups, packets and syncs that a higher rate would share. The closed loop had a quarter of the keys.
- **Repair was part of the "healthy" runs.** Loading keys at full speed leaves the slowest machines behind, and repairing them took minutes. In a profile of one host 15 s into the fault run, it was 30% of the CPU.
- **The return of 50 servers still costs 2 s** at 93 and 69 ms, where it was 257 and 170. Reads fetch whole copies from a process whose caches and heap are cold. Not tried: avoiding a server until it votes.
- **HAProxy lost.** The guess was that it would keep most of the gain of routing by group. Its hop carries each request in packets of its own, through the same tunnels.
- **A replacement used 9 servers of one machine, and not 95.** `selectReplacement` keeps the spread over racks. For a host that is its group's only one in its rack, no other host does.
  With 15 racks, or none, the same code used 96 servers on 15 hosts. The earlier estimate of 12 minutes had also given each disk a link of its own. A replacement that first takes any host, and moves back later, would help the narrow case.
- One run was discarded. Generators that began their next run while generator 0 was still checking the previous one did not join it, and a later run of theirs did.

## The second run on 92 machines

[Scale](runs-at-scale.md#separate-machines) has the figures, of commit cf33af5.

- **GET p99 by group fell from 2.0 times that of empty processes to 1.2 to 1.8,** and the servers' CPU time from 567 µs to 386. This run waited for repair after the preload, and had
  [spare votes](jitter.md) and a new engine, so the shares of the three are unknown.
- **The noise drifts.** Stolen time rose from 355 µs per operation to 470, and the empty processes from 13 ms to 24. The 1,020 servers came later, so most of their gap to 600 is probably that.
  The fault run also polled every server's `/status` each second.
- **The return of 50 servers no longer shows,** though against a healthy p99 of 39 ms.
- **HAProxy: the hop, its cores and its configuration all count.** The hop alone doubles the median. HAProxy alone leaves the median, but takes 100 µs per operation from machines that already lose much to the
  hypervisor. Three settings together halved the p99, in one run, and were not measured apart. On two lightly loaded machines they changed nothing (47 ms against 45), the hop alone gave 43, and HAProxy alone 29 against 27.
  The example therefore stays as it is. HAProxy on machines of its own was not run.
- **Groups of 30 hosts cost less than guessed.** With the proxies in two pools instead of four, alternating for 8 s on 300,000 keys, the median was 6.7 and 7.3 ms against 5.8 and 5.2, p99 58 and 43 against 52 and 43, and an operation took
  30 segments instead of 23. Empty processes had 20 and 18 ms against 18 and 18. Such groups would [rebuild a disk in 49 minutes](placement.md#a-lost-disk-goes-to-several-hosts), so the choice deserves a quieter network.
- **A rebuild has a long tail.** A machine with five empty disks had 90% of its 473,000 fragments after 22 s, at up to 42,000 a second, and the rest after 46 s. The cause was not isolated.
- The CPU time of a listing page is the difference to the 5 s before, in which the servers still used 10 cores after a load.
- Two closed loops ran while three hosts still lagged, by mistake, and were repeated. By group it gave 738,000/s. The other ended in its preload of 32,768 writers, when a generator exited while its proxy was shedding PUTs.
- Four of the seven small clusters were stopped before their check had ended, and are left out.

## One control connection

With a client for each disk, a host of ten disks had ten connections and ten watches, decoded every change ten times, and read the whole map ten times after each reconnection.
At 10,000 disks those reads would be 28 GB.

| Option | Result |
|---|---|
| One client that writes every disk's cache | Not built. A server must store a map before it uses it, so one stalled disk would hold the map back from all. |
| Only a shared connection | Not built. It saves neither the decoding nor the reads. |
| A mirror of etcd for the host, which each disk's client follows | Chosen. |

The mirror has no cache and uploads nothing. A disk adopts the mirror's state if that covers its own map, incarnations and required version. Otherwise it loads the state itself, as it does at its start, and
so uploads what a restored control plane lacks. The rules of restores thus keep their one implementation. Half of the servers in `TestRestoresKeepOneHistory` now follow a mirror.
The saving follows from the counts and was not timed. Each disk still reads the map once at its start, and watches the lifecycle rules itself.

## Open

- **The batching may cost 14 servers latency near saturation.** At 80,000 operations/s on tmpfs, on 32 cores shared with other work, four pairs of
  4 s runs had a GET median of 5.7, 4.2, 5.8 and 10 ms before and 6.4, 27, 6.9 and 76 ms after. The p99 was 64, 13, 68 and 111 ms against 44, 188, 47
  and 136, and the CPU 231 to 245 µs against 217 to 240. It needs a quiet machine.
- Two earlier runs of `dev --nodes 600` at 40,000/s, under heavier outside load, answered only 12,200/s on disk and 14,700/s on tmpfs.
- One goroutine on each side handles a connection, which limits it to about 140,000 messages/s. `dev --disks-per-host 14` therefore saturated at 19,600 operations/s, until [connections were striped](message-cost.md).
