# The proxy's tests starved each other under the race detector

**Found by** CI on a loaded machine. 17 parallel tests of `internal/proxy` failed in one run, most of them in a plain upload.
`TestStalledUploadsBlockNoTransfer`, which is serial, had failed once with "the deadline passed".

**Cause.** Both parts are in the test fixtures.

- `WriteAt` of Pebble's in-memory file system extends a file one byte at a time, and the race detector instruments each of them.
- Up to 32 clusters of 14 servers ran in one process, but the race detector does not scale with the processors. The parallel tests
  take 95 s with `-parallel 32` and 98 s with `-parallel 3`, so more clusters only bring each operation closer to its deadline.

**Fix.** `storagetest.MemoryFS` stores segments in pages, and with the race detector at most three tests of the package run at once.
No assertion, timeout or workload of a test changed. `TestStalledUploadsBlockNoTransfer` went from 53 s to 12 s, and the cases of
`TestUploadOutlastsTheFailureOfFourServers` from 53-67 s to 5-16 s. These are single runs on 32 processors, at load averages from about 80 to 200.

**Test.** There is no deterministic one. The failures of these tests did not recur in the runs before the fix, so the evidence is the durations and a CPU profile.

**Later.** These cluster tests now run in [virtual time](../ci-time.md#virtual-time), which removes the cause, so they need no limit on their parallelism.
