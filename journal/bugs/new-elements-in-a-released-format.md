# New elements in a released format

**Found by** reading the code, before the elements were released.

**How it showed.** Commit 977d577 wrote frame groups, the fragment log, the annex, the snapshot of the catalog's log and new scan and ping fields at cluster version 2,
which ebf5e02 had released without them. It also moved the rank's flag to another bit on the wire, and expected a count of ballots in the index and a flag in the
snapshot of the key tables. A store of ebf5e02 has neither, so catch-up would have missed its ballots.

**Cause.** The commit treated version 2 as unreleased, and regenerated its archive. No test ran the program of version 2.

**Fix.** Cluster version 3 gates each element, the rank has its bit again, and the archive of version 2 is the released one. The scan for ballots needs no count, and
the snapshot has a new magic number. Cost: the first start after the upgrade replays the whole state log, and a scan for ballots always passes over the partition's table.
Deriving the count at the start was rejected, because a table entry does not name its partition.

**Tests.** `TestRollingUpgradeUnderLoad/version=2`, `TestVersion2ArchiveHasCopiesAndBallots`, `TestStateIDFlagsKeepTheirBits`.
