# Overload exceeds the targets for memory and isolation

**Found by** benchmarks of the second release. **Open.**

**Memory.** 16,000 connections with heads of 15 KiB took a proxy without a cache to 594 MiB, against its soft limit of 448. The peak did not rise after the second of five rounds,
and five GETs directly after the load took 10 ms together. No budget counts a connection's head, stack and input buffer, so only the limit of 16,384 connections bounds them.
No fix was attempted: charging them would lower that documented limit. The expected failure is `issue_connections_exceed_memory_limit.py`.

**A flood of the busiest bucket** is not limited, because a proxy cannot tell it from the usual load on slow servers. [Admission](admission.md) has the options that were tried.
The other buckets keep their share of the fair queue. The expected failure is `TestKnownIssueFloodOfTheBusiestTenantIsNotLimited`.
