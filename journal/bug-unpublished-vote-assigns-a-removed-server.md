# An unpublished vote later gave a slot to a destroyed server

**Found by** a tester (a model), on real processes. It was a regression of the holders' vote on each epoch.

**Symptom.** A server was drained while the holders voted on a move to it, and was then destroyed. When four holders failed later, it got the slot of a healthy one, and PUTs got 503.

**Cause.** The drain made the controller's compare-and-swap fail, and its retry canceled the move. The holders kept the accepted successor, which Paxos imposed on the partition's next change.

**Fix.** The controller stores each proposal in etcd before its accept round. Every step and retry, also of a new leader, first completes the unpublished ones.
The move thus takes effect as if it had preceded the drain.

**Cost.** One etcd read per step, and one write per ballot. A ballot covers at most 8,192 partitions.

**Still open.** A restore of the control plane between an accept round and its publication loses the record, and so does an interrupted `repair accept-loss`, which writes none.
Finding those votes needs a ballot in every partition after each restore. That was not tried.

**Tests.** `TestControllerPublishesTheChoiceOfAnInterruptedStep`, `TestUnrecordedProposalBindsNoLaterChange`, `TestPendingVoteWaitsForTenWorkingHolders`, and the expected failure `TestKnownIssueRestoreLosesAPendingVote`.
