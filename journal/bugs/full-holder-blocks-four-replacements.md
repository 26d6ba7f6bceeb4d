# One full holder blocks the replacement of four lost ones

**Found by** a tester (a model), on real processes.

**Symptom.** Another program has filled one holder's file system, and four other holders are lost. The partition keeps them and refuses writes until space is freed.
`repair accept-loss` skips it, and exits with 0 if it has unblocked another partition. It showed in 3 of 3 runs, and not in one without the full disk. The release ebf5e02 fails earlier in that script, in its scan.

**Cause.** With exactly 10 remaining holders, a new epoch needs a stored vote from each. `IsBlocked` counts the full one as working.

**Fix.** A partition is blocked if it has a lost holder and needs one of at most 4 full holders for a quorum. `accept-loss` omits up to 4 full holders for any number of lost ones.
Each quorum omits at most 4 of the remaining holders and has at least 5, so any two intersect. The controller cannot do this alone, because a join also needs 10 servers that store the epoch.

**Cost.** The operator must run the command. Each omitted holder lowers by one the number of wiped disks that an unpublished choice survives.
If the full holder can still store a vote, `status` reports [`full-quorum`](one-lost-disk-is-reported-as-too-many.md) until the controller has replaced the lost holders.

**Tests.** `TestAcceptedLossOmitsUpToFourFullHoldersOfTen`, `TestFullHolderAndFourLostHoldersBlockAPartition`. The tester's script passed with 4 and with 5 lost disks.
