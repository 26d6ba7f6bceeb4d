# A proxy without the control plane read a re-created bucket's predecessor

**Found by** a tester (a model), on real processes.

**Symptom.** A GET of an acknowledged object in the new bucket got 404.

**Cause.** Such a proxy relies on a probe for 2 s, and a name could be used again 1 s after its deletion.

**Fix.** CreateBucket waits for all proxies before it reuses a name, so that takes 2 s instead of 1 s. It waits again after a deletion in the meantime.

**Tests.** `TestRecreationOutlastsEveryCopyOfTheDeletedBucket`, `TestRecreationWaitsForADeletionDuringItsAttempt`.
