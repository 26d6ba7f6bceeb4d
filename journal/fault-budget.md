# The simulator's fault budget

## Problem

At 47b30e3 two million seeds lost nothing, and a real cluster lost objects without losing a disk. The simulator had
its own control plane, which charged each change of holder as a destroyed disk and cancelled the move if the budget
was spent. It also charged any damage as the whole fragment, and had no read errors. Every schedule in which the
product destroyed data was therefore either never run or booked as a fault.

## Decisions

**The production control plane.** `health.Liveness` and `health.Cluster.AdvanceMap` run on a map of one partition. Two
things stand in for the rest of a cluster: weights make the planner rebalance, and 112 servers that only answer probes
lift the limit of 2 simultaneous timeouts. A separate fault makes any change that `CanChangeHolder` permits, since safety
must not depend on the planner. The controller steps only after an event, because convergence is defined as an empty
event queue. It takes 6% of the CPU time.

**What a version is owed.** Three options:

| Option | Verdict |
|---|---|
| Allow a fault if 10 fragments remain, and check that 10 remain (47b30e3) | A wrong drop from 14 to 10 only makes the injector more careful. It is never reported. |
| Count the losses that the fragments would really survive, and never let that fall | Rejected on paper. Copies on former holders and handoff fragments raise it, and their correct drop lowers it. |
| 2 from the start, raised only by home fragments, lowered only by destroyed bytes | Chosen. The check after each drop tries every choice of the remaining losses, so no second fault has to hit the right pair of disks. |

The check is cheap: a greedy matching of servers to indexes settles nearly all cases before the exhaustive search.

**Named rules instead of patches.** Mutants matched source lines, and a rewrite of the read planner and recovery would
have broken nearly all 77. `mutation.IsDisabled("rule")` is constant false without a build tag. It costs a clause in the
production code, which is why it was ruled out [at first](simulator.md). Tests declare their rules in a directive, so there
is no central table, and a rule that nothing catches fails the test.

## Does it find the known faults?

With the membership rules of 47b30e3, 340 of 2,000 seeds failed, 310 of them in the new check. With the new rules and one
disabled, at e9922ce (`--seeds 1000`):

| Disabled rule | Failed seeds | Of those |
|---|---|---|
| A former holder drops only resolved versions | 82, `durability` | 42 with the production planner alone, 33 of them after a dead timeout |
| Former holders stay listed until the holders are clean | 5, `durability` | |
| Repair uses the fragments of former holders | 15, `convergence` | |
| A damaged fragment is kept | 125, `durability` | 62 with read errors and no corruption, 32 the other way round |

## Defects found in the new code

| Defect | Effect | Seeds |
|---|---|---|
| Marking a fragment as damaged cleared its landing time | The fragment of a PUT in flight was collected as abandoned | 2 in 4,500 |
| The copy of a move ignored damaged fragments when it set the complete flag | A former holder dropped a fragment after a read error, once the tenth | 7 in 500,000 |
| A repeated link of a multipart part replaced a copied fragment | An intact fragment became a damaged one | 6 in 500,000 |
| Repair verified only undamaged fragments of an unfinished write | With damage in different stripes, the key answered 503 until overwritten | 4 in 30,000 |
| A holder that had got its slot back restarted its join at each map of the same epoch | It never inherited the slot again, and the partition lacked a quorum | At least 2 in 30,000 |
| A step was idle while the report of a join was postponed | The slot stayed joining | At least 2 in 30,000 |
| A new holder with only the tombstone of a failed DELETE counted as clean | The former holder left the map while the current version had 13 fragments | 1 in 1,000,000 |
| A late link of a corrupt part replaced a fragment that a read error had marked | An intact fragment became a damaged one | One seed |
| A chunk of a whole copy counted as a verified handoff fragment | A read committed a failed PUT with 9 intact fragments | 2 in 1,000,000 |

Four of these come from one change of meaning: a fragment can now be stored without being held. The model that checked
the membership rules had no damage, so only their combination showed it.

## Mistakes in the simulator

- A restored disk still says "voter" until its server starts, and counted as caught up. Ten disks were then rolled back
  together, and a read was stale.
- A server that was destroyed for good could get an old disk back, whose fragments raised the tolerance.
- A rebuild with more than 14 sources shared one operation between two drivers, and hung.
- The write-back check wanted 10 whole fragments, where 10 chunks of each stripe suffice.
- A fragment from an earlier attempt of an upload raised the tolerance, although its paused server had already decided to drop it.
- Maps reached a server that was cut off from everybody, so no predecessor was ever truly isolated. A script showed that.

## The first million seeds with whole copies

At commit 8f27b64, `ecstore simulate --first-seed 20000001 --seeds 1000000 --max-failures 1000` sends 36 million client requests
and takes 4 core-hours. No seed loses an acknowledged version or one of its tolerated losses, and none gives a wrong answer.
Ten fail:

| Seeds | Check | What happens |
|---|---|---|
| 20011663, 20117570 | `durability` | A read took a chunk of a whole copy as proof that a corrupt handoff fragment was intact, and committed a failed PUT with 9 fragments. Both pass with the rule that a whole copy verifies no handoff fragment. |
| 20005007, 20151346, 20198756, 20447043, 20478648, 20737354, 20816041 | `refusal` | Open: a read or a header update gets a 503 that the check finds avoidable |
| 20553291 | `budget` | Open: a read receives one fragment twice, within its 28 requests |
