# Any damage erased a server's partition views

**Found by** two testers (models).

**Symptoms**

- After a rebuild of its index, a former holder served none of its fragments, and kept those of its former partitions for good.
- One flipped fragment bit in the log tail of each of five servers made them count as empty, and every object unreadable.

**Causes.** Recovery dropped the named records after any damage, and a server adopted only the partitions in which it had a view or a slot.

**Fix.** A server also adopts each partition in which it has a key. The named records stay if every invalid record is a fragment or a piece. A record has no
separate checksum of its header, so it counts as one only if no other kind makes its checksum valid, and no valid record lies within its length.

**Cost.** None in format or speed. After damage to a marker, the index or the state log, a server still counts as empty.

**Tests:** `TestServerWithARebuiltIndexDropsThePartitionsThatItHasLost`, `TestNamedRecordsSurviveOnlyDamageThatLosesNoMarker`.
