# A full proxy left new connections waiting

**Found:** by a tester (a model). While one connection ended every 0.8 s, a new client got no byte in 30 s, and `/readyz` succeeded. A related report: a limit on open files that was lowered later was ignored.

**Cause:** Each freed connection restarted the 1.25 s, and the time in the listen queue did not count. The limit was read once.

**Fix:** The wait counts from the connection's arrival, which `TCP_INFO` tells. The limit is read for each connection and spool file, at the cost of a system call or two.

**Test:** `TestTimeInTheListenQueueCountsTowardTheRefusal`, `TestClientQuotaFollowsALoweredLimit`.
