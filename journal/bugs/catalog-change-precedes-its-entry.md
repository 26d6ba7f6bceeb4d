# A change of the catalog took effect before the log had it

**Found by** reading the code, and by a tester (a model) who restored a backup.

**Symptoms.** With five servers down, CreateBucket got 503 but created the bucket, and `key create` succeeded. If the proxies were stopped during a later restore, the key and the bucket
were lost, with its acknowledged objects. With lagging servers, changes through several proxies failed each other, because each proxy wrote every entry of the outbox.

**Cause.** The transaction in etcd came before the entry of the log.

**Fix.** From cluster version 3 the author [reserves the entry, stores it, and then applies it](../../docs/design/catalog.md#a-change). Only the last option was built.

| Option | Assessment |
|---|---|
| Test the partition before the transaction | It can fail directly after the test |
| Let the log alone order the changes | Proxies compete for each entry, and a log that is one entry ahead no longer shows an outdated control plane |
| Delete the reservation when the write fails | The write may have been accepted, and the next change would take it for another control plane's |
| Always complete a failed change | A policy that got 503 during an outage would take effect when that ends |
| **Keep the reservation, and fill a canceled one with an empty change** | Chosen. The conditional write decides between the two |

**Cost.** While the next entry's partition refuses writes, a bucket whose deletion was interrupted refuses writes. [Revocations](log-blocks-revocation.md) were blocked too at first. Changes run one at a time, with one more transaction.
After the crash of an author, the next change waits 8 s. An error still has an unknown outcome if a fault begins during the change, as for a PUT.

**Tests.** `TestChangeThatTheLogRefusesHasNoEffect`, `TestConcurrentChangesWriteEachEntryOnce`, `TestStoredEntryOfAFailedChangeIsApplied`, `TestReservationOfAPausedAuthorIsCanceledUnlessStored`,
`TestChangeOfARolledBackControlPlaneReopensTheReplay`.

`Log.Trim` also ignored its context, so a proxy that had many entries to delete could not stop. `TestTrimEndsWithItsContext` shows it.
