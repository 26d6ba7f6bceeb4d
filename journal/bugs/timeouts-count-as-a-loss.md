# `list-unreadable` and `accept-loss` took three timeouts for a loss

**Found by** a tester (a model), on real processes.

**Symptom.** With five lost disks and an intact one that needed 6 s per read, 7 of 34 listed objects had an intact whole copy. `accept-loss` replaces hidden records and deletes parts after the same check.

**Cause.** `checkReadable` counted the third timeout as a loss, because a removed server that never answers also makes the read of a lost object time out.

**Fix.** Both commands send nothing to removed servers that neither answer a ping nor report. A remaining timeout makes the object recoverable, and fails `accept-loss` before it replaces the record.
A further read verifies each refusal, because a shed request or a lost connection also ends in `ErrFewFragments`.
The costs are that read, and 5 s for the ping of silent servers, twice in `accept-loss`. Lost objects are omitted while a disk of their partition is slow.

**Tests.** `TestKeyWhoseReadsTimeOutMayRecover`, `TestHiddenRecordWhoseReadsTimeOutIsNotReplaced`, `TestOverloadedServerConfirmsNoRefusal`.

## A stopped removed server counted as lost

**Symptom.** A removed server with a readable disk counted as lost if it was down when `list-unreadable` started. An operator who followed the list deleted recoverable objects. The command also advised starting such servers, which the runbook forbids after `accept-loss`.

**Cause.** "Removed" says that a server gets no slots, not that its disk is gone. Nothing recorded the latter.

**Fix.** From cluster version 4, `accept-loss` names the silent removed servers of the partitions that are blocked or have an unreadable key, and marks them as abandoned in the map after the confirmation. `list-unreadable` omits the objects that an unmarked one
may have, and advises a start only for those. The mark is never cleared, so maps merge it by a logical or. The cost is that `accept-loss` must precede the list even if no partition is blocked.
Both commands now find the silent servers once, which saves `accept-loss` 5 s, and keeps a server that stops after the confirmation from counting as lost.

**Tests.** `TestStoppedRemovedServerCountsAsLostOnlyAfterAnAcceptedLoss`, `TestKeyIsNotLostIfARemovedServerStartsDuringTheScan`, `TestAcceptLossReplacesFiveRemovedHolders`.

## Overload counted as the loss of a large object

**Found by** reading the code. The verifying read fetched nothing of a large object, and its success confirmed the refusal. An object with damaged fragments was therefore listed if servers had shed the requests of two GETs.

**Fix.** That read now opens the fragments as a GET does, and closes the streams. A failure of the download needs no verification, because it reports unavailable sources itself. **Test:** `TestIntactLargeObjectConfirmsNoRefusal`.
