# DeleteObjects answered SlowDown after deleting every key

**Found:** by a tester (a model). Slow listings had used up the memory for documents.

**Cause:** The result is encoded after the deletions, and its lack of memory was reported like a refusal before any work.

**Fix:** Every write whose result finds no memory gets `ServiceUnavailable`. A late shed reply also no longer changes an operation that has its result; that was found by reading, and has no test. Only reads fetch, so it never reached a change.

**Test:** `TestDeletionWhoseResultHasNoMemoryIsNotSlowDown`.
