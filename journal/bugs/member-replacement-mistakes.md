# Mistakes in the replacement of a control member were not refused

**Found by** testers (models).

**Symptoms.** `control member add` accepted the name of a running member, which raised the quorum for a member that could not start. An emptied member that was started with `--join`
panicked in raft. An announced member that was started without `--join` waited for ever.

**Causes.** etcd compares only peer addresses. `--join` skipped the check for an earlier run of the member. That check looked for the member by name, which an announced one does not have yet.

**Fix.** The command refuses a name in use, every start on an empty directory makes the check, and it also matches the peer address.

**Cost.** A start with `--join` waits a second for each silent member.

**Test.** `TestEmptiedMemberJoinsOnlyAfterItsReplacement`.
