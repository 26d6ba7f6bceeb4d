# Keys that were restored after a loss no longer replicated

**Found by** a tester (a model).

**How it showed.** After the loss of a partition and its restore, 13 of 96 keys kept failing with "the source has lost a change", whose advice would have reverted the new writes.

**Cause.** A conditional write sorts directly after its base, or after the create watermark, which the loss had reset. Its sequencer was therefore below the stamp that the replica had stored before the loss.

| Option | Result |
|---|---|
| Raise the watermarks in `accept-loss` | Not built. It changes the rules of conditional writes, and helps only an absent key, not one that was rolled back to a surviving version. |
| Change the origin of all stamps at a loss | Rejected. A rolled-back state would then replace the last copy. |
| Accept every key that has an event after the loss | Rejected. Repair repeats the events of unchanged objects. |
| **Compare the ages of the two states** | Chosen. A survivor is older than the copy of its lost successor, and a later write is younger. |

**Fix.** On that conflict, each cluster reports the age of its state by the clocks of the key's servers, so a skew between the sites has no effect. A step of either site's clocks between the write and the comparison does.

**Cost.** Two HEAD requests for a key in conflict, and nothing otherwise.

**Tests.** `TestReplication/restore-replica` and `older-source`.
