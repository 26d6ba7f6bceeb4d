# The audit counted polls of the catalog's log as requests of a read

**Found by** a run of CI, in which 11 cases of `TestProxyCrashBetweenPhases` and `TestBudgetOf...` saw up to 27 requests to one server instead of at most 2.

**Cause.** Those tests count the requests of one read in the metrics of the storage servers. Every proxy had begun to poll the catalog's log each second, and the servers counted those reads with the others.
They also counted them as client load, to which repair yields.

**Fix.** A server counts a read of the log under `kind="log_read"`, and not as client load. That costs one comparison of a prefix for each read. The audit's tests are unchanged.

**Test.** `TestPingStatusAndMetrics`, and the audit's tests above.
