# A lease from an outdated control plane kept a revoked key working

**Found by** a reviewer (a model), on real processes. `TestRestoresKeepOneHistory` found the second case.

**Symptoms.**

1. A key was revoked through a restored control plane while the old one still ran. The command exited with 0, and a proxy of the old one accepted the key 80 s later.
2. The member started on an old directory, and a proxy on an old cache, while the log was unavailable. The proxy accepted a key that had been revoked since.

**Cause.** A lease proved only that the copy matched one control plane. A proxy compared that control plane with the log after each load, and served although the comparison had failed.

**Fix.** A proxy with a lease compares its copy with the end of the log once a second. A lease begins only after the proxy [or the member](starting-proxy-needs-the-log.md) has read the end of the log.

**Cost.** Each proxy makes two metadata reads a second. A proxy that starts, or whose lease has lapsed, answers 503 while it cannot read the end of the log and no member has read it since its own start.

**Tests.** `TestLeaseDoesNotOutlastARevocationThroughAnotherControlPlane`, `TestProxyFindsAChangeOfAnotherControlPlane`, `TestRolledBackControlPlaneGrantsNoLeaseWhileTheLogIsUnavailable`.
