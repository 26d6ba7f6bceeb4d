# A resumed index rebuild trusted any index, or deleted its only state log

**Found by** a tester (a model), as two leads from reading [the resumable rebuild](rebuild-on-a-full-disk.md). Tests on crash images showed them. No run of processes has.

Each case needs a rebuild on a nearly full disk that is interrupted after it has written `PROGRESS`.

| Before the next start | How it showed | Cause |
|---|---|---|
| The new index is removed | The store lacked the markers before that position and reported no loss, so its server would have kept its cursors and voted without them | `PROGRESS` was trusted without the index that it describes |
| The new index is corrupt | The same markers were lost, and the server counted as empty | The rebuild started again by deleting the new state log, their only copy |
| After a rollback, the release of format 2 is killed in its own rebuild | Fragments were missing from the index | That release leaves `PROGRESS`, beside an index that is past log records whose large fragments it has yet to land |

**Fix.** A rebuild resumes only with an index whose checkpoint precedes the replay of the log. Otherwise one rename moves the new state log into the replaced one, and the next rebuild
reads the nested logs from the innermost to the outermost. Without `CHECKPOINT`, and so below format 3, the position is not used to skip any record, and the server counts as empty as before.

`PROGRESS` is still written below format 3. The earlier release ignores it, and without it every interruption would lose the markers of the deleted files.

**Cost.** None without that second fault.

**Tests:** `TestInterruptedRebuildKeepsItsMarkersWithoutItsIndex`, `TestInterruptedRebuildReportsTheLossOfItsStateLog` and `TestRebuildDoesNotResumeWithTheIndexOfAnEarlierRelease`. The last constructs
that release's index and does not run it.
