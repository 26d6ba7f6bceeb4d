# A lost entry read as the end of the catalog's log

**Found by** reading the code.

**Symptom.** After a partition had lost every disk, a restore or a proxy without the control plane stopped at an entry of that partition without an error, and missed the revocations after it.
`control resume --force` also abandoned the readable entries after an unreadable one.

**Cause.** `repair accept-loss` replaced only the records that some server still knew, and a reader took the first missing entry for the end.

**Fix.** `accept-loss` always stores a snapshot, which readers consult at a missing entry; at cluster version 2 it fills each gap with a checkpoint. If the control plane is lost too, the replay
looks at the next 64 entries and fails if one exists. With `--force` it applies them. A listing of the log was rejected because it needs every partition.

**Cost.** 64 metadata reads per attempt of a replay.

**Limit.** A change whose entry, control plane and proxies' copies are all lost exists nowhere. If it was the last one, nothing shows that.

**Tests.** `TestRestoreDoesNotEndAtAMissingEntry`, `TestAcceptedLossLeavesNoGapInTheLog`.
