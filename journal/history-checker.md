# The history checker

## Problem

Every load run must check every answer, including 20 million operations at full speed. On `contended`, one key gets
9% of the traffic, so it can have a million operations, with hundreds in flight when a server stalls.

## Options

**Search (porcupine).** It takes any model, but its cost is exponential in the concurrency. These are linearizable
single-key histories of 1,000 operations in the benchmark mix, with 1% refused writes, one run each on a busy machine:

| Operations in flight | porcupine | Zones |
|---|---|---|
| About 4 | 1.6 ms | 3.6 ms |
| About 8 | 16 ms | 5.2 ms |
| About 16 | No result in 5 s | 0.6 ms |
| About 32 | No result in 5 s | 0.7 ms |

**Version numbers from the client** (a read must return at least the last acknowledged number) were not built. They
need one writer per key, which removes the concurrent overwrites that the protocol has to survive.

**Unique values and zones** (Gibbons and Korach) were chosen. Each write has its own ID, so a read names the write
that it observed. A write and its reads are adjacent in any linearization, and two numbers describe the group: the
earliest end and the latest start. An order exists unless two such zones must each precede the other, which a sort
finds. One key with 1,000,000 operations and 300 in flight takes 0.57 s. A 1.84-million-operation `contended` run
takes 0.4 s on 32 cores. A synthetic history of 20 million operations, 2 million of them on one key, takes 2.2 s, with a peak RSS
of 2.2 GiB.

## Extending zones to this object

- **Refused writes** end at infinity. If no read observed one, it constrains nothing.
- **A tag update applies to whichever version is current.** A read that returns it names that version, so the update
  joins the version's zone like a read. The check runs on two levels, versions and (version, tags) pairs, and requires
  the PUT's own tags to come first within a version. An unobserved update only needs an instant outside every pair's zone.
- **A DELETE has no value**, so a 404 does not name its cause. A greedy sweep delays each write as long as possible and
  spends the started DELETE with the earliest deadline when a 404 needs one. The same sweep with the roles exchanged checks
  that an acknowledged tag update found an object.

## Cross-check, and what it found

`TestCheckAgreesWithPorcupine` mutates random histories of 4 to 15 operations on a coarse clock, so that ties are common.
With 40,000 histories for each of five mixes, 86,190 were not linearizable. The checker rejected no linearizable history.
It missed none without DELETE and none without tag updates. With both, it missed 381 of 23,436, all with an acknowledged
tag update that no read observed.

The first version rejected valid histories within the first 100 seeds, for two reasons:

1. When a tag update ended at the instant at which a version's zone began, the update was handled first.
2. Wrong assumption: an object exists from the start of its zone. The PUT can take effect any time after it was sent, long
   before the first read, and a tag update in between finds it.

The fix for the second treats a PUT as a plain interval in the presence sweep, which is a relaxation. The two sweeps are
also independent, although one order has to satisfy both. These cause the misses above. One joint greedy sweep is not sound: a
PUT that expires unused could have followed an earlier DELETE and served a later tag update, so it would need branching. The
missed violation is a tag update that reports success on an absent object and leaves no trace, so search was not worth adding.

## Conditional changes

A change with `If-Match` names its base, and must directly follow it. The versions that such changes link form a chain, which takes
the place of one version in the zone test; within a chain the order is given. That is exact. The rest is a set of necessary conditions:

| Response | Check |
|---|---|
| A create succeeded | It observed an absence, and it has a delete of its own. The sweep alone accepts two concurrent creates, which both observe the same absence |
| A conditional delete succeeded | It ends its chain. It explains a 404 only until a PUT that must follow the chain. As a plain interval it missed a delete that removed a concurrent PUT |
| 412 for `If-Match` | The object existed, and another PUT can have followed the base by then |

With a mix of every kind but tag updates, Porcupine rejected 410,773 of 600,000 random histories. The checker missed 8,266 of those (2%), and rejected no other.

That comparison found a false alarm at seed 77,632, which failed deletes could already cause. The sweep spends the delete with the earliest
deadline. That is wrong if it is an acknowledged one, and the true cause is a failed one that expires later: the acknowledged delete is then needed again. It now still takes effect in that case.

The base of a conditional change is stored in the existing `DataID`, so the history file and its 40 bytes per operation are unchanged.

Both checkers count a conditional change as a later change for the rule about failed ones. They cannot see the [exceptions](overtaken-versions.md), and would report them.

## Results on other systems

- SeaweedFS 4.18, no fault, 34,000 operations: 5 stale reads of a version whose overwrite had been acknowledged. The run had
  concurrent tag updates; the cause was not investigated.
- MinIO 2025-01 with stock durability, 2 servers paused and 1 killed, PUTs timing out after 3 s: 3 preloaded keys returned 404 in
  the final read, with no DELETE in the mix. One run; the cause was not investigated.
- Swift 2.30, no fault, 1,741 operations: no violation.
