# The simulator overwrote the record of a running completion

**Found by** seed 970346888 of the simulator. The product is not affected.

**How it showed.** The `linearizability` check failed, because an upload was published a second time, over a later PUT.

**Cause.** At the end of a run, the simulator overwrites each key that faults may have destroyed. That included the record of the upload, which no client can write.
A completion that was still running took the new record for an open upload.

**Fix.** That PUT waits until no procedure is running. No check has changed.

**Test.** `TestFinalOverwriteOfUploadRecordWaitsForCompletions`.
