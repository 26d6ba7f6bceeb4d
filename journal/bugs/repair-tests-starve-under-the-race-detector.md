# Tests of repair and of lagging reads failed on a busy machine

**Found by** running CI's race step at a load average above 200.

**Cause.** Both are in the fixtures.

- The tests of repair still used Pebble's in-memory file system, which [extends a file one byte at a time](proxy-tests-starve-under-the-race-detector.md). With the race detector, an upload of 2 MiB missed its 1 s deadline for 90 s.
- `TestReadsOfLaggingPartitionSucceedAndLeaveMemoryForOthers` waited one minute for a read with exactly 10 requests. The proxy asks for a whole copy first until about 700 reads have found none, and with the race detector those can take longer.

**Fix.** The first use `storagetest.MemoryFS`, which now also moves and removes directories. The second bounds that wait by a count of reads, like the tests of copies. No assertion or workload changed.
A first attempt blamed hedges and waited for the servers' state, but kept the minute, and failed again in CI.

**Test.** There is no deterministic one. The five cases of `TestMoveRepeatsAFetchThatFailedTemporarily` failed after 108 s, and then passed in 10 to 21 s at a higher load (one run each).

**Later.** These cluster tests now run in [virtual time](../ci-time.md#virtual-time), which removes the cause, so they need no limit on their parallelism.
