# One full holder blocks the replacement of four lost ones

**Found by** a tester (a model), on real processes. **Open.**

**Symptom.** Another program has filled one holder's file system, and four other holders are lost. The partition keeps them and refuses writes until space is freed.
`repair accept-loss` skips it, and exits with 0 if it has unblocked another partition. It showed in 3 of 3 runs, and not in one without the full disk. The release ebf5e02 fails earlier in that script, in its scan.

**Cause.** With exactly 10 remaining holders, a new epoch needs a stored vote from each. `IsBlocked` counts the full one as working.

**No fix was attempted.** The tester suggests counting such a partition as blocked, and omitting full holders from its quorum as with five lost ones.

**Test.** `TestKnownIssueFullHolderBlocksTheReplacementOfFourOthers` shows the vote, not the exit status.
