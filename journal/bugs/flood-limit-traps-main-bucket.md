# Rate limits kept refusing a load that fit

**Found by** a tester (a model). With every server replying 300 ms late, a restarted proxy served 400 of the main bucket's 2,000 GETs/s and refused the rest until the run ended after 60 s.

**Cause.** A bucket without burst credit got at most 128 per reply time, which was meant to saturate the cluster. With a lag it does not, and the
limit's own waiters kept the credit from returning. Reading the code showed two more limits that a queue could not raise far enough:

- The rate that a queue guarantees counted a download as 1, while the limit counted its bytes. Concurrent large downloads were refused after 5 s.
- For uploads and listings that rate ended at 4,096 a second, so the queue of a larger open loop grew without bound.

**Fix.** The limit on the busiest bucket is removed. A queue's guarantee counts requests at their flow's mean cost, and has no upper bound.
We rejected keeping the limit above that guarantee: nothing would be refused, but the main bucket would wait on an idle cluster as long as the lag lasts.

**Cost.** A flood of the busiest bucket delays the others more: [earlier runs](../isolation.md#the-bound-on-a-flood) had a p99 of 183 and 235 ms without the limit, and 91 to 162 with it.
That flood is shed by the queue of operations. Hundreds of concurrent large transfers take more from viewers, which we have not measured.

**Tests.** `TestBusiestTenantOfANewIsolatorIsNotLimitedByAConstantLatency`, `TestClosedLoopOfLargeDownloadsIsNotRefused` and `TestOpenLoopThatFitsHasABoundedDelayForEveryKindOfCost`.
The test of the removed limit became `TestFloodOfTheBusiestBucketCausesNoRefusalInAnother`.

**Still open.** A model that compared the tests with those of the previous release found that the flood which begins with the proxy was no longer tested.
The other bucket then has 91 ms against the old test's bound of 4 (`TestKnownIssueFloodOfANewProxyIsNotLimited`).
An attempt denied a usual rate to a new flow with a backlog beside viewers without one. It limited that flood, but also the main bucket: that waited under a constant lag, lost throughput, and failed `TestRetryingBucketRecoversBesideAnother`.

**A flood soon after the viewers.** One that began 5 s after viewers with 200 reads a second was never limited: they had 167 ms instead of 10. Their usual rate needed 9 s to reach the fixed threshold of 50, and the flood's overtook it.
A tenth of their current rate now suffices, which takes 3.4 s at any rate. The cost is that a main bucket which reaches a new proxy that much later, with a backlog, yields too. The test is `TestFloodSoonAfterTheViewersIsLimited`.

**Closed** by [a new limit on floods](../flood-control.md). It limits the busiest bucket too, but pauses it first, which shows a lag for what it is. The tests are `TestFloodOfTheBusiestBucketIsLimited`,
`TestFloodThatPrecedesTheViewersIsLimited` and `TestNewProxyDoesNotLimitALoadWithAConstantLatency`. The cost is that a closed loop of the main bucket yields to a small bucket's viewers.
