# One full survivor blocked `repair accept-loss`

**Found by** a tester (a model), on real processes. It was a regression of the holders' vote on each epoch.

**Symptom.** With 5 of 14 disks lost and ENOSPC on one survivor, the command failed after 2 minutes, and all PUTs got 503.

**Cause.** The quorum was all 9 survivors, and the full one could not store its vote.

**Fix.** The quorum shrinks by the number of full survivors, down to 5. Five holders intersect every earlier quorum of 10, and are a majority of at most 9. After a failed vote, the command's error says to free space.

**Cost.** Each omitted holder lowers by one the number of wiped disks that an unpublished choice survives. With fewer than 5 survivors that can store a vote, the operator must free space on the others first.

**Test.** `TestAcceptedLossOmitsUpToFourFullHoldersOfNine`.
