# Two control planes assign one node ID

**Found by** reading the code of [the votes on epochs](two-control-planes-assign-one-epoch.md).

**Symptom.** Two copies of a control plane each add a server, and both get one ID. By reasoning, both can then serve a slot that the holders give to that ID. The two maps cannot be merged either.

**Cause.** The ID was the next index in each copy's own list of nodes.

**Fix.** From cluster version 3, the command [reserves the IDs](../../docs/design/membership.md#node-ids) on the storage servers, and skips those that one of them has granted to other names.

| Alternative, not built | Fault |
|---|---|
| Random IDs | An ID is an index of the map's list |
| The servers' names in each vote | Processes also learn assignments from replies and scans, which carry only IDs |
| A holder votes only if its map has the proposer's nodes | The quorums of two partitions need not intersect |
| A majority for the reservation | `repair accept-loss` needs new servers however many are lost |

**Cost.** An addition takes a lock in etcd and a synced round trip to all servers, or 5 s if one does not reply. One that fails after its reservation, and is not repeated, leaves a removed node per ID in the map.
By reasoning, two copies that add the same server in different batches, before a replying server has either map, give it two IDs, and a merge keeps both.

**Second fix.** Two commands still assigned one ID if no server stored the first reservation and answered the second. A reservation now needs [a majority](../one-history.md) after all, and `--majority-lost` covers the recovery from lost disks.

**Tests.** `TestCopiesOfAControlPlaneAssignDistinctNodeIDs`, `TestControlPlaneThatLacksANodeAddsNone`, `TestNodeIDNeedsTheGrantsOfAMajority`, `TestNodeCommandsNeedAMajority`.
