# A restore lost node commands that had succeeded without the servers

**Found by** a review of the restore's design (by a model), and shown once on real processes.

**Symptom.** With all servers stopped, `node add`, `node replace` and `node update` exited with 0. A restore of an earlier backup lost all three changes.

**Cause.** A command was acknowledged once etcd had the map. A restore relied on some process having received it.

**Fix.** A command needs a majority of the servers before it commits, and succeeds once a majority has stored the map. [One history](../one-history.md) has the rules and their cost.

**Tests.** `TestNodeCommandsNeedAMajority`, `TestRestoreFindsEveryAcknowledgedNodeChange`, `TestRestoreGuide`.
