# Upgrading a running cluster

## Problem

Repairs of the release 47b30e3 need new fields in nearly every format, and its processes do not fail cleanly on them. A proxy
that cannot decode the map stays ready with its old one. Unknown JSON fields are ignored on a read, so a restricted key gets full
access, and they are erased on a write. The documented upgrade is a rolling restart with no final command.

## Decisions

**Version 2 is a superset of version 1.** The first plan was to encode each message for the version of its connection. A client
queues encoded messages before the handshake has finished, and an assignment is encoded in five places, so every encoder would have
needed a version and the send queue a second form. Instead an encoder omits new values while they are zero, and the code that sets one
checks the version. Only replies depend on the connection.

**The cluster version is the format of the map.** Every component already has the map, which is cached, backed up and uploaded
after a restore. A separate key holds the required version, which rises first.

**Control members refuse old clients; the catalog keeps its keys.** The alternative, not built, was a new key prefix. Reading the release's code
showed three gaps: `key create` and CreateBucket would succeed on the abandoned prefix, `repair throttle` would still erase new settings, and a large
catalog does not fit in one transaction. A gRPC interceptor covers all keys and can tell the operator why. It does not protect against a
control member that is rolled back after the upgrade, which is unsupported.

**Processes register only during an upgrade,** with an etcd lease. In steady state 600 servers would otherwise send 120 renewals a second for nothing.

**Old proxies are found by their catalog reports.** Those have no lease, so a killed proxy would hold the upgrade forever. Deleting a report to see
whether it returns is unsafe: a bucket deletion would not wait for that proxy while its 4 s lease lasts. The leader overwrites it with revision 0,
which ends the renewals, and deletes it only if it stays so for 5 s.

**A dead or removed server does not hold the upgrade.** No slot moves at version 1, so waiting for it would be a deadlock.

**The store's `FORMAT` is the durable minimum of the greeting.** One write excludes both the old program and old clients.

## Result

`TestRollingUpgradeUnderLoad` upgrades 3 control members, 14 servers and 2 of 3 proxies at 150 operations/s, with one rollback.
Its first run had 11,328 operations, no refusal and no violation. The remaining old proxy answered 503 to GET, PUT, DELETE, a listing and CreateBucket.

## Operating only at versions 3 and 4

By version 3, 97 files branched on the cluster version. The branches were only about 400 lines, but each added untested combinations to a consistency rule, and two known losses existed only below version 3.

| Option | Fault |
|---|---|
| Keep operating at every version | Each new rule needs a proof beside four older protocols |
| Refuse to open old data | Data of every release must stay readable |
| A separate conversion program | The servers already convert at their start, and the leader already raises the version |
| **Keep the decoders, and serve nothing below version 3** | Chosen. An old cluster upgrades offline, or rolling through ba600c4 |

**A wrong guess.** The deletion was expected to leave the simulator's scripts alone. In fact nearly all of them had run at version 1, without reservations or the servers' clocks, because those were the zero values of their configuration. With the current protocol 24 scripts failed and 13 mutants survived, mostly because a reservation now masked the rule that the script was written for.
Some of those rules matter only for a change that failed without a reservation, as an old disk can still hold. `old_formats_test.go` creates such states by editing the stored records.

**An older index below version 3** is still accepted, because those formats stored nothing that could show it. The upgrade guide says so.

**Result.** The rolling upgrade from ba600c4 answered 18,549 operations without a refusal or a violation in its first complete run, with fenced markers on four hidden servers across the rise to version 4.
