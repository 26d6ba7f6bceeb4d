# A step of the clocks exposed the tags of a failed update before an expiry

**Found by** reading the design, and shown in the simulator.

**How it showed.** The servers' clocks jumped by two minutes while the commits of a tag update were in transit. A read returned the new tags, and expiry then deleted the object for its old ones.

**Cause.** Expiry took a reservation that was a minute from the servers' time for that of an ended writer.

**Fix.** The first attempt that meets such a reservation fails, and returns that of each slot. Expiry waits a deadline on its monotonic clock, reads the rules again, and passes only if no slot's reservation has changed.
Servers refuse the commits of that writer by then. A wait inside the deletion was rejected, because the second attempt would begin more than 3 s after the read of the rules.

**Cost.** A batch with an object whose last update has failed takes 5.1 s longer, and that object takes one more ballot. The simulator permits the refusal of the first attempt.

**Tests.** `TestClockStepExposesNoTagsBeforeAnExpiry` with a mutant, `TestReservedKeyIsDeletedADeadlineLaterByCurrentRules`, `TestSecondExpiryPassesTheReservationOfAFailedUpdate`.
