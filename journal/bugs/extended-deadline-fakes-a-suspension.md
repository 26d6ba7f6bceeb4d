# A late reply to a first piece counted as a suspension of the proxy

**Found:** by reading the code. A unit test shows it; it was not reproduced on real processes.

**Cause:** A server reads its clock between the start of a run and the arrival of its reply. `recordReply` computed that start from the deadline, which a first piece on a slow link extends.
A reply that was delayed past the extension gave too low a bound on the server's clock. The next prompt reply then looked like a suspension of the proxy, which fails every change in progress with 503.

**Fix:** `recordReply` uses the recorded start. There is no cost. `claimHedge` has the same computation, but only for reads, whose deadline is constant.

**Test:** `TestDelayedReplyAfterAnExtendedDeadlineIsNoSuspension`.
