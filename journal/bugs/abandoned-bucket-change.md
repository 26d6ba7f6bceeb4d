# An abandoned bucket change undid a later acknowledged one

**Found by** two testers (models), with a paused proxy and with a stall of the control plane.

**Symptoms.** A policy and a lifecycle rule whose client had gone were stored after their acknowledged removal: an object became public and another was deleted. A DeleteBucket did the same.

**Cause.** The only check of the client preceded the body, and a change was repeated after each conflict in etcd.

**Fix.** Every attempt checks the client between its read and its commit. The commit fails if the entry has changed since the read, or if a bucket of that name has been deleted.

**Cost.** One system call per attempt.

**Tests.** `TestAbandonedChangeUndoesNoLaterOne`, `TestBucketChangeChecksItsClientInTheCatalog`.
