# Catch-up

## Problem

A restarted server may have an old disk, cannot know that, and must not vote until it has every committed
state that it once acknowledged. It holds 47 million keys and should vote within 15 s. An earlier model of the
protocol also showed that catch-up could make objects unreadable, by adopting a newer marker whose fragments
were gone (93 objects in 120,000 runs).

## Options

| Option | Cost of a restart | Cost in steady state | Outcome |
|---|---|---|---|
| Scan all keys of 5 peers | Stored keys x 5 | None | Measured below. Remains the path of an empty disk. |
| Merkle trees per partition | Differing leaves x keys per leaf | A hash update on every commit and tag update | Not built: under 32,000 changes/s the leaves of two healthy servers differ all the time |
| Peers log what a down server missed | Missed keys | None | Not built: an old disk has lost writes that nobody saw it miss |
| Cursors into the peers' change feeds | Changed keys x 5 | One probe per peer now and then | Chosen |

14 servers in one process, 16 partitions, deadline 2 s; one server misses 200 new keys. One run each; the
counts follow from the data, and the times come from a loaded machine.

| Stored keys | Entries without cursors | Time after the deadline wait | Entries with cursors | Time |
|---|---|---|---|---|
| 4,000 | 22,000 | 0.28 s | 2,000 | 0.23 s |
| 40,000 | 202,000 | 1.17 s | 2,000 | 0.03 s |

Each missed key costs 10 entries, because 5 sources list it in their backlog and again in their feed
(5 since b3cd223, see [a large server](large-server.md)).
On a cluster of processes under load, the time to vote was 5.6 to 6.9 s with 14 servers (up to 108,000
entries), and 6.5 to 7.4 s for 11 of 150 restarted at once. 5.1 s of that is the deadline wait.

## Why a cursor alone is wrong

A peer can receive a state *before* the cursor is taken, and this server acknowledge it *after* its disk was
copied: a slow commit, or a write-back an hour later. The feed after the cursor then lacks it. Scanning the
peer's unconfirmed keys does not close the gap, because the state may be confirmed by 10 servers that include
the lost acknowledgement. What does close it is the *complete* flag:

- a state that is not complete on the peer is in its backlog, which is always scanned;
- one that became complete after the cursor is in the feed, provided that setting the flag is a change;
- one that was complete before the cursor was on this disk before the cursor was.

Two orderings follow. The backlog is scanned before the feed, or a key that completes in between is in neither.
The feed is scanned to its real end and not to the position at the start of the scan, or a key that is
overwritten meanwhile moves out of range.

Cursors are per peer, not per partition, which keeps them in one record. The first rule was to freeze only the
cursors of a stale partition's peers. But an old disk also has an old assignment, and does not know all those
peers, so one stale partition freezes every cursor.

A refresh connects to about 150 peers, which for 1,000 servers on one machine is 150,000 connections. It is
therefore driven by local changes and not by a timer: 50,000 changes bound the next catch-up at about 250,000
entries, or 1.5 s at the rate above.

## One feed instead of five

After 1 s of outage under load, the feeds hold 15 to 20 s of changes: the age of the cursor, the deadline wait and the spreading. Five sources sent them all, and an
empty disk got every key five times.

| Option | Outcome |
|---|---|
| The server sends digests of its own changes | Not built. Each store has its own digest key, and the server would still read every changed record. |
| Sources skip what became complete after the server's start | Not built. A restored whole copy gives an old complete state a new sequence. |
| More frequent cursors | Not built: a fifth fewer entries by arithmetic, and nothing for an empty disk |
| **Five backlogs and one feed** (365bdff, d4501d5) | Chosen. Listing the feeds for an empty disk of 400,000 keys took 1.6 CPU-s instead of 7.6, and for 4 restarts 0.5 instead of 1.1. |

A state is complete only after one operation has seen it on all 14 slots. If that operation saw the earlier boot, it ended before the scans began, so every voter has the
state. Otherwise the present boot has it. The scans therefore need no order among them. Three cases needed care, and each has a script and a mutant:

- A stale source may have lost the state too, so without 5 voters all feeds are read.
- A closed ballot is on 10 servers and in no backlog. The other four sources list the keys with a consensus, from a flag that took one bit of the sequence in the key tables.
  A high-water mark in memory would have been simpler, but is unknown after a restart, and so would help only a benchmark.
- When the feed's source fails, its replacement starts over.

The feed is still proportional to the changes since the cursor and not to the missed ones. The server dismisses those that it has by their digests, without a read.

## Unrebuildable markers

Adopting "the oldest current state" spreads an unrebuildable marker when too few voters are left to prove an
older state current. Catch-up now adopts only committed states: a voter's confirmed entry, or the result of a
read. If the read fails, the key gets an abstention and the partition votes anyway. Failing the whole partition
instead would let one such key keep every restarted server from voting.

An entry of a source that abstains is no evidence, whatever it says, so it always leads to a read.

## Reclaimed tombstones

