# An unpublished vote later gave a slot to a destroyed server

**Found by** a tester (a model), on real processes. It was a regression of the holders' vote on each epoch.

**Symptom.** A server was drained while the holders voted on a move to it, and was then destroyed. When four holders failed later, it got the slot of a healthy one, and PUTs got 503.

**Cause.** The drain made the controller's compare-and-swap fail, and its retry canceled the move. The holders kept the accepted successor, which Paxos imposed on the partition's next change.

**Fix.** The controller stores each proposal in etcd before its accept round. Every step and retry, also of a new leader, first completes the unpublished ones.
The move thus takes effect as if it had preceded the drain.

**Cost.** One etcd read per step, and one write per ballot. A ballot covers at most 8,192 partitions.

**Second fix.** A restore between an accept round and its publication lost the record. A new or resumed controller now reads the holders' votes, with ballot 0, and records the accepted ones.
That costs one message per server, and no write in a partition without a vote. A choice that it finds later is [published only if its new holders can join](postponed-vote-assigns-a-stopped-server.md).

**Open.** A server that was removed in between can still get the slot, since a choice cannot be withdrawn, and is then replaced again.

**Tests.** `TestControllerPublishesTheChoiceOfAnInterruptedStep`, `TestUnrecordedProposalBindsNoLaterChange`, `TestPendingVoteWaitsForTenWorkingHolders`,
`TestRestoredControllerPublishesAnEarlierChoice`, `TestRecoveryOfPendingVotesContinuesUntilAQuorumReplies`,
`TestControllerRepeatsTheRecoveryOfVotesAfterAPause`, and the expected failure `TestKnownIssuePendingVoteAssignsARemovedServer`.
