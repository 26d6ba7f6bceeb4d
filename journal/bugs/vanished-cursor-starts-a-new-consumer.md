# A consumer whose stored cursor had vanished skipped events without an error

**Found by** two testers, which are models.

**How it showed.** `ecstore notify` was stopped with 20 undelivered events. Then the bucket's only notification rule was removed and put back, or the partition of the cursor lost all 14 disks and the operator accepted the loss.
At its next start the command delivered later events, but none of the 20, and logged nothing. A promotion cursor could vanish in the same ways.

**Cause.** The only evidence of a consumer was its stored cursor, an object under the ID of the feed. Without that object, `Follow` took the consumer for a new one.

**Options.**

| Option | Outcome |
|---|---|
| Keep the cursors' objects when a feed ends | It does not cover lost disks. |
| Record each restart of a feed, and then refuse a new cursor at `oldest` without a flag | It refuses consumers that really are new, and a consumer with `--start now` still skips the events. |
| Keep the name and the prefix of each cursor in the bucket's record in the catalog | Chosen. One rule covers both triggers and every client: a name without an object is an expired cursor. |

The object is written before the name, because a failure in between would otherwise give a new consumer an expired cursor. A deletion first replaces the object by a mark. Without that, a running replicator could store
its cursor between the two steps, and would never notice the deletion.

**Cost.** The member `cursors` of a bucket is an element of cluster version 5. Creating or deleting a cursor is now a change of the catalog, and so needs the control plane. Advancing one costs one read less.
A cursor that was last stored below version 5 has no name in the catalog, and can still vanish. So do all cursors with their bucket.

**Tests.** `TestCursorWithoutItsRecordHasExpiredUntilItIsDeleted`, `TestFailedChangeOfTheCatalogExpiresNoCursor`, and on a cluster `TestAcceptedLossExpiresTheCursorsAndRestartsTheFeed` and `testLifetimeOfAFeed`.
