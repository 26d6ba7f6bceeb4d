# A postponed vote gives a slot to a stopped server

**Found by** a tester (a model), on real processes. It came with the [votes on epochs](two-control-planes-assign-one-epoch.md).

**Symptom.** The controller, the destination of a move and 4 holders are killed during the move's accept round. The replacement of the 4 then also makes that move, which leaves 9 working holders, so writes get 503.
`safe-to-destroy` approves the destination until then. It showed in 3 of 3 runs, and not in one with the kill in the prepare round.

**Cause.** `CompletePendingVotes` postpones the move, but `ChooseAssignments` must adopt it for the next change and publishes it. `safe-to-destroy` ignores pending votes.

**Fix.** Both paths publish through one function, which requires that the new holders can join with the working servers. The destination of a recorded vote is not `safe-to-destroy`, and stays `draining`.
A vote is recorded only while the map is unchanged, so none begins after the drain. `status` names the awaited server. Once that and the 4 holders are removed, the partition counts as blocked, and `repair accept-loss` replaces all five.

**Cost.** The partition takes writes on 10 holders, but the 4 are not rebuilt until one of the five servers returns or the operator accepts the loss. A health query takes one more etcd read.

**Rejected by reasoning.** Withdrawing the choice forks the epochs if a copy of the control plane has published it. Giving the slot back in the next epoch needs 10 votes, and 9 of that epoch's holders work.

**Tests.** `TestChoiceIsNotPublishedWithNineWorkingHolders`, `TestAcceptedLossPublishesAPostponedChoice`, `TestDestinationOfAPendingVoteIsNotSafeToDestroy`, `TestDestinationOfAPendingVoteKeepsDraining`, `TestFailedDestinationIsAwaitedUntilItIsRemoved`.
The tester's script passed, also when continued with a restart of the destination, and with `accept-loss`.
