# A control member did not start again

**Found by** the 30-minute soak at commit 5146324, on a saturated machine.

**How it showed.** After one of 20 kills, the only control member was not ready within 3 minutes, and commands could not reach it. No request had a wrong answer.

**Cause.** Unknown, because the test deleted the member's log. It may lie in the member, whose check of its database was new, or in the test's wait for the killed process's ports and locks.

**Open.** 1,136 kills and restarts under changes of the map and the catalog did not reproduce it, 290 of them with a compaction every second. The tests now print the log of a process that does not become ready.
They also wait for the killed member's peer port, which they had omitted. The next 30-minute soak passed, with 23 restarts of the member, which does not prove that cause.

**Kill points.** A tracer copied a sole member's directory after each of 326 system calls that changed it: in a first start, a restart, writes, renewals of `CHECKSUMS`, a raft snapshot, compactions and defragmentations.
A member was started on each copy. Only 12 copies from [the first start](first-start-leaves-an-empty-wal.md) failed, which cannot explain the soak. Partial writes and the rotation of the WAL were not covered.

**Unconfirmed lead.** In that soak, `devclustertest` waited for the lock, the client port and the admin port of a killed member, but not for its peer port. A member exits if that port is in use.
