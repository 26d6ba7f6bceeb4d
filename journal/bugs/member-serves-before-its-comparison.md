# A member that could not replay its last writes served them unverified

**Found by** reading [the limit of the replay](control-database-has-no-checksum.md#the-last-write-before-a-crash), and shown by a test with real members.

**How it showed.** A compaction falls into the 0.1 s before a member's crash, and a bit of its last write flips. The member starts, and serves the wrong value until a comparison with two other members stops it.

**Cause.** The start only logged that it had skipped the replay. It then recorded checksums of the damaged value.
The comparison had a gap too: for the revision of a compaction, etcd answers with a hash that it has cached of the range before that compaction. A restarted member has no such hash, so nothing was compared until the next write.

**Options.**

- Refusing to start would cost a replacement after a crash that has damaged nothing.
- Waiting for two peers would keep two of three members from serving together.
- A marker file could remember the state across restarts. Recording no checksums does the same, because the next start then skips its replay again.

**Fix.** Such a member takes part in raft, but refuses reads, transactions and watches, fails `/readyz`, records no checksums and runs no controller. One peer with the same hash, up to at least the member's last revision at its start, ends that.
Two that agree on another hash stop the member. At the revision of a compaction, the members ask for the hash of their latest revision, which etcd does not cache.

**Cost.** One comparison before such a member serves, and 5 s more for each peer that does not answer. The members must reach each other's client ports, which the comparison had always used.

**What remains.** A sole member has no peer, and trusts those writes. It gets there only if it has compacted while it could not write its checksums.

**Tests.** `TestMemberWithoutAReplayServesNoDamagedEntry`, `TestOnePeerVerifiesAMemberWithoutAReplay`, and the expected failure `TestKnownIssueSoleMemberWithoutAReplayServesADamagedEntry`.
