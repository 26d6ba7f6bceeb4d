# A damaged group header hid intact fragments from a rebuild

**Found by** a tester (a model). With one flipped bit in a group header on five servers, the scrub found nothing, and a later rebuild of their indexes lost the object.

**Cause.** A rebuild and compaction skipped to the next valid header.

**Fix.** `findGroup` recovers such a group from the checksums of its records, which are bound to their locations. The header then matters only in the log tail.

**Cost.** None in format. If the whole first block of a group is lost, a rebuild still misses its other records.

**Test:** `TestDamagedGroupHeaderHidesNoFragment`.
