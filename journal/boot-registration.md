# Registering the boot of a catch-up

## Problem

A server acknowledges a change, loses its disk, and catches up from peers that get the change only later. The coordinator counts 10 acknowledgements for 9 copies, and five voters can then report the previous version.
Only the wait of one deadline before catch-up prevented that, and a [suspended proxy](bugs/short-suspension-extends-deadline.md) outlasts any wait. A script showed it with a suspension of 0.9 s.

## Options

| Option | Verdict |
|---|---|
| Wait longer before catch-up | It only raises the length of the suspension that is needed, and delays the votes after every restart. |
| Crash vectors: every reply has the boots of all 14 slots, which catch-up first stores on a quorum | It needs 10 peers where catch-up needs 5, and a restarted server may not acknowledge until it has the vector. It adds over 100 bytes to every reply. |
| Store registrations on the sources' disks | A full disk could not be a source, and a source that loses its disk forgets them all the same. |
| A source refuses changes whose clock sample precedes a catch-up | Nothing is added to replies, but a read also counts first replies, which have no deadline. |
| Register in memory, report for an hour, and let a new boot stand for forgotten registrations | Chosen. |

None but the last was built.

## What the first design missed

**The sources are not the only servers that catch-up relies on.** The argument was that any 10 acknowledgements include a source, which either gives catch-up the state or reports the new boot. But catch-up adopts an unconfirmed
state only if a read returns it, and that read can pass over it on the votes of five servers that are no sources. In the original script, slots 1 to 5 are the sources and have the tombstone, and slots 6 to 10 outvote them.
The reads of catch-up therefore register too. The mutant without that fails the script.

**Boots are random, so a registration does not say which of two is later.** A source orders them by an instant of its own clock that the registering boot has seen. A coordinator needs no order: it asks again, and the reply to a request that
follows the registration cannot be from an earlier boot.

**A source that restarts forgets.** For a change this is exact and nearly free. A server executes a change only if its deadline names the present boot, so the first requests of a round, which are sent together, reach only boots that are older than all
its acknowledgements. Only a resend can reach a later boot, and the earlier acknowledgements are then requested again. That costs one more round trip, as when a new proxy first meets servers that have run for less than an hour.

**A read cannot do the same.** A new proxy sees every boot for the first time, and asking 9 holders again does not fit the 28 requests beside probes. A read therefore suspected only what its own clock placed late in the read. That [was wrong after a long suspension](bugs/suspended-read-counts-a-lost-marker.md), and pings have replaced the following rules.

- The first rule suspected a server whose uptime was below the age of the read. Drift and latency made that true of servers that had started just before, and five tests failed with avoidable refusals.
- The second had a margin of 2 s, and exempted voters, which cannot have restarted within a deadline. It was safe for undetected suspensions of up to 3 s.
- A registration that is older than the read voided only a reply whose uptime proved it earlier. Otherwise a second restart would have cost every read of an unconfirmed state a write-back for an hour.

At first every resend counted as possibly reaching a later boot. One lost connection in a ballot then repeated the whole round, and in seed 31223712 the repeated promises were lost and a conditional PUT was refused.
A resend whose deadline names the same boot as the first request now voids nothing.

Asking again exposed a gap in `Write`: it checked only the first reply of a restarted server for lost fragments, and seed 1311 had a fragment that was found damaged before the second.

## Cost

A reply in the steady state has no additional byte. For an hour after a catch-up, its peers add about 16 bytes to each acknowledgement and each unconfirmed state of that partition, and the coordinator allocates for them.
A server does two more atomic loads per reply. The first read of catch-up to a peer takes one more round trip, for a sample of its clock. None of this was timed.

## What could not be deleted

The correction for short suspensions stays, because collection and the ballots rely on deadlines too. So does the wait of one deadline.

## Evidence

`TestRandomRestartsDuringASuspension` suspends a proxy for a minute without detection, and passed 5,000 schedules. In 1,000 schedules, the votes check fails 136 times without the use of registrations, 29 times without those of scans, 4 times
without those of reads, and once without the rule for restarted sources. Each rule also has a script that fails without it.

## Detailed rules

### Forgotten registrations, reads and listings

Registrations are kept in memory, so that a full disk can still be a source. A peer that restarts forgets them. A change therefore also repeats the acknowledgements that it
had requested before it knew the new boot of such a peer.

A read has too few requests to repeat them, so it pings those servers instead. A server that still runs in the boot of its reply has lost nothing since. Repair does the same with an empty scan.
Neither is needed for a confirmed state. A listing accepts only confirmed states, and leaves the others to a read.
