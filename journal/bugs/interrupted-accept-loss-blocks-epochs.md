# An interrupted `repair accept-loss` blocks a partition's epochs

**Found by** a tester (a model), on real processes. It came with the [votes on epochs](two-control-planes-assign-one-epoch.md).

**Symptom.** The command is interrupted in its accept round, and the five removed servers return. They keep their slots, `node wait` does not end, and `status` has no warning.
It showed in 2 of 2 runs, and not in one without the interruption. By the code, stopping the five and repeating the command ends it.

**Cause.** The holders have accepted a successor with five changed slots. The controller must adopt it, but only `accept-loss` may exceed `MaxJoiningSlots`, and that finds no blocked partition.

**Fix.** The controller reaches the chosen epoch through intermediate ones, with ordinary joins. Slots change in ascending order, so each epoch has the same holders for every proposer.
Before it publishes one, 10 of its holders store the successor as chosen, and then accept no other for any earlier base.

**Cost.** One more synced round trip per intermediate epoch. The controller waits while 4 of the chosen holders are down, because their joins would never finish. If those are lost, the operator must stop the returned servers and repeat the command.

**Rejected by reasoning.** Publishing the successor at once skips the joins, which is unsafe after the removed servers have acknowledged new writes.

**Tests.** `TestUnpublishedAcceptanceOfALossIsPublishedInSteps`, `TestThreeUnfinishedJoinsDoNotBlockTheRemainingSlots`, `TestFourFailedDestinationsPreventAnIntermediateEpoch`,
and `TestEveryEpochHasOneSetOfHolders`, which takes `-first-seed` and `-seeds`. The tester's script passed.
