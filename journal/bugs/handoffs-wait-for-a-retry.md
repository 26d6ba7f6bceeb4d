# Handoffs began up to a minute late

**Found** by CI on a saturated machine. `TestDashboardAndAlerts` waited two minutes in vain for the alert `ObjectsAtRisk`.

**Cause.** After three servers have been down for a minute, repair examines the backlog again, takes handoff fragments and counts what is left. That pass waited for the next retry, and retries are up to a minute apart.
The timing fits the failed run, which was not reproduced.

**Fix.** The pass starts as soon as the outage has lasted a minute. The first fix only advanced the time of the next retry. A reviewer (a model) found that the end of a retry in progress set it back, so it is now a flag.

**Cost.** None. It is the same pass.

**Tests.** `TestLongOutageEndsTheDelayOfRetries`, with a mutant, and `TestOutageThatBecomesLongDuringARetryStartsAnother`.
