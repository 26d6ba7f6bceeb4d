# A forced resume abandons the changes that it cannot read

**Found by** reading the code. It is open.

**Symptom.** A key that was revoked after the backup works again, if the control plane is lost, the revocation's entries are unreadable, no proxy has a copy, and the operator passes `--force`.

**Narrowed.** From cluster version 3, `key revoke` stores the revocation in two consecutive entries, whose partitions are independent. Either suffices: `TestForcedReplayKeepsARevocationWithOneReadableEntry`.

**Why no fix exists for the rest.** With both lost, the change exists nowhere. The cluster is in the same state whichever key was revoked, or bucket changed, so the only safe catalogs grant no access at all,
which undoes every acknowledged key and policy instead.
`control resume` without `--force` already refuses in that state. `--force` applies the later entries, logs the one that it skips, and removes the lifecycle rules, which alone could destroy data.

An entry whose servers were only down could be applied when they return. That was not built: `--force` is for lost servers, and the key would work until then.

**Test.** The expected failure `TestKnownIssueForcedReplayAbandonsARevocation`.
