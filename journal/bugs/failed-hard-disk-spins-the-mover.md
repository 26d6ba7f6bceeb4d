# A failed hard disk made the mover spin, and used up the segment counter

**Found by** a tester of the storage engine, which shut down the ext4 of one server's hard disk.

**Symptom.** The idle server took a whole processor, and its segment counter reached 194,000 in 30 s. At that rate the 32 bits wrap in a week. With the counter preset on all servers, a crash lost 17 of 20 acknowledged objects,
because a replay skips the segments whose ID is below that of the checkpoint.

**Cause.** The mover woke the compactor of the flash after every round, and the compactor woke the mover. A wake-up ends the delay after a failed round, and each round takes a counter before it opens its file.

**Fix.** A failed round wakes nobody, so the mover retries once a second. A store refuses to begin a segment once the counter is used up. It then reports failing writes, and is replaced like any failed disk.

**Rejected:** reusing the counter of a failed segment. If that file keeps a valid group and cannot be deleted, a replay may take it for the newest segment and skip the real one.

**Tests.** `TestFailingHardDiskIsRetriedOncePerPeriod` and `TestSegmentCounterDoesNotWrap`.
