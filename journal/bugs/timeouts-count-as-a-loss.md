# `list-unreadable` and `accept-loss` took three timeouts for a loss

**Found by** a tester (a model), on real processes.

**Symptom.** With five lost disks and an intact one that needed 6 s per read, 7 of 34 listed objects had an intact whole copy. `accept-loss` replaces hidden records and deletes parts after the same check.

**Cause.** `checkReadable` counted the third timeout as a loss, because a removed server that never answers also makes the read of a lost object time out.

**Fix.** Both commands send nothing to removed servers that neither answer a ping nor report. A remaining timeout makes the object recoverable, and fails `accept-loss` before it replaces the record.
A further read verifies each refusal, because a shed request or a lost connection also ends in `ErrFewFragments`. It fetches only inline fragments.
The costs are that read, and 5 s for the ping of silent servers, twice in `accept-loss`. Lost objects are omitted while a disk of their partition is slow.

**Tests.** `TestKeyWhoseReadsTimeOutMayRecover`, `TestHiddenRecordWhoseReadsTimeOutIsNotReplaced`, `TestOverloadedServerConfirmsNoRefusal`.

**Open.** A removed server with a readable disk counts as lost if it is down when the command starts: `TestKnownIssueStoppedRemovedServerCountsAsLost`.
