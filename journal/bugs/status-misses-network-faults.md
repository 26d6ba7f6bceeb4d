# `status` missed two network faults

**Found by** a tester (a model).

**How it showed.** While one of three control members was cut off from the others, 19 of 24 runs of `status` reported `ok`, and the others failed. While no proxy could reach five servers, every request
got 503, and `status` reported `degraded` with no unavailable partition.

**Cause.** A member counted as working if it answered at all, and the requests for the members and the alarms could go to one without a leader. The reports of the proxies were merged, so one proxy looked like all.

**Fix.** A member counts only if it names a leader, and those requests skip members without one. A partition is unavailable if no proxy that answers reaches enough writable slots. Counting it as soon as one proxy
is cut off was rejected, because such a proxy fails `/readyz` and clients use the others.

**What remains.** The leader's metrics come from its own probes, so the alert for this fault is `RequestErrors` and not `PartitionsUnavailable`.

**Tests.** `TestMemberWithoutALeaderIsNotReachable`, `TestRequestsAvoidAMemberWithoutALeader`, `TestPartitionThatNoProxyReachesIsUnavailable`.
