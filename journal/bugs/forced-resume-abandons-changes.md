# A forced resume abandoned the changes that it could not read

**Found by** reading the code.

**Symptom.** A key that was revoked after the backup worked again, if the control plane was lost, the revocation's entries were unreadable, no proxy had a copy, and the operator passed `--force`.
The entries' servers only had to be down.

**First step.** `key revoke` stores the revocation in two consecutive entries, whose partitions are independent. Either suffices.

**Cause.** `--force` had two jobs. It was the only way to resume membership without a lost server, and it also gave up the log's entries without checking that they were lost.

**Fix.** Under [the rules against a second history](../catalog-log.md#one-history), `--force` leaves the replay pending. Only `repair accept-loss` skips an entry, after it has established that no server can return it, and it prints the number.
A small entry is also kept in its marker.

**Cost.** The catalog stays paused until the servers return or the loss is accepted.

**Limit.** With the entry, the control plane and every copy gone, the change exists nowhere. The cluster is in the same state whichever key was revoked, so the only safe catalogs grant no access at all,
which undoes every acknowledged key and policy instead. The guarantees state this among the effects of `accept-loss`.

**Tests.** `TestForcedResumeSkipsNoEntry`, `TestEntryThatMayRecoverIsNotSkipped`, `TestAcceptedLossKeepsARevocationWithOneReadableEntry`, `TestSmallEntryOutlastsItsFragments`.
