# One history for each cluster ID

This entry covers the map. [The catalog's log](catalog-log.md) has the same problem and its own rules.

## Problem

Six rounds of fixes had added special cases for rehearsals to the merge of maps, the members' fence, the proxies' fetch of the map
and the restore. Each broke a legitimate restore or left a case open, and six known issues remained.

They had one cause. `control resume --force` began a generation in etcd alone, under the real cluster ID, and every rehearsal without
servers had to run it. A real restore and a rehearsal then left identical files, so no later rule could tell them apart. The same
cause had an unlisted effect: with all servers stopped, `node add`, `replace` and `update` exited with 0, and a restore lost the changes.

`TestRestoresKeepOneHistory` was written before the fix. It mixes catalog changes, node commands, backups, restores, rehearsals, old
directories and outages. Of its first 12 seeds with 20 steps, 8 failed on the old code: 2 stopped the member, and 6 revived a revoked key.
With the rules for the map and the catalog, seeds 1 to 400 with 25 steps pass. They first exposed [a defect of the test harness](bugs/watch-begins-on-a-replaced-control-plane.md).

## Options

| Option | Result |
|---|---|
| The storage servers as the only truth, without etcd | Not built. After five lost disks, the map must change while its own partition refuses writes. Leases, watches and elections would have to be rebuilt. |
| etcd as the only truth, with a new identity at each restore | Not built. A restore would lose every change since the backup, and rebinding all servers risks an outage. |
| More special cases | Tried for [a rehearsal's backup](bugs/rehearsal-backup-replaces-the-catalog.md) and examined for [its spare](bugs/spare-of-an-earlier-rehearsal.md). Each breaks a real restore or needs the map's ancestry. |
| Make a fork impossible | Chosen. A restore reads from a majority of the servers, a change writes to one, and only a rehearsal gets a new identity. |

[Membership](../docs/design/membership.md#one-history) has the rules. They add no consensus protocol.

## What the first design missed

- **Replies are not enough.** The design required a majority's replies before a change. A second control plane beside the real one gets
  those too, so its resume would have begun a generation, and the directory of its proxy would have stopped the real members. The
  membership token proves that the servers follow this control plane. Raising the map version as the proof was rejected, because a
  repeated command would then overtake the real history.
- **A server need not sync at each change of the node list.** It syncs when a command asks, which keeps the write out of the watch.
- **A failing disk must show before the commit.** The token therefore forces a write of the cache.
- **The controller can raise the version too**, as when a maintenance expires. It now makes no step without a majority.
- **The addresses can be the change.** `node update` asks a server at its old and its new address. A restore without any valid address
  used to work, because the servers uploaded their maps. It now needs `--nodes-file`.
- **One majority is not enough for a removal.** Eight of 15 servers could remove one of themselves, and leave 7 of 14.
- **A restore cannot skip a map by its version** while it has only an older format, because a rehearsal's version is the highest.

## Files from before version 4

Existing rehearsal files have the real ID, so the special cases could go only together with a rule that discards older formats.
`TestRehearsalOfVersion3DoesNotAffectTheUpgradedCluster` lets the release of version 3 rehearse, upgrades the cluster, and then uses that
rehearsal's backup and its directories of a holder, a spare and a proxy.

During the upgrade, at cluster version 3, the protection is weaker:

- The servers report no token and no stored version, so a command counts those that use the map.
- A member refuses any process of a later generation, and does not exit.
- A holder on a rehearsal's directory can still give a restore its map, and any process can upload the removals of an earlier generation.

## Cost

A `node` command takes a lock and two synced writes on a majority, and fails while half of the servers are down. With 15 servers in one
test process it took 20 ms. No large cluster was measured. Each command also makes every server and proxy rewrite its cache file once.

An [earlier entry](bugs/two-control-planes-assign-one-node-id.md) rejected a majority, because `repair accept-loss` needs new servers however many
are lost. `--majority-lost` answers that. These runbooks ran on real processes, with 14 servers:

| Case | Result |
|---|---|
| `node add` after `init`, before any server has started | Refused. It succeeds once the servers run. |
| 5 disks and the control plane are lost | Recovers with `resume --force`. |
| 7 or 10 disks and the control plane are lost | Recovers with `--majority-lost` on the restore, the resume, each addition and the replacement. |
| PUTs have filled all disks (100 MiB each) until 507 | `node add` succeeds, because the store leaves a reserve. |
| Another program has filled all file systems | `node add` needs `--majority-lost`. |

## What remains

A false confirmation of `--majority-lost` can fork the history, and so can a restore on copies of most disks.

## A minority with a higher version

A second reader (a model) found one more case. A control plane commits versions that only a minority receives, and is then replaced by a copy
of its directory at the majority's version. If it acknowledged a reversible change, such as an address, before that minority returned,
the minority's higher version undid it. Nothing that the command can reach shows the rollback, so the merge must know which map was acknowledged later.

| Option | Result |
|---|---|
| A wall-clock time on each node's fields | Not built. A wrong clock brings the loss back. |
| A ballot that the servers promise before the commit | Not built. It needs a new stored value and a new message. |
| A counter that each command raises once | It ties with the failed command on the minority. |
| A counter that rises by 1 only after a majority has stored it, and twice before a success | Chosen. No map is more than 1 ahead of the majority, so two steps pass every failed command. Repeated failures cannot raise it further. |

A command now publishes three maps instead of one, of which two are deltas of a few bytes, and makes two more synced writes on a majority.
A restore fetches the whole map from every server, since a lower version can have the later command. `TestMinorityUndoesNoNodeUpdateAfterARollback` failed before.

## Detailed rules

### The command sequence

The [command sequence](../docs/design/membership.md#one-history) orders the maps of one generation before their version does. A failed command may have left a map with a high
version on a minority, which a control plane on an old directory does not know. The sequence of that map exceeds the majority's by
at most 1, so a later success passes it. If the minority uploads that map before then, membership pauses and the command fails.

A command needs a majority of the holders both before and after its change, because a later restore may start from either map.
The controller likewise makes no step unless a majority has answered its probes.

### Generations and older formats

**A resume begins a generation.** The **generation** is the map version divided by 2^24. `control resume` raises it to the number of
seconds since 2026, and at least by 1, so the restored map is later than that of any unreachable process. A member that meets a later
generation outside a restore has missed that restore. It writes `etcd/SUPERSEDED` and exits.

**A rehearsal is another cluster.** It gets a new cluster ID, which the real cluster refuses in connections, directories and backups.

**A map of an [older format](../docs/formats/versions.md) is discarded.** It is never merged or uploaded, and never stops a member,
because it may be from a rehearsal that had the real ID. Only its addresses are used.

### `--majority-lost`

`--majority-lost` removes the servers that are silent or cannot write from the count, after a confirmation. The command still needs one
holder, and a majority of the remaining ones. A running server that follows another control plane always counts, so the option cannot
override it.

### Node IDs

An assignment names its servers by ID, so two copies of the control plane must not give one ID to different servers. Even a command
that fails can leave its map on a few servers. A command that adds nodes therefore first reserves their IDs on a majority. A server
stores one reservation, and grants only that one or higher IDs.

If a server has reserved the IDs for other names, the command reserves later ones. Each skipped ID becomes a removed node with the
name `skipped-id-N`. A merge of two maps replaces such a placeholder by the real node.

### Epochs that are chosen but not published

`repair accept-loss` uses a smaller quorum. It omits the lost holders, and up to 4 full ones as long as the quorum keeps 5 servers.

A chosen epoch cannot be withdrawn, because a copy of the control plane may have published it. The controller therefore records its
proposals in the etcd key `/v1/pending-votes` before an accept round, and each step first completes the unpublished ones. Until then,
their new holders are not `safe-to-destroy`, and their drains do not end. Backups omit that key, so a new or resumed controller reads
the votes of 10 holders in each partition.

In two cases the controller cannot publish a chosen epoch at once:

- The epoch has too few working servers for a [join](../docs/design/membership.md#joining). The partition then keeps its epoch, and `status` reports
  `pending-epoch`. The operator starts one of the failed servers, or replaces them all and runs `repair accept-loss`.
- The epoch has more new holders than can join at once, as after an interrupted `repair accept-loss`. The controller then publishes
  intermediate epochs in the order of the slots, unless 4 of the chosen holders are down. Before each of them, 10 holders store the
  choice, which binds every epoch up to the chosen one.
