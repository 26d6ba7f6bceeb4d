# A member that restarted during the first election forgot its votes

**Found by** a tester (a model) who read the code.

**Symptom.** With two of three members, one stopped between the election and its start of etcd. After its restart it never joined, so the control plane had no quorum.

**Cause.** The ballot was only in memory. The member no longer knew the elected token, and could have elected another with the third member.

**Fix.** Each step is synced to `etcd/BALLOT` before it is published. The member deletes the file once etcd is ready. That costs two syncs per round.

**Test.** `TestMemberThatRestartsDuringTheElectionKeepsItsVotes`.
