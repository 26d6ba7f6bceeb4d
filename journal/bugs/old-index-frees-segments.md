# An older copy of the index freed live segments below format 3

**Found by** the fix of [a truncated manifest](truncated-manifest-frees-segments.md). It was expected to end with the operation at versions 1 and 2,
but a store of those formats still opens, compacts and frees segments during an offline upgrade.

**How it showed.** Compaction moved a fragment and deleted its segment, and `index/` was then replaced by an older copy. After the next start the fragment was unreadable or unknown.

**Cause.** In the old index, the segment with the moved fragment has no live bytes. Only `states/CHECKPOINT` revealed the index's age, which needs format 3.

**Fix.** Below format 3, a server rebuilds its index if a segment with live bytes is missing or the log tail has a gap. A server writes a record at each start, so a deleted part of the log leaves such a gap.

Rebuilding every store below format 3 was rejected. A rebuilt server of those formats counts as empty, and an offline upgrade would do that to all of them at once.

**Cost.** A server of an old format that has really lost a segment rebuilds needlessly, and then catches up like an empty one.

**Test.** `TestOldIndexDirectoryLosesNoFragment`.
