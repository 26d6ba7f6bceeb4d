# A large server cache left no overhead

**Found by** reading the code, in a [review](../review.md). It was not shown on a real process, which would have to fill a cache of 14 GiB.

**Cause.** The runtime keeps 3% of the memory limit out of its heap goal. The limit was the cache plus a constant, so with a large, full cache the collector would run without pause.

**Fix.** The limit, and the default of `--max-keys`, count that reserve for the cache above the default size. Such a server may use 3% more memory.

**Test.** `TestHeapLimitLeavesTheOverheadBesideAnyCache`.
