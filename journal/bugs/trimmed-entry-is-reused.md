# An outdated control plane reused a trimmed entry of the log

**Found by** a tester (a model).

**How it showed.** The members started on directories that lacked 270 changes. A DeleteBucketPolicy got 204, and the replay then brought the policy back.

**Cause.** An outdated control plane was detected by the existence of the entry that it wrote, and trimming had deleted that.

**Fix.** A flush first reads the snapshot's number, and checks the end of the log if that is not below its entry. Cost: one metadata read. If that read fails, the flush goes on, so that
bucket changes do not depend on a further partition.

**Test.** `TestRolledBackControlPlaneReusesNoTrimmedEntry`.
