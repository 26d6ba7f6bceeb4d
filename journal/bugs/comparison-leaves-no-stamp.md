# A delayed write left an older state in the replica for good

**Found by** a tester (a model) in a review, and then reproduced for all four kinds of change.

**Symptom.** During an outage of the replica, the source created and deleted a key, or changed bytes or tags and changed them back. The replicator's first write
arrived after the outage. The replica then kept that state, and the replicator reported no lag.

**Cause.** After three failures, the replicator compares a key instead of writing it. The comparison found both sides equal and wrote nothing, so no newer stamp refused the delayed write.
The fault test gave each write other bytes, and its delayed writes came from a killed replicator whose successor had no failures.

**Fix.** A comparison that follows a failure is finished only once the replica has the source's stamp. It otherwise writes the state, even if that looks equal.

**Cost.** One write of an equal object after a failure. The first comparison of a key still transfers only what differs.

**Test.** `TestReplication/delayed`.

## The same after lost events

**Found by** the same tester, as a limit of that fix. If the feed answers 410, the later change has no event and the key may have no recorded failure. The comparison finds it equal, and the delayed write then stays.

| Option | Result |
|---|---|
| Let that comparison write every key without the source's stamp | A key that was created and deleted is in neither listing. After a failback, every object would be transferred. |
| Register a copy run, and send its token with each write | It refuses the write at once. But each write would read the record of runs, and probe its client across the sites. Not built or measured. |
| **Repeat the comparison once the signatures have expired** | Chosen. It costs one more comparison after a rare event, and nothing for each write. The older state can last until then, while `comparison_in_progress` is 1. |

A first copy into a destination with objects is repeated too, because an earlier replicator may have written them. One into an empty destination is not.

**Tests.** `TestReplication/repetition` and `TestReplication/early-comparison`.
