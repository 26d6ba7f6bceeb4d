# `TestStoreOpensWithoutFreeSpace` failed intermittently

**Found by** CI, with the race detector: `AreWritesFailing` was true after the space had returned.

**Cause.** A store writes its first checkpoint in the background. The test returned the space without waiting for that checkpoint to fail, so `CheckWrites` could succeed before the failure was recorded. In 360 runs on a busy machine, 25 had no failed checkpoint at that point, and 3 of those recorded it before the last assertion. The store is correct: its next checkpoint, 1 s later, clears the state.

**Fix.** The test waits for the failed checkpoint before it returns the space, so every run now checks the recovery from one. No cost.
