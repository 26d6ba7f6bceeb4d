# Overload exceeds the targets for memory and isolation

**Found by** benchmarks of the second release.

**Memory.** 16,000 connections with heads of 15 KiB took a proxy without a cache to 594 MiB, against its soft limit of 448. The peak did not rise after the second of five rounds,
and five GETs directly after the load took 10 ms together. No budget counted a connection's head, stack and input buffer, so only the limit of 16,384 connections bounded them.

**Fix.** At most 4,096 requests wait for the rest of their head, and the oldest makes room, as among TLS handshakes. Heads above 2 KiB share 32 MiB. Their refusal is not paced, since that would hold the memory.
The same load then peaked at 426 MiB. The cost is that 59,122 of its 80,000 requests, whose heads all pause at once, lost their connection, and 7,848 got `SlowDown`. The tests are `TestOldestIncompleteHeadMakesRoom` and `TestBytesOfLongHeadsInProgressAreBounded`.

**A flood of the busiest bucket** is still not limited, because a proxy cannot tell it from the usual load on slow servers. [Admission](../admission.md) has the options that were tried.
The other buckets keep their share of the fair queue. The expected failure is `TestKnownIssueFloodOfTheBusiestTenantIsNotLimited`.
