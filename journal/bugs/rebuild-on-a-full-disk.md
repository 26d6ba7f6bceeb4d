# An index rebuild on a nearly full disk lost markers in a crash, or ran out of space

**Found by** a tester (a model), in a test of [the exact rebuild](index-rebuilds-stop-reads.md).

| How it showed | Cause | Fix |
|---|---|---|
| Each server was killed once during its rebuild, and then counted as empty, so every GET got 503 | Without space, a rebuild deletes the replaced state log as it proceeds. The new one had no `CHECKPOINT` until the end. While a part of the old one remained, a restart even deleted the new one, and with it the only copy of markers. | Each checkpoint of a rebuild writes that file. Before a deletion, `PROGRESS` records where a restart continues with the new index. The rest of the old directory is renamed before it is deleted. |
| On full disks of 24 MiB, 1 or 2 of 14 servers exited with ENOSPC, and one did at every start | Low space made a checkpoint due every few keys. In a rebuild that frees nothing, and each adds padding and an index file. | There, space makes one due only after 4 MiB of changed states. The test's rebuild writes at most 4 instead of 33. |

**Cost.** Two syncs per checkpoint of a rebuild, and two per deleted file.

**Tests:** `TestRebuildOfAFullDiskSurvivesACrashAtEveryFileOperation`, `TestRebuildOfASmallFullDiskWritesFewCheckpoints`. The first passed without the fix until it
synced the directories before each crash, because the crash images keep every file whose removal was not synced.
