# The runbook deleted objects that an outage had made unreadable

**Found by** a tester (a model), on real processes.

**Symptom.** Five of 20 disks were lost, and an intact server crashed during the rebuild. `repair accept-loss` succeeded and said to delete the objects of `object list-unreadable`. Of those 167, 72 were readable once the server returned.

**Cause.** The list had every object that the running servers could not serve, and the runbook used it as the list of lost objects. `accept-loss` mentioned skipped partitions only if it had nothing else to do.

**Fix.** The list omits an object whose partition has a holder, former holder or destination that is neither working nor removed, or whose current version cannot be established yet. It then fails and names the remedy.
Marking the lines would not protect a pipeline that deletes them. `--include-recoverable` prints the full list, for diagnosis.
Each candidate is examined and read twice, so a server that stops after the first query fails the command, and one pause is harmless. `accept-loss` reports skipped partitions, and then advises no deletion.

**Cost.** Twice the queries and reads per unreadable object. Lost objects of a partition with a stopped server are listed only after its return or replacement.

**Limit.** A removed server that is down cannot be told from a lost disk. The command names those servers on standard error.

**Tests.** `TestAcceptLossReplacesFiveRemovedHolders`, `TestKeyIsLostOnlyIfNoServerCanRecoverIt`, `TestKeyWhoseServerPausesDuringOneReadIsNotUnreadable`, `TestListUnreadableOmitsRecoverableObjects`, `TestAcceptLossAdvisesNoDeletionAfterSkippingPartitions`.
