# Index rebuilds on five servers in a full restart stopped all reads

**Found by** a tester (a model).

**How it showed.** All 14 servers were stopped, and five or more got a `REBUILD` file. After the start every GET got 503 for the 30 s that were polled, and with 14 `status` named `accept-loss`.

**Cause.** Only the index had the partition views, the committed range of the state log and the log position of the checkpoint. A rebuild could therefore not tell that it had
lost nothing, and counted as an empty disk. It was not exact either: it took no promise, reservation or abstention from the state log, and replayed what compaction had left of
the old log over the newer states, which could bring back a removed marker.

**Fix.** Each checkpoint also writes its record and the named records to `states/CHECKPOINT`. If that file, the range of the state log and the log tail are valid, a rebuild
restores every key state as of the checkpoint, takes only fragments from the earlier log, and replays the tail. The server keeps its views, and is stale as after any restart.
Reading the old index instead was not built, because it helps only if that is intact.

**Cost.** One small file and two syncs per checkpoint, from cluster version 3.

**What remains.** A server with an invalid state record, or a damaged marker in its log tail, may have lost an acknowledged change of an unknown key, and still counts as empty. Five of those in
a partition without five voters need `accept-loss`, as five lost disks do (`TestKnownIssueFiveCorruptStateLogsStopARestartedPartition`).
Counting them as stale would serve an old version once six have lost the same marker.
A failed attempt accepted nine servers with disks instead of ten. That test then passed, but a script with 5 old disks, 5 servers down and 4 that had missed an acknowledged DELETE read the deleted object.
Accepting nine only if the other five reply as empty, and none of them because its slot has moved, would stay within the limit of 5 lost disks. That was not built.

**Tests:** `TestAllServersRebuildTheirIndexesInOneRestart`, `TestRebuildWithoutTheIndexLosesNoChange`, `TestRebuildThatMayHaveLostAChangeDropsTheNamedRecords`.
