# A lost snapshot made an old proxy accept a revoked key

**Found by** a tester (a model), on real processes with 30 servers.

**Symptom.** All 14 disks of the snapshot's partition and the control plane were lost, and `repair accept-loss` was killed after it had made the partitions writable.
A proxy with a cache from 344 entries earlier then accepted a revoked key, although the revocation was still readable. That lasted until the command was repeated.

**Cause.** The snapshot read as missing, as in a young log, and the 64 entries after the proxy's copy had been trimmed. Its probe therefore saw the end of the log.
Only a key in etcd kept the replay from the same mistake, so a second restore would have finished there without a warning.

**Fix.** The log must lead to the reader's copy. If the copy's last entry and the entry after the snapshot are both missing, a probe and a replay fail until the loss is accepted.
The second condition spares a copy whose last entry is merely unflushed or lost.

**Cost.** One more read beside the 64 of a search for a gap. A copy from before the first change of the catalog has no entry to check, but it also has no bucket and only the initial key.

**Tests.** `TestMissingSnapshotDoesNotEndTheLogAtAnOldCopy`, `TestLossOfTheWholeLogCanBeAccepted`.
