# An abandoned deletion of the current version blocked every write of its key

**Found by** two testers, which are models. With one server down, 23 of 150 abandoned deletions left their key refusing each PUT until the server returned.

**Cause.** The deletion record was a write without a condition. Its reservation stayed at the key of the entry, which every writer creates conditionally, and settling that needs all 14 servers.

**Fix.** The record of a current version is written by a ballot, which leaves no reservation. Full disks refuse that ballot, so the deletion then writes without a condition as before. Letting the servers accept such ballots would have needed a cluster version,
and would have let every refused PUT use their reserve. The record of a noncurrent version needs no ballot, because no writer creates an entry that exists.

**Cost.** Two more round trips for the deletion of a current version.

**Tests.** `TestAbandonedDeletionOfTheCurrentVersionBlocksNoWrite` and `TestCurrentVersionIsDeletedOnFullDisks`. Five deletions on real, full file systems succeeded.
