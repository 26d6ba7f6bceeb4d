# An interrupted `repair accept-loss` blocks a partition's epochs

**Found by** a tester (a model), on real processes. **Open.** It came with the [votes on epochs](bug-two-control-planes-assign-one-epoch.md).

**Symptom.** The command is interrupted in its accept round, and the five removed servers return. They keep their slots, `node wait` does not end, and `status` has no warning.
It showed in 2 of 2 runs, and not in one without the interruption. By the code, stopping the five and repeating the command ends it.

**Cause.** The holders have accepted a successor with five changed slots. The controller must adopt it, but only `accept-loss` may exceed `MaxJoiningSlots`, and that finds no blocked partition.

**No fix was attempted.** The tester suggests reporting such a choice in `status`, and letting a repeated command publish it.

**Test.** `TestKnownIssueUnpublishedAcceptanceOfALossBlocksEpochs`.
