# One hung control member raised the version beside old proxies, and failed bucket changes for 80 s

**Found by** a tester (a model), who stopped one follower of three with SIGSTOP.

**Symptoms.** During an upgrade the version rose after 12 s, and every proxy of the old release answered 503 from then on.
At any time, every bucket change got 503 for 80 s.

**Cause.** etcd's client sends its requests to the members in turn, and kept the hung connection for its keepalive of 60 + 20 s. An old proxy
thus missed the 5 s in which the leader expected it to renew its report, and counted as stopped. That report was the only sign of an old proxy,
and a wait for replicas could delete it too.

**Fix.**
- Each control member and each server publishes whether a process of an older release has sent it a request in the last 30 s, and the required version waits for that.
  The report of a silent proxy stays for as long. Both count steps, not time, so an observer that hangs forgets nothing.
- The keepalive is 10 + 5 s; gRPC allows no shorter interval.
- A member that is cut off from the others had the same effect without end, since it answers pings. It now refuses at once, and the client asks the next member.

**Cost.** The version rises 30 s after the last old request instead of at once. One ping per idle connection every 10 s. Bucket changes can still fail in
the first 15 s after a member hangs.

**Tests.** `TestOldClientHoldsTheUpgrade`, `TestReportOfASilentProxyOutlastsItsReconnection`, `TestRequestsAvoidAHungMember`, `TestRequestsAvoidAMemberWithoutALeader`.

`TestLeaseEndsByEitherClock` and `TestReplicaThatIsBehindGetsNoLease` failed on slow machines, because the start of the catalog's log changed the revision
that they had read. They now start the log first.
