# An accepted loss stopped every change feed

**Found by** an independent test of the feed, in reading `repair accept-loss`, and reproduced on real processes with 11 wiped servers and restarted proxies.

**Cause.** The command replaced each lost hidden record that it did not know with an empty one, which is right for a fence. An empty checkpoint does not decode, so no proxy claimed its shard again, and no feed could be
read or enabled. Only an owner that had kept running could overwrite its lost checkpoint in time. Deleting only the lost records would not have sufficed. The oldest cursor would have met a missing segment until the retention ended, and a new owner could have filled a hole that consumers had passed.
A key that the loss had returned to an earlier state also had no event.

**Fix.** If a partition or a record of a feed is lost, the command deletes all 16 checkpoints. The proxies begin new logs with higher numbers, so every cursor expires. A lost stored cursor is emptied and counts as expired,
because a deleted one would restart its consumer without an error. Each owner lists the start of its logs once an hour, and deletes the segments of earlier ones, which used to stay until the feed ended.
The cost is that all consumers must synchronize again, and one listing per shard and feed in an hour.

**A second bug.** If the command was interrupted after the partitions took writes, and no record of a feed was unreadable, its repetition did not know of the loss and expired no cursor.
The command now writes an etcd key before it accepts anything, and deletes that key after the checkpoints.

**Tests:** `TestAcceptedLossExpiresTheCursorsAndRestartsTheFeed`, `TestRepetitionOfAnInterruptedAcceptLossExpiresTheCursors` and `TestSegmentsOfALostCheckpointAreDeleted`.
