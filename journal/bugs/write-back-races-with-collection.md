# A write-back committed a version whose fragments were being dropped

**Found by** reading the code, as [a race with a move](../catch-up.md#records-of-an-earlier-tenure). No seed had shown it.

**How it showed.** In a script, a move does not cause it: a new holder removes its unconfirmed markers before it counts. A restored disk does. The only marker of a failed PUT was lost
with its disk, and a server had the evidence to drop its fragment. An older copy of that disk then brought the marker back. A read that could not rebuild the acknowledged
version verified 10 fragments of the failed one, the drop removed one of them, and the write-back committed it. Repair confirmed it, which retired the only readable version.

**Cause.** A write-back relies on a listed fragment for up to a deadline, but a drop followed its evidence at once, and that evidence says nothing about later restores.

**Fix.** A holder or former holder first only omits an abandoned fragment from its inventories. It drops it if a query that begins a deadline later proves the same again.
Every write-back that counted the fragment has ended by then, so that query shows its markers. The set is in memory, and a restart begins again.

An earlier attempt counted no fragment whose server had replied in an older epoch. It caused an avoidable refusal in 1 of 12,000 seeds, and does not concern restored disks.

**Cost.** Fragments of a failed write that its proxy has not discarded stay at least 5 s longer, and their keys are queried again. A server unlists at most 4,096 per partition at a time.

**Tests:** `TestWriteBackOfRestoredMarkerRacesWithCollection`, `TestWriteBackCountsNoUnlistedFragment`, and for the move `TestReadWritesBackNoMarkerOfAReturningHolder`.
