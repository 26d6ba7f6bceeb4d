# A restore during the upgrade from version 1 dropped the buckets from after the backup

**Found by** a tester (a model).

**How it showed.** A bucket was created between the backup and the offline upgrade, and the control plane was lost during that upgrade. The restore succeeded without the bucket, and the proxies overwrote their caches.

**Cause.** Version 1 has no log of the catalog, and the procedure took its backup while clients could still create buckets. The backup and the caches both have sequence 0, so the restore cannot tell which is newer.

**Options.** Merging the caches into the backup could bring back deleted buckets, since neither copy has an order. We also suspected that a restore after the upgrade ignores its snapshot, but a test of that passed without any change, so only an unfinished upgrade is affected.

**Fix.** The offline upgrade takes a backup once the proxies have stopped. `control restore` says when its result depends on a file of version 1, and names the proxies' caches, which keep their buckets until the resume.

**Test.** `TestBackupOfAReleaseIsRestoredDuringAndAfterTheUpgrade` requires the message.
