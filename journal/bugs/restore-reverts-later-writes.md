# The documented restore reverted acknowledged writes on both sites

**Found by** three testers (models), who followed "More than four losses" with writers running.

**How it showed.** `ecstore copy` from the replica exited with 0, and 6 to 66 of 200 overwrites had their previous bytes. The replicator then spread that. In a versioned bucket the restore got 503, and the
deletion that the guide prescribed instead destroyed the replica's last copy.

**Cause.** A run replaced every key that differed, although the stamp of the copy showed that it was an older state of the same key. A versioned write must keep the current version, which it cannot do for a lost one.

**Fix.** `--only-lost` writes a key only if the destination cannot read it, has no record of it, or has been rolled back. It is the default from a replica. From a backup, a key that has changed since its copy fails without
`--overwrite`. The write names the state that it has found lost, and the proxy confirms the loss before it accepts the write. Such a write replaces a lost version in one step. A copy into a promoted bucket needs a flag too.

| Option | Result |
|---|---|
| Keep newer keys by default, and exit with 0 | Rejected for backups. The restore after a mistaken write would have done nothing, and reported success. |
| Stop the writers during the restore | Rejected. A run reads the whole bucket, and a backup would still revert every change since its last run. |
| `If-Match` and `If-None-Match` alone | They miss a tag update and a deletion between the read and the write. They remain for a proxy of the previous release. |
| Give the restored object the stamp of the copy | Rejected. Each side then looks like the copy of the other, and a repeated restore reverted later tags. |
| Trust the 503 that the run has seen | Rejected. An outage or an overload that ends before the write would have replaced an intact object by an older one. |

**Wrong guess.** Lost objects were expected to answer HEAD. The first test lost five disks directly after a write, whose key then refused HEAD and every listing, so the run failed before its first key.
It now lists only the source, and replaces such a key in a versioned bucket too.

**What remains.** A condition cannot tell a tombstone from no record, and none applies to an unreadable key. The proxy reads the key again after the body, so a client's change of such a key is undone only if it overlaps the commit of the restore. `TestKnownIssueRestoreUndoesAnOverlappingDeletionOfALostKey` and `TestKnownIssueRestoreUndoesAnOverlappingWriteOfAnUnreadableKey` show both cases. A key that was deleted over an hour ago looks lost, and returns from a backup that has it.

**Cost.** Two more reads for each restored key, and a verification for a lost object. A run starts with up to three reads of cursors.

**Tests.** `TestReplication/restore-replica` and `restore-backup`, `TestRestoreAndRepairOfLostVersions`, `TestExpectedStateReplacesTheOrderOfStamps`, `TestExpectedStateIsCheckedAgainAfterTheBody`, `TestWriteOfAnUnreadableKeyYieldsToOneDuringItsBody`.
