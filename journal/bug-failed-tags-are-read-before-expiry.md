# The tags of a failed update could be read just before an expiry

**Found by** reading the design.

**Cause.** Expiry yielded to the reservation of an update for only a minute. After that, 10 promises sufficed, although the other 4 servers could have the update's marker.
If they returned between the ballot and the tombstone, repair could spread tags that the expiry had not checked.

**Fix.** Past such a reservation, expiry needs the promises of all 14 slots. A promise counts only without newer metadata, so no slot then has the marker.

**Cost.** An object whose last update has failed does not expire while one of its servers is down or slow.
The simulator's refusal check did not know that rule at first, and failed 2 of 20,000 seeds. It now permits the refusal if the reservation exists and a slow, failed or joining slot had not answered the prepare.

**What remains.** The minute is measured by wall clocks. If they jump by as much, expiry passes an update whose commits are still in transit: `TestKnownIssueClockStepExposesTagsBeforeAnExpiry`.
Expiry would have to see one reservation in two ballots, a deadline apart on its monotonic clock. That was not built. By reasoning, an old disk that brings the marker back during the expiry has the same effect.

**Test.** `TestExpiryYieldsToTheHiddenMarkersOfAnUpdate`, with a mutant.
