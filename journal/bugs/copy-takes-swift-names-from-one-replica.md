# `copy` took the names of a Swift listing from one replica

**Found by** a tester (a model), by reading the code.

**How it showed.** One container replica of a real Swift missed the last of 1,001 segments. The run exited with 0, and had truncated 1 of 6 dynamic large objects (0 of 6 with the fix).
With a mock of Swift, a key that one replica lacked was not copied at all.

**Cause.** Each page was requested 16 times, but only for the times of its entries: the names came from the first response.

**Fix.** A page is the union of its samples, up to the end of the sample that ends first. A union alone would restore a segment whose DELETE one replica
has missed, so a segment that only some samples have is kept only if a HEAD with `X-Newest` finds it. That costs one request for each such segment.

**Test.** `TestGuides/swift-names`. `missing-segment` and `missing-key` fail without the fix; `deleted-segment` covers the HEAD.
