# A proxy's upload dropped a key that it could not decrypt

**Found by** a tester (a model), on real processes.

**Symptom.** After a change of the cluster secret and a restore, an access key was gone although one proxy had it.

**Cause.** Another proxy, which knew the key only from the log, uploaded its copy first. That advanced the catalog's number past the key's entry, so the replay no longer waited for the secret.

**Fix.** A proxy uploads only if it, or the restored catalog, has every secret. The replay then needs the log, or another proxy, for that proxy's changes.

**Test.** `TestUploadWithoutASecretDoesNotEndTheWaitForIt`.

The tester found two related faults by reading. `control restore` of such a proxy's cache dropped the key too, and now refuses the file. The cache held the key with an empty secret,
which a proxy that is rolled back to the second release would accept; it now has a random placeholder. `TestCacheWithoutASecretGrantsAndRestoresNothing` shows both.
