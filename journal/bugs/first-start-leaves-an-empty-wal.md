# A sole control member that was killed in its first start never became ready

**Found by** [an enumeration of kill points](control-member-did-not-restart.md): 12 of 326 copies of the directory.

**Symptom.** The member started again and logged no error, but had no quorum until its directory was emptied.

**Cause.** etcd creates its WAL before raft writes the initial members to it. A start that finds a WAL takes the members from there, so it had no voter.

**Fix.** A sole member removes a WAL without a raft term if its database has applied no entry, and bootstraps again. All 326 copies then became ready.
One of several members [also needs its ballot](three-members-with-empty-wals.md).

**Cost.** One more read of the consistent index per start of a sole member.

**Test.** `TestSoleMemberStartsWithAnEmptyWAL`.
