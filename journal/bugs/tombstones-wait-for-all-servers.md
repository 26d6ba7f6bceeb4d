# Tombstones wait for all 14 servers

**Found by** reading the code. **Open,** because reclaiming them earlier would weaken a promise.

**How it shows.** While one server is down, its partitions keep every new tombstone. That ends an hour after it has returned or been replaced, which the dead-server timeout does by itself if another server can take its slots.

**Why no earlier reclaim is safe.** The stopped server may have the marker of the deleted object. Once the others have reclaimed the tombstone, it is exactly a
[restored disk](six-old-disks-undo-a-delete.md), although it has lost nothing. Each such server would use up one of the five rollbacks that the protocol tolerates,
so that an ordinary outage would turn a tolerated rollback into an undone DELETE. The [floors](../../docs/design/conditional-writes.md#absent-keys) need that server too: it may hold the only
marker or proposal of a failed create. Any record that lets the others reject those markers for each key is a tombstone.

**Test:** the expected failure `TestKnownIssueTombstonesWaitForAStoppedServer`, which also requires the reclaim after a replacement.
