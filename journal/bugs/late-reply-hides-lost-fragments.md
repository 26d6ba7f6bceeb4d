# A PUT ignored a late report of lost fragments

**Found by** a fresh seed of the simulator. It was not shown on real processes.

**How it showed.** A server got an old disk back between the landing and the commit of a conditional PUT. Its reply said that the fragments were gone, but the PUT succeeded without resending them, and would not have survived four more losses.

**Cause.** The reply belonged to the first round of the commit, and arrived during the second, which spreads a fence. A write looked for lost fragments only in replies of its current round. The rounds of a renewal had the same gap.

**Fix.** It looks at every reply until its result. No format changes; the cost is the resent fragments.

**Test.** `TestConditionalPutResendsFragmentsLostBeforeItsSecondCommit`.
