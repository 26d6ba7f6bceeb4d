# Two rounds for a change

## Problem

A PUT, a DELETE and a tag update each took three rounds: a land or a read, a [reservation](failed-changes.md), and the commit. Changes were 29% of the operations and 70% of the CPU time, and the
reservation was a quarter of their messages and one more fsync. The reservation cannot be dropped, because without it a failed change with a wrong clock replaces a later one.
It can move into the first round if the proxy proposes its own time.

## Options

| Option | Verdict |
|---|---|
| Each server raises the proposal above what it has, and the proxy takes the fifth lowest result | A prototype. With 14 replies, contention never costs a third round. But up to nine servers keep a reservation above the last version, although nothing has failed. A conditional write would have to [settle](settlement.md) that, and would be refused while a server is down. |
| **Each server reserves exactly the proposal, and the proxy keeps it if five voters show nothing higher** | Chosen. The reservation is the committed version, so its confirm releases it. A third round follows only if ten servers have seen a higher proposal first. |
| Keep the proposal only if no reply shows a higher one | Not built. One reordered message would cost a round. |
| Commit a tag update at once | It can [take effect twice](tag-update-rounds.md). |

[The design page](../docs/design/writes.md#two-rounds) has the rules. They are in commits f4eafa84 and 92e58f17.

### The reservation of a PUT

The prototype logged a mutation of its own before the land. A refused land then still reserved, and each server allocated a consensus for every PUT. The reservation is now a field of the fragment.
An uncontended reply only has a flag.

That also made the withdrawal possible which the entry on settlement had rejected. A server kept only the highest reservation, so withdrawing it would have hidden an earlier failed change. Each fragment now has its own, and the
discard that a failed PUT already sent removes it. With one server killed, 400 clients each closed their connection 0 to 6 ms after sending a PUT. Seven seconds later, 214 of those keys refused `If-Match: *` before the change, and none after it.

A DELETE has no fragment, so an abandoned one still leaves its reservation. A land without bytes would fix that, but a full disk refuses lands and must accept a DELETE. It begins with the ordinary reservation instead, which needed no new request.

### The reservation of a tag update

| Option | Verdict |
|---|---|
| Log it | No new rule is needed, but the update keeps both fsyncs and saves only its five reads. Not built. |
| Change the key's state without a log record | The prototype. It needs a second way to change a state in the engine. Every restart loses reservations that catch-up cannot find, so every restart leaves a bound on all keys, and expiry then needs 14 servers for good. |
| One counter for each partition or hash bucket | Expiry could not tell which key an update is for. Not built. |
| **A table in memory beside the engine** | Chosen. A source stores its entries before it answers a scan, so catch-up from voters restores them exactly. The bound remains only after a crash that leaves fewer than five voters. |

The ceiling is one record for each server, and not one for each partition. A partition with an update a minute would always have found its own ceiling too low.

Nothing lowers a watermark that has remained. Repair could do so once all 14 slots vote and no tag update is unconfirmed, which was not built.

### The proxy's clock

The prototype's servers ignored a proposal that was over 1 s ahead of their clocks. That does not help if a proxy and four servers share a host whose clock steps. The proxy now compares its clock with the servers' time in each change, and
detects a step by its monotonic clock. Correcting the proposals by the measured offset was rejected: the readings are milliseconds late, and that noise would reorder the proposals of a hot key.

## Wrong guesses

- The table first released an entry only when its state was complete. No state is complete while a server is down, so every entry then waited for the sweep. A marker and any confirm now suffice.
- A land first inherited the reservation of the fragment that it replaced. A rebuild of the index finds only the later record, and lands a blob from any of its records. The engine's model test found the second loss.
- Cursors were stored as soon as they were read. A peer can store a reservation before its cursor is read, while this server's copy arrives later and is lost. A cursor now waits for one deadline, which also covers the promises on a disk that is rolled back.
- The three slots without the proposal of a tag update were first seen in its commit. For an hour after a start, the check for [restarted servers](boot-registration.md) then took 3% of a proxy that served only changes.

## Gain

Commit e57b0dd8 and the same commit with proposals ran alternately on an idle machine with 32 cores, 14 servers and 2 proxies. The host withheld 10% and 6% of the processor time in the first two runs of e57b0dd8, and 7% in the first run with proposals.

| Load | Three rounds | Two rounds |
|---|---|---|
| `tiles`, 1,024 clients: operations/s | 50,700, 63,000, 69,200 | 72,900, 85,900, 86,400 |
| CPU-µs per operation | 364, 291, 286 | 246, 235, 232 |
| p99 of writes, ms | 90, 75, 70 | 54, 47, 58 |
| `contended`, 1,024 clients: operations/s | 50,300, 68,300, 69,900 | 79,700, 90,000, 84,100 |
| `tiles`, one client: operations/s | 613, 635, 701 | 735, 741, 683 |
| `tiles` at 40,000/s: CPU-µs per operation | 379, 416, 419 | 389, 427, 395 |
| p99 of writes, ms | 132, 30, 31 | 24, 18, 105 |

At 40,000/s the CPU time did not fall, because wake-ups and not messages dominate it there.

These counts are from four cores of a busy machine. The reservations of third rounds were 1 to 2% of the commits with only changes on `tiles`, and about 6% on `contended`. With three servers lagging by 200 ms they were 0.4%.
At 3,000 tag updates a second, the servers wrote 13.4 KB for each on ba600c4 and 8.1 KB now. Of that, each server's log takes 290 bytes instead of 460. Most of the rest is the whole state of the key, in the next checkpoint.

## What remains of a change

| Change | Requests before | Now |
|---|---|---|
| PUT, DELETE | 56 | 42 |
| Tag update | 47 | 39 |

Profiles of a load of only changes, on the same four cores, gave these shares.

| Part | Share | Verdict |
|---|---|---|
| The probe of the client, and the timer for its answer | A fifth of the proxy | The probe must follow the reservation. A second poll directly after its sending saves the timer for a client on the same machine. |
| Applying the 14 confirms | 7 to 8% of a server | Without them, reads need ten votes and every key stays in the backlog. Batches would save only the framing, which is [about 2 µs](message-cost.md). |
| The log record of a tag update's confirm | Part of that | A confirm has a sequence number. Without its record, a replay would number later changes differently, and the peers' cursors would skip some. |
| The table of tag reservations | 3 to 4% of a server | Three lookups and one allocation for each update. A table of its own could save half of that. Not built. |
| The described replies to the five votes of a tag update | About 3% of the proxy | Without the marker, a slot that lacks the version could not get the update, and an object with updated headers would need another round. |

## Evidence

Each of the 33 new rules has a script or a unit test that fails without it. `TestRandomFailedProposalsBesideRestarts` passed 5,000 schedules.

The 100,000 seeds from 51002000000 passed before proposals became reachable. In them 155,000 changes kept their proposal and 123,000 took a third round. The 60,000 seeds from 51003000000 passed after the corrections above.
Of 40,000 earlier seeds one failed, because the check of refusals did not know the reservations in memory.

Real processes passed the history check while 3, and then all 14, servers were killed under a contended load with conditional writes. The rolling upgrade from ba600c4 passed too.

## Detailed rules

### Withdrawn reservations and wrong clocks

A PUT that fails before its commit discards its fragments, which withdraws its reservation too. A fragment that repair collects leaves its reservation behind, because an old disk can still bring the marker back.

Any proposed timestamp keeps the order of changes, but one from the future would postdate its key. A proxy therefore proposes only if its clock has agreed with the servers' time in its previous change, and has not stepped since.

### The tag ceiling

Without five voters, as after a power failure, only a bound survives. Each server stores a **tag ceiling**, which it keeps 5 to 10 s above the proposed timestamps, and reserves nothing above it in memory. A restart makes that ceiling the
**tag watermark** of each partition, which counts as a reservation of every key. Catch-up replaces the watermark by the highest of its sources, so it disappears unless most of the partition has crashed together. A planned stop stores the reservations and lowers the ceiling.

A watermark that stays has one cost. An object that is older than the watermark expires only while all 14 of its servers vote, because a missing one may have the marker of a failed update.
