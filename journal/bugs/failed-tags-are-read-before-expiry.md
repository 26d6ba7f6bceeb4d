# The tags of a failed update could be read just before an expiry

**Found by** reading the design.

**Cause.** Expiry yielded to the reservation of an update for only a minute. After that, 10 promises sufficed, although the other 4 servers could have the update's marker.
If they returned between the ballot and the tombstone, repair could spread tags that the expiry had not checked.

**Fix.** Past such a reservation, expiry needs the promises of all 14 slots. A promise counts only without newer metadata, so no slot then has the marker.

**Cost.** An object whose last update has failed does not expire while one of its servers is down or slow.
The simulator's refusal check did not know that rule at first, and failed 2 of 20,000 seeds. It now permits the refusal if the reservation exists and a slow, failed or joining slot had not answered the prepare.

**Test.** `TestExpiryYieldsToTheHiddenMarkersOfAnUpdate`, with a mutant. [A step of the clocks](clock-step-exposes-tags.md) needed a further rule.

## A limit: an old disk brings the marker back

A server has the only marker of a failed update, loses it with its disk, and gets that disk back after all 14 slots have promised. If the expiry is interrupted and its resolution is delayed,
repair spreads the marker, and a read returns its tags before the tombstone is committed. `TestOldDiskShowsOnlyUnacknowledgedTagsBeforeAnExpiry` shows that in the simulator. No acknowledged update is lost.
The guarantees state it, for the reason in [settlement](../settlement.md#the-disk-that-returns).

The proposer cannot prevent it, because no reachable disk has the marker when it decides. Only the servers could refuse it.

**Failed attempt.** A server that had accepted the tombstone refused newer metadata of its base. The test then passed, but two scripts in which an update races with an expiry got a 503 that the refusal check forbids.
By reasoning, it also leaves the time between promise and accept open, and changes the replay of commits that are already logged, which needs a new format.
