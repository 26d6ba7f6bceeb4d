# A member that had lost its last revision kept serving

**Found by** a tester (a model), on real processes, in [the checksums of the database](control-database-has-no-checksum.md).

**Symptom.** A bit flipped in the element count of the last page of keys of a stopped member. The member started, `status` reported 3 healthy members, and CreateBucket got 503.

**Cause.** A member took every database that was older than `CHECKSUMS` for a copy of a running member, and discarded the file. etcd's consistent index was intact, so raft did not apply the lost revision again.

**Fix.** The file also has the consistent index. A member does not start if its database has reached that index without the revision.
It reads the index before etcd starts, because an election in an older copy raises the index without a revision.

**Cost.** One read of the index per start and per renewal of the file. A file without the index is discarded as before.

**Tests.** `TestMemberThatHasLostItsLastRevisionDoesNotStart`, and `TestMemberStartsFromACopyWithNewerChecksums` for the opposite case.

**A damaged index.** A flipped bit in the consistent index itself was not detected at first. etcd skips the raft entries up to a raised index, and applies those after a lowered one again. The index in `CHECKSUMS` is no bound, because an undamaged database is ahead of it after a crash and behind it in a copy.
[The replay of the WAL](control-database-has-no-checksum.md#the-last-write-before-a-crash) now detects every index that selects other changes. `TestEveryFlippedBitOfTheConsistentIndexIsDetected` flips all 64 bits.
