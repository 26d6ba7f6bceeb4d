# A reopened index removed tables that a scan still needed

**Found by** CI, once, with the race detector: in `TestInjectedErrorsNeverAcknowledgeFalsely`, a scan failed because a table of the index did not exist.

**Cause.** After a failed write, the store opens the index again while the fenced instance still serves its readers. The new instance does not know them, and removed tables that they had yet to open.
This is from reading the code; 88 runs without the race detector did not repeat the failure.

**Fix.** Tables are removed only once no other instance is open. **Cost:** their space, until those readers finish.

**Test:** `TestIndexTableOutlivesTheIteratorsOfAFencedInstance`.
