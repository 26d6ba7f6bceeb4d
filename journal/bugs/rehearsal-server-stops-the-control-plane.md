# A server's directory from a rehearsal stopped the real control plane

**Found by** a tester (a model), on real processes: 2 of 2 runs, and 0 of 1 with an emptied directory.

**Symptom.** A spare server of a rehearsal was added to the real cluster. Two of three members wrote `SUPERSEDED` and exited.

**Cause.** A later generation in the request of any storage process counted as evidence of a missed restore, before that process had checked its identity.

**First fix.** A process sends its name. Only a server that has slots in the member's own map supersedes it, by a request or a probe. Any other is refused.

**Cost.** One gRPC header, and one read of the map per refused request. A member that has missed a real restore runs until it meets one of its own holders.

## Proxies

A proxy without a lease fetched the rehearsal's map from a refused server that answered as a node of the real map, and the members then refused that proxy too.
It now applies the members' rule: only a server with slots in its own map can give it a later generation. A proxy that has missed a real restore and reaches none of its holders therefore waits for the control plane.

## Final fix

Under the name of a holder, the directory still stopped the members. A member saw the same after a real forced resume of which it reached only one server, so requiring several holders would have let it act beside the restored control plane.

[One history](../one-history.md) removed the cause, and with it both rules above and their headers: a rehearsal has another cluster ID, and a map from before version 4 stops no member.

**Tests.** `TestRehearsalIsAnotherCluster`, `TestDirectoryOfAVersion3RehearsalIsDiscarded`, `TestProbedServerOfAVersion3RehearsalStopsNoMember`.
