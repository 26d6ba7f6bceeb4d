# A restore discarded the proxies' newer catalog, or let an incomplete copy replace its own

**Found by** two testers (models) who followed the restore procedure.

**Symptoms.**
1. Changes that took effect while five servers were down vanished in a later restore: an access key, a bucket with its objects, and the removal of a lifecycle rule, which then deleted objects.
2. After a change of the cluster secret, a proxy with an empty directory deleted every older access key.
3. `control resume --force` directly after the restore replaced the newer map of running servers.
4. The `control restore` of release 47b30e3 was accepted after the upgrade, and skipped the log.
5. Another cluster's backup made every process exit.

**Causes.** (1) The replay ended 50 ms after the restore, before any proxy had reconnected, and a proxy then adopted the older catalog. (2) A copy from the log omitted
the keys that it could not decrypt, and counted as newer. (3) `--force` ignored every answer. (4) An empty control plane has no required version. (5) A process took every mismatch for its own.

**Fixes.** (1) A replay lasts at least 10 s, proxies reconnect within 5 s, and a proxy that is ahead later starts the replay again. Expiry waits for `control resume`.
(2) A copy remembers such keys, also in its cache, and the upload keeps their secrets. (3) It fails while a server has a newer map. (4) An empty control plane refuses
an older release's writes. (5) A process keeps serving if it has loaded its state before, or if the other cluster's state is a restore that has not been resumed.

Letting a proxy without a lease write its changes to the log was rejected: its checkpoint would conflict with the entry of a control plane that is still running.

**Cost.** `control restore` takes 10 s. Expiry stays off until the resume.

A change that only stopped proxies had was still lost, until [the log came first](catalog-change-precedes-its-entry.md).

A third tester (a model) found a remainder of (2): a replay that ended before the proxies started dropped the keys that it could not decrypt, and the proxies adopted that catalog.
The replay now stays pending until a proxy supplies them, or until `resume --force`. The [upload of a proxy](upload-drops-an-undecrypted-key.md) that lacked those secrets too still ended the wait.

**Tests.** `TestRestoreWaitsForASecretThatItCannotDecrypt`, `TestRestoreWaitsForTheProxiesUploads`, `TestLateProxy*`, `TestRestoredRulesApplyOnlyAfterTheResume`, `TestCopyWithoutOldSecretsDeletesNoKey`,
`TestForcedResumeKeepsANewerMap`, `TestEmptyControlPlaneRefusesAnOlderRestore`, `TestBackupOfAnotherClusterStopsNoProcess`.