A restored marker whose tombstone is gone appears in no feed. Each partition keeps the highest sequence that it
has reclaimed, and a scan from an older cursor says so. The server then looks up those of its own markers that
are not newer than the highest reclaimed timestamp. A server that learns of reclaimed tombstones this way
raises its own sequence, because its feed never held them.

Dropping a marker is a loss of data to any operation in flight. The first design waited another deadline and
scanned the partition again. An abstention on the dropped key alone has the same effect, delays no other key,
and also covers a drop by a later retry, when the server is already a voter. It lasts two deadlines, as the
uptime rule of collection does, since both protect a survey against a write-back of the lost marker.

## Records of an earlier tenure

A former holder keeps its records until its successor has joined, and can get a slot again before that.

**Removals (seed 4575545 of 0598c7d).** A server with fragment 1 from an earlier tenure was copying slot 3 when it got slot 1 back. The
copy marked the key complete, which retires every index but 3. The obvious fix, a condition on the epoch, covers that seed but not its
kind: had the map arrived 4 ms later, the server would have been the holder without knowing it. Every removal was therefore examined.

| Removal | Rule now |
|---|---|
| Other indexes, by a copy | None. The key stays incomplete until repair has seen all 14 home fragments. |
| Other indexes, by a confirm | Only if the confirm has the server's own epoch. A restored disk admits newer epochs, and may name a former slot. |
| A former holder's keys | Only in the epoch that the step saw. A real drop takes many pages, and used to continue into the new tenure. |
| Abandoned fragments, markers, tombstones | The same condition, in `Host.Apply` |
| Superseded and corrupt fragments | Unchanged, since neither depends on a slot |

A former holder that has yet to learn of its new slot still drops its keys. A joining slot is not promised to have any.

**Returning markers (seeds 2955301, 4298949 and 10356335).** The only marker of an unfinished write left with its server, the fragments
were collected, and the server came back. The key stayed in its backlog, and that slot without a fragment of the current version.

| Option | Outcome |
|---|---|
| Drop all keys before joining | Not built. It discards the copy of a move, and fragments that may be needed. |
| A joining server forgets its unconfirmed markers | Not built. It needs a new kind of log record that keeps the fragments, and misses restored disks. |
| Repair collects a marker that a settled survey proves uncommitted and unrebuildable (chosen) | It also removes the markers of writes that lost their fragments, which were a documented limit. It did so 744 times in 300,000 seeds. |

The server abstains as empty and not as stale, because an operator cannot count this loss among the five. The holders go one at a
time: nine that abstain together would leave the key without any quorum after one restart.

A read could still write back a returned marker while its fragments were being dropped. [A later fix](bugs/write-back-races-with-collection.md) closed that window.

## Sequential code in place of state machines

Reads and writes are event-driven state machines. Recovery has a dozen dependent steps, so it is sequential
code over a `Host` interface, which the server runs on goroutines and the simulator on coroutines. The
simulator therefore checks the order of the steps too. It found that a server which gained and lost a slot
between two steps never dropped its keys, and that five restored disks with a reclaimed tombstone left a key
without votes (both fixed in b386790).

Scans are per partition, not batched per peer: the feed is indexed by partition, and the transport already
shares system calls between concurrent requests.

## Detailed rules

### More than five old disks

Old disks must not [revive a deleted object](../docs/design/reads.md#deleted-objects-and-old-disks). If no voter shows that the key has had no later tombstone, the marker of a live object is therefore also rejected in two cases:

- Seven non-empty replicas have no record of the key, and have reclaimed a tombstone that is at least as new.
- One such server has a [marker watermark](../docs/design/recovery.md#marker-watermark) that covers the marker, so it would have the object if that still existed.

Five such watermarks prove that the key is absent. Up to nine old disks therefore give a 404 while all other servers reply, and otherwise at worst a 503.

### The timing of catch-up

A server with at least 10 client requests per second starts the catch-up of its partitions evenly over a second deadline. It therefore votes in all of them after about 10 s.
A source ends a page of entries after 250 ms, so that a disk which seeks for each one still replies in time.
A catch-up that finds too few sources tries again every 2 s.

A server refreshes its cursors after 50,000 local changes, after 5,000 once it is quiet, and after 15 minutes with any change. It does not refresh them while one of its partitions is stale.

### Cursors that cannot be used

An empty server scans from the beginning. So does a stale one that has inherited its slot or has missed two epochs, because it may have advanced its cursors while another server held the slot.

A source may have removed a tombstone that the cursor has not seen, as after an outage of more than an hour. The server then also looks up each of its own markers on the sources, and drops those that a read
proves to be deleted. The same happens for a source to which it has no valid cursor.

### Raising the marker watermark

A voter raises its watermark when it removes a tombstone above it, or learns of such a removal. It already has every complete state, and any other committed state is in the backlog of one of 5 voters. If it lacks none of those markers, the
reclaim watermark becomes its marker watermark. Otherwise it tries again about every 4 minutes. The watermark returns to zero when the server loses its slot or its store, and after `repair accept-loss`.
