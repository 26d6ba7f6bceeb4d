# The limiter stalled writers beside rare reads, and ignored a flood that preceded every read

**Found by** a tester (a model), by reading `pause.go`, and then on real processes and in the model of the tests.

**How it showed.** Two proxies got 20,000 PUTs and 14 GETs a second. The limit of the floods was 0 for about 3 s in a row, so an idle cluster refused writes. In the model, writers lost 11 to 26% of their throughput
beside 3 to 60 reads a second. On a proxy whose first reads arrived during a flood of writes, the viewers kept a median latency of 1 s.

**Cause.** A periodic pause needs at least two measurements of five reads each, which takes 1.4 s at 7 reads a second. And the first measurement of a proxy became its base, even if it included the queue of a flood.

**Fix.** With fewer than 100 reads a second and at most 16 in progress, a flood is treated as if there were no reads. A first measurement beside more than 1,024 operations gives a base of at most 2 ms, which a pause corrects.

**Cost.** Rare reads wait behind a flood of up to 8,192 operations. They were not protected as viewers before either.

**Tests.** `TestRareReadsDoNotLowerTheThroughputOfWrites`, `TestLagBesideRareReadsCausesNoRefusal` and `TestFloodOfWritesThatPrecedesEveryReadIsLimited`.
