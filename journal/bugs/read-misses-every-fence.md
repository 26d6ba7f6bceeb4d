# A read that missed every fence committed a failed change

**Found by** a script in the simulator, while the [fences](failed-change-above-conditional-write.md) were built. It was not shown on real processes.

**How it showed.** A failed DELETE F was on 9 slots, and a later conditional PUT C was acknowledged with its marker on the other 5. Its confirms were lost, one of the five lost its disk and four stopped.
A HEAD then wrote F back to the empty disk, and C was lost.

**Cause.** A holder of F counted towards C's 10 commits, but stored nothing of C. Only the confirm told it of the fence, and that is neither acknowledged nor synced.

**Fix.** If fewer than 10 of its holders are free of a fenced version, C commits a second time with itself as the confirmed state, and succeeds once 10 slots have synced that.
Every quorum of a read or a catch-up then includes one of them. A commit has always had that field, so no format changes. A repeated Complete uses the same round.

Reading the fence from the accepted proposal was rejected, because reads would then depend on ballots.

**Cost.** One more synced round, only for a conditional write that meets the marker of a failed change. The read in the script now gets 503, since F might have been acknowledged by the lost disk.

**Test.** `TestFailedChangePassesNoLostOrUnreachableFence`.
