# A delayed write left an older state in the replica for good

**Found by** a tester (a model) in a review, and then reproduced for all four kinds of change.

**Symptom.** During an outage of the replica, the source created and deleted a key, or changed bytes or tags and changed them back. The replicator's first write
arrived after the outage. The replica then kept that state, and the replicator reported no lag.

**Cause.** After three failures, the replicator compares a key instead of writing it. The comparison found both sides equal and wrote nothing, so no newer stamp refused the delayed write.
The fault test gave each write other bytes, and its delayed writes came from a killed replicator whose successor had no failures.

**Fix.** A comparison that follows a failure is finished only once the replica has the source's stamp. It otherwise writes the state, even if that looks equal.

**Cost.** One write of an equal object after a failure. The first comparison of a key still transfers only what differs.

**Test.** `TestReplication/delayed`.
