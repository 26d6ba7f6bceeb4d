# One flipped bit changed the catalog

**Found by** a tester (a model), on real processes.

**Symptoms.** With a bit flipped in a bucket's ID, in a proxy's cache, a backup or one member's database, existing objects got 404 and an acknowledged PUT was lost.
A raised `log_sequence` in a stopped proxy's cache made its old catalog replace the cluster's.

**Cause.** Only the map had a checksum. etcd's database verifies no values.

**Fix.** From cluster version 3, caches, backups, buckets, access keys and the reservation end with a CRC-32, which covers the etcd key too. A process ignores a damaged cache, and repeats a failed load on the next member.

**Cost.** 22 bytes each. With a damaged value on the only member, proxies keep their copies until a restore.

The other values in etcd have [the checksums of each member](control-database-has-no-checksum.md).

**Tests.** `TestDamagedSnapshotIsRefused`, `TestDamagedEntryOfTheCatalogIsRefused`.
