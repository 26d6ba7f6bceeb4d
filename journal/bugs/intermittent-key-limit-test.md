# The test of reclamation at the key limit failed under the race detector

**Found by** CI, once.

**How it showed.** In `TestServerAtItsKeyLimitDoesNotStopReclamation` the tombstone was still there after 90 s. Six copies of the test on 13 processors reproduced that in 2 of 8 runs.

**Cause.** The test lacked processor time. Thirteen servers repeat their passes over 519 keys that the full server refuses, which takes 158 CPU-seconds with the race detector, and 14 without.
Each step of the floors needs 14 replies within the test's deadline of 1 s. In a stalled run, the tombstone was complete, probes timed out, and the survey kept starting over.
CI ran five other clusters in the same process, beside a simulator with a worker for every processor.

**Fix.** With the race detector this test runs alone in its process, like those with more than 14 servers, and the simulator runs at the lowest priority.
No assertion, timeout or workload changed, nor did the product.

**Test.** There is no deterministic one. With the whole package beside the simulator on 10 processors, the test took 96 s before (one run), and 26 and 30 s after.

**Later.** The test now runs in [virtual time](../ci-time.md#virtual-time), which removes the cause.
