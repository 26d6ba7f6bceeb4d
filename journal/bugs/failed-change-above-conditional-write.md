# A failed PUT or DELETE replaced a later conditional write

**Found by** reading the design, and shown by a tester (a model) on real processes. Another tester broke the [first rules](../overtaken-versions.md) in three ways:

| Trigger | Effect |
|---|---|
| A read during a later plain PUT, whose markers made 10 slots hold the failed version "or a newer one" | 404 for about 20 of 100 keys |
| Two failed DELETEs on 4 slots each, and two replies 50 ms late | 20 of 20 keys lost |
| The failed DELETE on 9 restarted servers, which the proposer ignored | 20 of 20 keys lost |

**Cause.** A conditional version C sorts directly after its base, so below the failed version F. The first rules withheld F only with a proof that it was uncommitted. Without one, F won.

**Fix.** The default is reversed ([rules](../../docs/formats/fences.md), which [settlement](../settlement.md) has replaced at cluster version 4). C's marker is a fence: its server refuses F, and C is acknowledged only with 5 fences, so F never reaches 10 servers.
A read that sees a fence waits for the proof or answers 503. The proposer also commits an F that restarted servers show.

**Cost.** No round and no fsync. The commit records of format 3 have 2 more bytes, because the store logs a commit before it applies it, and a replay must refuse the same ones.
In 40,000 seeds, 20 requests were refused by a fence, and 3 keys needed an overwrite. A third of the seeds use the proxies' skewed clocks, which no cluster with conditional writes does.

## Options that were not built

| Option | Why not |
|---|---|
| C sorts at a later time, and the promise refuses the markers in between | Linearizability would depend on the refusal. Five rolled-back disks forget their promises, F is committed and read, and C's marker then surfaces above it. A read with 4 servers down would also have to resolve a dead proposer's ballot. |
| A fence without the margin of 2 s | It refuses ordinary concurrent PUTs |
| Acknowledge only with 10 fences | Conditional writes fail with 4 servers down while F is on 4 others |
| Commit F if all 14 slots cannot decide | That is the loss again, without an error |

## What the simulator showed

Ordinary seeds rarely hide a marker for 3 s, so `TestRandomFailedChangesBesideConditionalOnes` does little else. In 3 of its first 6,000 schedules a second failed change made 10 slots hold
F or a newer version. Repair passed over the second as overtaken, and committed F. It now prefers the second. No F was committed in 24,000 schedules after that.

## The first 3 s

The margin left a gap: a tester lost 20 of 20 conditional PUTs that began 1.3 s after the failure. [Reservations](failed-change-with-wrong-clocks.md) close it. C's first read
shows F's timestamp, C waits until F is committed or 2 s old, and takes a header timestamp that fences F. That costs C up to 2 s after a failed change, and the rest of a concurrent one.

The first build did not wait for a reservation that looked old, and always counted fences. The audit's `ClockSkew`, whose median time jumps by a year, then refused 3 conditional
changes. C now waits at least 340 ms, and counts fences only if its first read has shown a reservation above it. One of three further runs refused a plain PUT,
which led to [renewals](fence-refuses-running-change.md).

| Option that was not built | Why not |
|---|---|
| C fences F at once | A concurrent PUT gets 503 |
| The reservation holds F's whole state, and C commits it | A reservation on fewer than 10 slots is hidden from a later PUT, and C would then commit F above that PUT |
| C sorts above the reservation | A slow read can still write F back: B, F, C |

## Lost fences

A script in the simulator showed that one lost disk sufficed: with F on 9 slots and C on 5, the emptied or rolled-back slot counted as the tenth that would store F, and a read committed F.
A slot without a vote now counts only if it holds F. The key then answers 503 until it is overwritten, since F may equally have been acknowledged by that disk.
A read that saw no fence at all was [a further bug](read-misses-every-fence.md).

## What remains

- With F on 5 or more slots, restarts of the others can leave the key at 503 until an overwrite. A restarted server may have been rolled back, so its fence proves nothing.
  Nor would a flag that it stored the fence as a voter. The server may then have run on an older image, acknowledged a delayed commit of F as the tenth slot, and returned to the image with the fence.
  Every disk is the same as after a plain restart, so a read of C could be stale.
- With F on 4 slots, a later PUT that fails on 6 others and then loses 5 fragments [leaves the key at 503](unreadable-put-commits-fenced-change.md).

**Tests:** `internal/tools/sim/fence_test.go`, `TestFencedCommitIsRefusedFromFormat3AlsoInAReplay`, and `checkFence` in every seed. `TestFailedPutIsWrittenBackDuringCreate` expected
a create to be acknowledged below a PUT that had failed three hours before. It now expects 503.
