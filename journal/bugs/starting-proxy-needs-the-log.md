# A starting proxy refused every key while a partition of the catalog's log was down

**Found by** the audit's `RandomFaults` scenario, with seed 2813731241632337834.

**Symptom.** A proxy that restarted while seven servers were down and others were catching up never became ready, although the control plane was healthy.
In a large cluster, the outage of one partition would have made such a proxy refuse the objects of all others.

**Cause.** The fix for [a rolled-back control plane](lease-outlasts-a-revocation.md) let a lease begin only after the proxy itself had read the end of the log.

**Options.**

| Option | Result |
|---|---|
| Ignore a failed first probe | A member on an old directory revives a revoked key. |
| Store the confirmation in etcd | An old directory has it too. |
| Store it with the Raft term | An election during the outage discards it, and a large outage is likely to cause one. |
| Let a proxy with a lease confirm the member | While no proxy runs, nothing notices a revocation through a second control plane. |
| **Each member compares the catalog with the log, and keeps the result in memory** | Chosen. |

**Fix.** Each member makes the comparison of a proxy with a lease, once a second from its start on. It reports the result in a gRPC response header.
A lease begins after the proxy's own probe, or with that header.

**Cost.** Each member makes two metadata reads a second. If all members restart during the outage, a starting proxy still answers 503, because such
members cannot be told from rolled-back ones.

**Tests.** `TestProxyStartsWhileTheLogIsUnavailable`, `TestMemberFindsAChangeOfAnotherControlPlaneWithoutAProxy`, `TestRolledBackControlPlaneGrantsNoLeaseWhileTheLogIsUnavailable`.
