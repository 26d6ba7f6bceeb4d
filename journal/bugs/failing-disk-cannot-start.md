# A stopped server could not serve a disk that fails writes

**Found by** a tester (a model), on real processes, as the rest of [a defect of the runbook](runbook-stops-readable-disks.md).

**How it showed.** Seven of 21 disks failed writes and stayed readable. Their servers were stopped before repair had finished, and exited at every start. The objects that needed their fragments stayed unreadable.

**Cause.** A start locks files, syncs the directories and the log tail, and removes uncommitted files. Each of those failures ended it.

**Fix.** If the map has the server as removed, it repeats the recovery on a view of the file system that refuses every change, and omits the syncs. It is then a `failing` server, whose fragments reads and repair use.
On a read-only mount it takes a shared lock of its directory. Other servers still exit: an unsynced log tail may not be durable, and their next start may find the disk writable.

**Limit.** A store that needs a rebuild or a conversion, or may lack markers, cannot open without a checkpoint. The error then says to copy the directory to a working disk.

**Cost.** None on a working disk.

**Tests.** `TestStoreOpensReadOnlyOnADiskThatFailsWrites`, `TestRemovedServersStartAgainOnDisksThatFailWrites`.
