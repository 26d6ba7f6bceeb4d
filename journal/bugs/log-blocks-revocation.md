# The catalog's log blocked revocations, and a reservation outlived its author

**Found by** a tester (a model) who read [the change that stores the entry first](catalog-change-precedes-its-entry.md).

| Symptom | Cause | Fix |
|---|---|---|
| No key could be revoked while the next entry's partition refused writes. In the second release, the revocation took effect | Every change waited for its entry | A revocation [takes effect in etcd first](../../docs/design/catalog.md#a-change), and the next entry includes it |
| A key that had filled the cluster blocked every change of the catalog | The log's records counted as objects | They may use the reserve of catch-up, and 65,536 keys beyond `--max-keys` |
| The change of a killed author took effect after an outage of any length | A takeover stored the author's change without its client | A takeover cancels the change, unless its entry is stored |
| A lost reserved entry blocked all changes, and `repair accept-loss` | That replaced no entry after the catalog's last | It ends the reservation, and stores a checkpoint |

The outbox was rejected for revocations: it assigns the next number, which an unresolved reservation may hold.

**Cost.** `key revoke` still fails until the log has the entry, because a restore or a proxy without the control plane can miss it. An author that takes over 8 s can get 503 where it succeeded before.
The further keys take at most 2.4 MiB per server.

**Tests.** `TestRevocationTakesEffectWhileTheLogRefusesWrites`, `TestFullDiskAcceptsRecordsOfTheCatalog`, `TestCatalogHasAnAllowanceBeyondTheKeyLimit`,
`TestReservationOfAPausedAuthorIsCanceledUnlessStored`, `TestAcceptedLossReplacesAReservedEntry`. The fourth replaces a test that required the takeover to apply the change.
