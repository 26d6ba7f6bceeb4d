# A failback missed changes, and exited with 0

**Found by** a tester (a model) in a review, and then reproduced on real processes.

## A replicated prefix

**Symptom.** After `ecstore promote` of a bucket, the replicator of one of its prefixes continued, and replaced a client's tile by an older one. The failback asked for a promotion
of the prefix, and then missed what the clients had written between the two promotions.

**Cause.** Each prefix has its own names of stored cursors, so neither command saw the promotion cursor of the bucket.

**Fix.** Both also read that cursor. The replicator refuses to run, and the promotion of a prefix takes its position. That costs a replicator with a prefix one read every 5 s.

**Test.** `TestReplication/promotion`.

## A clock that is behind

**Symptom.** With the clusters' clocks 10 minutes ahead of the replicator's, the failback printed no key, and left A with its unreplicated changes.

**Cause.** It read the feed of A until the watermark had passed the time of its own machine.

**Fix.** It stores the old cursor in A again, and takes the time of that write, as `--until-current` does.

**Test.** `TestFailbackWithAClockThatIsBehindTheClusters`.
