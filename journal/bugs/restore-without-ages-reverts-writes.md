# A restore from a cluster of the previous release reverted acknowledged writes

**Found by** a tester (a model).

**How it showed.** A cluster lost a partition, and clients created some of its keys again with `If-None-Match`. `ecstore copy --only-lost` from a backup at cluster version 4 then replaced all 8 of those objects in two runs, and exited with 0.

**Cause.** Such a write has a lower sequencer than the copy, so only the ages of the two tell it from a state that was rolled back. An old proxy reports no age, which counted as a rollback. That answer is safe for a backup run, which then fails the key, but a restore then writes.

| Option | Result |
|---|---|
| Count an unknown age as a later write | Rejected. A backup run would replace the last copy, and a restore would skip a lost object and exit with 0. |
| Compare `Last-Modified` | Rejected. It depends on the clocks of both clusters, and a tombstone has none. |
| **Fail the key in both directions** | Chosen. The error asks for the upgrade. A retry can reach a newer proxy. |

**Cost.** A key that was really rolled back needs the upgrade or `--overwrite`. Keys without a record and objects that have lost their bytes are restored as before.

**Test.** `TestReplication/restore-without-ages`.
