# Three members that were killed in their first start never became ready

**Found by** a tester (a model), who killed each member as soon as its WAL existed.

**Symptom.** The members started again and logged no error, but had no quorum after 60 s.

**Cause.** As for [a sole member](first-start-leaves-an-empty-wal.md), an empty WAL has no voter. One of several members kept it for the elected cluster ID, and deleted `etcd/BALLOT` without waiting for raft's first write.

**Fix.** The ballot stays until etcd is ready. A member that has it removes an empty WAL, and [resumes the election](bootstrap-forgets-votes.md) with its votes.
The kill points of `--join` were not tested.

**Cost.** One `stat` per start.

**Test.** `TestThreeMembersStartWithEmptyWALs`.
