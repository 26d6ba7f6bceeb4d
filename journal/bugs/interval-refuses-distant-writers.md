# A history interval did not help the distant writers of a hot key

**Found by** a tester, which is a model. With six proxies, clients 100 ms away and 20 PUTs a second, about 270 of 300 got 503, although all but one would have been dropped.

**Cause.** PUTs shared a round only within one proxy. Each ballot needs a probe of its client for its base, so the proxies kept replacing each other's bases.

**Fix.** A PUT without a condition succeeds without a write once another such write has made a head, at least two changes after the first that it has read. All 300 then succeeded, with a median of 0.6 s.
The direct successor does not count, because it may be an earlier, failed write of the same client.

**Rejected.** Without an interval, the overtaken PUT would have to insert its own entry. A review of that prototype found it between a conditional write and its base, and found its withdrawal destroying acknowledged tags. Such buckets still refuse these writes.

**Cost.** None. The flag is in the writer of the header timestamp.

**Tests.** `TestDistantWritersOfOneIntervalAllSucceed`, and two mutants of `TestRandomSchedules`.
