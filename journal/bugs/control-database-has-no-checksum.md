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

**Open.** A write gets its checksum about 0.1 s after its commit, and later on a slow disk. Damage before that, or after a crash in that time, is not detected.
Closing that gap needs a checksum inside etcd's own transaction. A new member also trusts the keys that it receives.

**Tests.** `TestMemberWithADamagedDatabaseDoesNotStart`, `TestRunningMemberWithholdsADamagedKeyAndStops`, and the expected failure `TestKnownIssueDamageToTheLastWriteBeforeACrashIsAccepted`.
