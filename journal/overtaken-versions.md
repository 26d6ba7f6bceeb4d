# A failed PUT above a later conditional write

## Problem

B is current. A PUT or DELETE F fails with its marker on a few servers. Any time later, a conditional write C replaces B and is acknowledged.
C sorts directly after B, so below F, and repair spread F as soon as it met it. That is linearizable, but the client loses a write to older data.
`TestFailedDeleteRemovesNoLaterConditionalWrite` showed it at ebf5e02: 40 violations on 20 keys.

## Options

Only the last two were built.

| Option | Verdict |
|---|---|
| Give C the present time, or that less a deadline | A read writes F back and returns it between the check and the commit. Clients then see B, F, C, although C replaced B. |
| Republish B, or C after its commit, under a fresh timestamp | The same: B, F, B. The new marker can also stay hidden, and surface after F was read. |
| The promise fences the server against commits of F | With F on 6 slots, the fence on 4 and 4 down, a read must return F and cannot write it back |
| A fence that a read can override | The override must be stored before the answer: a third round, up to 14 + 9 + 10 requests. A failed override is the next hidden marker. |
| Repair removes every uncommitted marker | Simpler to state. But holders remove markers one at a time and need all 14 slots, so every proxy crash would take minutes to repair. |
| **The proposer commits an F that it sees** | Chosen. C then gets 412. |
| **Nobody spreads an F that C has overtaken, and its holders remove it** | Chosen |

The first four try to change the order, which makes the read a party to consensus. The useful observation was that F does not spread by itself: a read prefers
the oldest current version, and repair spread F only to converge. Not writing back is always linearizable, and the removal of a marker existed already.

## What each rule gains

The simulator counts acknowledged conditional changes that a change replaces which had failed over 1 s before they began. Seeds 9500200001 to 9500260000, with `ECSTORE_DISABLED_RULE`:

| Rules | Count |
|---|---|
| All | 8 |
| The proposer commits no F | 63 |
| The prepare ends with the tenth promise | 13 |
| An overtaken F is written back | 14, and 9 more seeds fail the new check |

The simulator's faults are short and dense. In a cluster, repair commits a reachable F within seconds, so the last rule is the one that covers a long outage.

Waiting for the other promises costs conditional writes about 9%. Their median was 1.52 to 1.56 times that of the PUTs beside them before, and 1.67 to 1.72 times after, in three alternating
runs of the command in `docs/design/conditional-writes.md` on 8 cores. The PUTs' own medians ranged from 14 to 49 ms there, so only the ratios compare. With two holders, the test's cluster is healthy again after 55 s
instead of 15 s, because they remove their markers in turn.

## What remains

The [fence](bugs/failed-change-above-conditional-write.md) has since replaced these losses by refusals.

A later build had 9 such seeds in that range. In one, the crashed writer's own commit spent 3.9 s in the network. In the other 8 the last commit was the write-back of a read, in 5 of them a read of catch-up.
The one that was followed in detail had all 14 servers restarted, and F on 8.

Neither remaining case can be removed by a rule that only decides whether to write back. A commit of F in flight looks to a server like that of a PUT or read that is about to answer, so F can be read just after C.
Let it then be on 10 slots, of which 5 are rolled back and 4 go down, and let the others restart. A read sees F on one of 10 servers with disks, exactly as if F had never left that server, and must not return C.
This is no proof for every protocol: the overridable fence fails on the bound of 28, not on logic.

Not built: catch-up and repair could wait for all 14 slots before they spread an overtaken F. That protects only keys that nobody reads meanwhile, and keeps them without voters. Client reads could answer 503 too,
which gives up the availability after a restart of all servers.

## A wrong guess

The prepare was meant to wait a hedge delay. The hedge timer runs from the start of the operation, so the wait can be shorter, and a slot that was slow in the first read is not awaited.
