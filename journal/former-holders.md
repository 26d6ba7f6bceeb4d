# Former holders

## Problem

At 47b30e3 a server dropped its whole partition once its successor had reported the join. Several patches, the last of them a
handover that copied what the successor could not decode, had each covered one way in which that lost an object. Others remained:

| Case | Disks lost | Test in `internal/storage/repair` |
|---|---|---|
| 3 of an object's 12 holders exceed the dead-server timeout, and return intact | 0 | `TestHoldersThatTimedOutKeepTheLastFragments` |
| The drained server has a handoff fragment that was written after the copy | 2 | `TestDrainedServerKeepsItsHandoffFragments` |
| The old holder is dead for a while, or the new one is wiped or replaced, so the handover is skipped | 4 | `TestTenthFragmentOnAFormerHolderSurvives` |
| 4 crashes during a move leave 9 unchanged slots, and the partition stops | 0 | `TestFourCrashesDuringAMoveLeaveThePartitionAvailable` |
| 4 slots are joining and all servers restart, so nobody can catch up | 1 | `TestNewHoldersInheritTheirSlotsAfterARestartOfAll` |

All five tests fail on the old code. The cause of the first three is the same: a fact about a partition, "the successor has joined",
was taken as evidence about each key. The simulator had missed it because it counted every change of holder as a lost disk, and cancelled
those that exceeded its budget.

## Decision

1588334 keeps the old holder in the assignment, and has it drop one version at a time on the holders' evidence
([docs/design/membership.md](../docs/design/membership.md)). Its parent has the handover. The rules came from a model with one key; what follows arose in building them.

| Question | Chosen | Rejected |
|---|---|---|
| How an assignment lists former holders | A pointer to an immutable value. Every operation copies the assignment, and it grows by 8 bytes. | Two slices, 48 bytes |
| How a leftover marker is recognized | The key state has the epoch of its last change, but only if the slot was joining then. Other markers are older than any later join, so the steady state and format 1 store nothing. | An epoch in every marker. The sequence number, which every confirm changes. |
| How a voter remembers its backlog until it is clean | It walks it in sequence order with at most 4,096 records in memory. Noting a key later is as safe as starting later. | A snapshot, which is every key of the partition on a new holder |
| Where the join runs | As a recovery step that skips the semaphores and interrupts the worker's waits | Its own goroutine. One of two concurrent joins could remove a marker that the server had acknowledged after the other. |
| When an abstention starts an inheritance | After a second failed read | At once. Under overload, each failed read would cost two more scans of the partition. |

The rejected options were argued, not built or measured.

## Markers below the reclaimed timestamp

A failed first PUT with 5 markers, a later tombstone of another key that is reclaimed, and a restart of all servers left the key at 503
for good. The five markers look exactly like five restored disks of a deleted object.

The first attempt believed such a marker if 10 servers listed its fragments, since a tombstone removes those. It passed the default seeds,
and was wrong. Removing a marker keeps its fragments, so five restored disks that have caught up, and five more after them,
would revive a deleted object. It was replaced before it reached main.

Two rules took its place. A server reclaims nothing while it has a fragment of a key without a confirmed state. And a server with no marker and a reclaimed
timestamp below the marker's has provably never had the tombstone, so it counts like one with an older marker. Only the second
bears on safety. The first can still be undone by a catch-up that learns a higher reclaimed timestamp from a peer.

The script for this first passed without the rules: a server that has the marker, and scans its peers before they abstain, votes for it. It now restarts those servers last.

## Faults in the first build

| Fault | Found by |
|---|---|
| A map of the same epoch sent a returned holder back to the start of its join | Seeds |
| A step that waited to check its join again reported itself idle | Seeds |
| A server that had lost its slot unaware advanced its cursors. That disk, restored after the slot came back, voted without the writes in between. | Listing the evidence for cursors in [docs/design/deletion.md](../docs/design/deletion.md) |
| One read that took its whole deadline made the commits of its batch expire, so catch-up never ended. The old code has this too. | 1 of 500,000 seeds at fb8121b |
| After A → B → A → C, C inherited the abstentions of A's second catch-up, and counted as a fifth lost disk | 1 of those |
| Repair took targets only from voters. When all holders of an unfinished, damaged version abstained, nobody verified it. | 4 of those, by their final states |

At 2fc058e, `ecstore simulate --first-seed 6000000 --seeds 40000` passes, with 72,497 joins and 31,045 drops by former holders.
The cost of a drop, 14 index lookups per key, has not been measured on a large server.

## Detailed rules

### Copies and scans

A copy stays pending while the destination cannot write, or while its fetches fail. It skips handoff fragments and those that the
holder cannot read. Scans carry the partition's assignment in both directions, so servers learn epochs from each other while the
control plane is down.

### Requests to a joining slot

A request to a joining slot carries the assignment. The server starts its join, and holds the request for up to 1 s. It holds at
most 32 MiB of such requests.

### Epochs that a server has not stored

When a server replies to a request of an older epoch, it includes the newest assignment that it has received, even if its disk has not
stored that. The sender then discards the votes of the replaced servers. The same holds for listings and scans, and such a reply is never a digest.

### Withdrawn votes

Before the vote on the new epoch, `repair accept-loss` makes each server that is left without a slot **withdraw** its votes. That server then answers reads, listings and scans as a former holder. It keeps this in memory, because its disk may
fail writes. Its stored view does not change, so it still serves its fragments and markers. The control plane records each withdrawal first, and a removed server reads those records when it starts. If it cannot, it withdraws all its votes.

A removed server that does not respond cannot withdraw. The operator's confirmation declares it stopped for good, and the map marks it as **abandoned**. Only the disk of an abandoned server counts as lost in `object list-unreadable`.

`accept-loss` and `list-unreadable` **inspect** a server whose disk fails: it reports its keys without storing the epoch or waiting for a write, so a disk that blocks does not block them.

### Evidence for a drop

A stored complete flag is no evidence, because it
may be older than the move. The server asks again about unresolved versions at doubling intervals, up to a minute.
