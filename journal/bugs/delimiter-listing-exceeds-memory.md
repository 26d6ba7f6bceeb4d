# A listing sent all its common prefixes to every server

**Found:** by a tester (a model). 16 concurrent listings of 1,000 common prefixes of 900 bytes on 140 servers took a proxy to 691 to 741 MiB.

**Cause:** each server's request had its own copy of the prefixes that it may skip, and nothing bounded their sum.

**Fix:** a round sends at most 8 MiB of prefixes to all servers together. The prefixes beyond that are listed by ordinary rounds, which is slower. The same load now peaks at 493 MiB of
resident memory, in one run. That was still above the soft limit of 448 MiB, until [the replies were bounded too](listing-replies-exceed-memory.md).

**Test:** `TestExamplesOfARoundAreBoundedForAllServersTogether`.
