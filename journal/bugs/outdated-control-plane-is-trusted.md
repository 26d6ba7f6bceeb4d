# An old or second control plane was trusted

**Found by** two testers (models); the repeated forced resume and the old member by reading the code.

**Symptoms.** After a member started on an old copy of its directory, or two members that had missed a restore returned, revoked keys worked, newer buckets got 404 and a removed
rule deleted objects. Two controllers assigned one epoch twice, and a read returned an old version. A rehearsed restore, or a second forced resume, overwrote entries of the catalog's log.
A member that was rolled back to an old release admitted old clients, which ignore the restrictions of keys.

**Cause.** Only the cluster ID identified a control plane, nothing compared its catalog with the log or a proxy's copy, and entries were written unconditionally.

**Fix.** [Catalog and restore](../../docs/design/catalog.md) has the rules. Entries are conditional writes. Evidence of a newer catalog or map puts the control plane into the state after a restore.
A member that meets a later generation stops for good: refusing only those requests would have left it open to operator commands, which have no map. Once the cluster has
version 3, a member makes its directory unusable for the two older releases.

**Cost.** An entry takes the rounds of a conditional PUT. Each read of lifecycle rules adds three metadata reads and three etcd reads, and expiry waits while those fail. One gRPC header.

**Limit.** [Two control planes](two-control-planes-assign-one-epoch.md) of one generation, and a [forced resume](forced-resume-abandons-changes.md).

**Tests.** `TestRolledBackControlPlane*`, `TestSecondControlPlaneOverwritesNoEntry`, `TestMemberThatMissedARestoreStops`,
`TestOlderReleaseCannotStartAnUpgradedMember`.
