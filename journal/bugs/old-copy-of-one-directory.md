# An old copy of one of a server's two directories went unnoticed

**Found by** a test of the flash tier on real processes, which restored a snapshot of the data directory on four servers and kept their flash directories.

**How it showed.** Three of the four started without a message, and `ecstore status` said "ok". With four other servers stopped, GETs of the objects that were written after the snapshot failed.
Only a scrub or a read would have restored their redundancy.

**Cause.** A start compared the size of each segment with its live bytes. The segment that was active at the snapshot lacked its end, but its garbage made the file long enough. A recycled file has the same effect.

**Fix.** The index has the location of the last record of each bulk segment, and a start verifies that record. A segment without it counts as missing, so its fragments are marked and rebuilt.
Reading one record of each of 100,000 segments would take 13 minutes. A writer therefore seals its segment once 8 others have been begun, and a start reads only the 16 newest, which costs about 0.2 s (arithmetic).
Recording the exact size instead would have ruled out the recycling of files, which saves a seek for each group.

**A second case** was found by reading the code. A server that runs with an old copy of its flash directory gives new bulk segments the counters of later flash segments. When the current flash directory returned, the key table resolved
those counters to the bulk segments, and intact tiles failed their checksums. A counter now belongs to the segment that has live records.

**Tests.** `TestOldCopyOfTheHardDiskIsDetected`, `TestOnlyRecentBulkSegmentsAreAppendedTo` and `TestFlashDirectoryReturnsAfterAnOldCopyOfIt`.
