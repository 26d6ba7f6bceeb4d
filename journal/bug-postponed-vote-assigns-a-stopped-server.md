# A postponed vote gives a slot to a stopped server

**Found by** a tester (a model), on real processes. **Open.** It came with the [votes on epochs](bug-two-control-planes-assign-one-epoch.md).

**Symptom.** The controller, the destination of a move and 4 holders are killed during the move's accept round. The replacement of the 4 then also makes that move, which leaves 9 working holders, so writes get 503.
`safe-to-destroy` approves the destination until then. It showed in 3 of 3 runs, and not in one with the kill in the prepare round.

**Cause.** `CompletePendingVotes` postpones the move, but `ChooseAssignments` must adopt it for the next change and publishes it. `safe-to-destroy` ignores pending votes.

**No fix was attempted.** The tester suggests proposing nothing for such a partition, and keeping the destination from being removed. The 4 holders would then wait for it.

**Test.** `TestKnownIssuePostponedVoteAssignsAStoppedServer`.
