# A restore dropped the record of an unlogged revocation

**Found by** a tester (a model), on real processes.

**Symptom.** `key revoke` failed with 5 servers down, and a later backup was restored. The repeated command said that the key does not exist, but a proxy without the control plane accepted it.

**Causes.** A backup lacked the list of revocations that the log does not have, so etcd and the log differed at one sequence number. So did a proxy's cache and its upload. The revocation of an unknown key wrote nothing.

**Fix.** All three keep the list, and an unknown ID is logged too.

**Cost.** Backups and caches have the field `unlogged_revocations` from cluster version 3. A mistyped ID adds an entry to the log.

**Tests.** `TestRestoreKeepsAnUnloggedRevocation`, `TestRevocationOfAnUnknownKeyReachesTheLog`.
