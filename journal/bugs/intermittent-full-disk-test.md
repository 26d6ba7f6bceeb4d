# `TestFullDiskAcceptsRecordsOfTheCatalog` failed on a busy machine

**Found by** CI, with the race detector: a record got `ErrOverloaded`.

**Cause.** A change waits for a checkpoint and for compaction for at most 1 s, and then gets that retryable error. The test did not retry, unlike the others on a small disk.

**Fix.** It retries that error. `ErrNoSpace`, which it is meant to exclude, still fails it.
