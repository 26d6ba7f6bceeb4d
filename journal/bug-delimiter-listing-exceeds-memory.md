# A listing sent all its common prefixes to every server

**Found:** by a tester (a model). 16 concurrent listings of 1,000 common prefixes of 900 bytes on 140 servers took a proxy to 691 to 741 MiB.

**Cause:** each server's request had its own copy of the prefixes that it may skip, and nothing bounded their sum.

**Fix:** a round sends at most 8 MiB of prefixes to all servers together. The prefixes beyond that are listed by ordinary rounds, which is slower. The same load now peaks at 493 MiB of
resident memory, in one run. That is still above the soft limit of 448 MiB, and the replies remain bounded only by their number of entries.

**Test:** `TestExamplesOfARoundAreBoundedForAllServersTogether`.
