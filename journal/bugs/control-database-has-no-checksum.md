# A flipped bit in a counter or setting in etcd was accepted

**Found by** reading the code of [the catalog's checksums](catalog-has-no-checksum.md).

**Symptom.** A member served a wrong sequence of the catalog's log, wrong settings, or a wrong bucket from before cluster version 3. A flip in a key's prefix hid its bucket.

**Cause.** etcd's database verifies no keys or values.

**Fix.** From cluster version 3, each member writes the CRC-32 of every key at its latest revision to `etcd/CHECKSUMS`. It verifies them at its start, once a second, and in every response, and exits at a mismatch.

| Alternative | Fault |
|---|---|
| A checksum in each value | It needs a migration, and covers neither a missing key nor etcd's version of a key, which is part of the log's sequence |
| etcd's corruption checks | They need peers, and their alarm stops all members |

**Cost.** A member reads its keys once a second. After a write it reads them twice and syncs the database and the file, at most 10 times a second and for a tenth of its time.
A damaged member stops, even if the key does not matter, and must be replaced.

## The last write before a crash

A write gets its checksum about 0.1 s after its commit. After a crash in that time, damage to the write was not detected, and neither was [a damaged consistent index](member-loses-its-last-revision.md).

**Fix.** From version 4, the file describes exactly one commit, with its leases. A starting member applies the later requests of its WAL to a temporary copy of that commit, with etcd's own transaction code, and compares the result with its database byte by byte. The members also compare their `HashKV` every 5 s, which covers a database that the leader has sent.

| Alternative | Fault |
|---|---|
| A checksum in every value, and a sum of the catalog in each of its transactions | This was the plan. It detects neither a damaged `ModRevision` nor a lost revision outside the catalog, which two existing tests require, so the file would have stayed too. It misses the consistent index of a sole member, and every value needs a migration |
| A checksum that the member adds to etcd's own commit | The embedded server has no hook for it |
| Rolling the database back to the file, so that raft applies the rest again | It repairs the damage, but edits etcd's database, and fails after each raft snapshot |
| `HashKV` alone | A sole member has no peer, and a damaged member serves until the first comparison |

The first version read the revision, the index and the leases one after the other, which do not belong to one commit while writes arrive. Only the transaction behind `Backend.Snapshot` sees no uncommitted change.

**Cost.** A start reads the WAL since the last raft snapshot and copies the live keys once. The replay depends on internal packages of etcd, so an upgrade of etcd must pass its tests.

The replay was at first skipped after a space alarm or a compaction, which left a sole member without any check. The file now lists the alarms, the replay refuses what etcd has refused during one, and a member compacts only up to its file's revision.

**Limit.** The replay is skipped if a snapshot from the leader or another member's compaction falls into the 0.1 s before the crash. A member that cannot write its file still compacts, since that frees space, and so cannot replay either. Such a member [waits for a comparison](member-serves-before-its-comparison.md).

**Tests.** `TestMemberWithADamagedDatabaseDoesNotStart`, `TestRunningMemberWithholdsADamagedKeyAndStops`, `TestDamageToTheLastWriteBeforeACrashIsDetected`, `TestReplayRepeatsLeasesConditionsAndSnapshots`, `TestDamageBesideASpaceAlarmIsDetected`, `TestDamageBesideACompactionIsDetected` and `TestMemberThatTwoOthersContradictStopsAndDoesNotStart`.
