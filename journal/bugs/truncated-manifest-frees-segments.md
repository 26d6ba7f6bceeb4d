# A truncated manifest freed live segments

**Found by** reading the code, during the fix of [a corrupt manifest](corrupt-manifest-frees-segments.md).

**How it showed.** In a test of the store at format 2, compaction moved a fragment and deleted its segment. The manifest then lost its last records. After the next start the fragment was unreadable or unknown.
On real processes, with the manifests of 7 of 16 servers truncated and their `states/CHECKPOINT` removed, 10 of 615 objects were lost. With the fix, none of 560 was (one run each).

**Cause.** The index opened at an earlier checkpoint, in which the segment with the copy has no live bytes. Only `states/CHECKPOINT` revealed that, which needs format 3.

**Fix.** Each checkpoint writes its record into a table before the manifest lists that table. A start reads the records of the unlisted tables. If one is not older than the opened checkpoint, the server rebuilds
when a segment with live bytes is missing, the log tail lacks a marker, or the replay ends before that record's position. Otherwise the files are those of a crash just before the commit, and the earlier checkpoint is complete.

| Rejected, by reasoning | Why |
|---|---|
| Rebuild after any unlisted checkpoint | An ordinary crash leaves one, and below format 3 a rebuilt server counts as empty |
| Rebuild after any missing segment | It misses a log tail that was deleted as a whole |

**Limit.** An older copy of the whole `index/` directory has no such table. Below format 3 it shows only as missing segments or state files, for which the server [rebuilds too](old-index-frees-segments.md).

**Cost.** A start lists `index/`, and opens each unlisted table. A server that crashes within a checkpoint and also lacks a segment rebuilds needlessly.

**Test.** `TestTruncatedManifestLosesNoFragment`.
