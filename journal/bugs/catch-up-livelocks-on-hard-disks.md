# An empty server never caught up on hard disks

**Found** by a model on emulated hard disks. An empty server had none of 52,000 keys after 168 s, and kept its peers' disks busy.

**Cause.** A page of a scan read up to 512 states. At one seek each that outlasts the reply timeout of 2 s, so every page was read and discarded.

**Fix.** A page ends after 250 ms, in the store's scan and in a query for named keys. A first version listed in batches of growing size above the store. It was dropped, because each batch searches the partition's table again.

**Cost.** One clock reading per record.

**Tests.** `TestScanPageOnAHardDiskEndsInTime` and `TestPageOfKeysEndsInTime`.
