# Placement

## Problem

600 to 1,000 servers, 14 slots per partition. The map has to be even within 5%, survive a rack, move at most 1.2 times
the minimum when the cluster grows by 10%, and keep each server's peer count low: peers cost connections, and a
restarted server has to talk to all of them. Too few peers make a rebuild slow.

## Options

All figures are for 4,096 partitions and 600 equal servers in 40 racks.

| Design | Load, relative to even | Peers | Slots moved by +10%, relative to the minimum |
|---|---|---|---|
| Rendezvous hashing, top 14 in distinct racks | 0.70 to 1.32 | 451 to 553 | 4.75 |
| Explicit table, least loaded first | 0.994 to 1.004 | 493 to 535 | not measured |
| Explicit table within groups of at most 136 (chosen) | 0.994 to 1.004 | 117 | 0.99 |

Rendezvous hashing was a ten-line experiment and was not committed. With 96 slots per server its variance is far too high.
It also moves too much: a slot's position is its fragment index, so a server that enters the ranking shifts every slot
behind it. Epochs and joining slots need an explicit table anyway.

The second row is the chosen code with `maxInitialGroupSize` raised above the node count. Groups cost nothing in balance
here, and made a build four times faster (70 against 296 ms). A dead server's 95 slots go to 95 different servers, so
more peers could not speed up the rebuild. Growth can move slightly less than the minimum because shares are rounded down.

Groups do have a cost when the spread leaves no freedom. With exactly 14 racks every rack holds one slot of every
partition, and a group has 8 or 9 servers of a rack: the fullest server is 7.8% above even at 600 nodes and 11.6% at
1,000, against 2.5% and 1.1% without groups.

## Details that needed a decision

- **Order of failure domains.** Host, then rack, then zone. Zone first would put seven slots into a zone that has one rack.
- **Spread against weight.** Strict spread would give the first server of a new rack a slot of every partition in its
  group. Moves for a better spread therefore stop at 3% above the group's mean.
- **Moving each slot once.** Each destination takes at most 8 slots at a time. A planner that accepts any improving move
  would use the idle old servers as destinations meanwhile, so it first moves only from above the mean to below it.
- **Termination.** Every move lowers the total overlap of failure domains, or keeps it and lowers the sum of
  slots²/weight. `TestRandomChangesKeepRulesAndConverge` checks this under random adds, drains and failures.

## Mistakes

- Choosing the least loaded replacement sent 95 slots to only 80 servers, so 15 rebuilt two and set the pace. A
  tie-break for servers that are not rebuilding yet gave 95.
- The first search for a better spread tried every slot against every server of the group: 398 ms per idle planning
  step. Trying only each partition's worst slot takes 34 ms.

## Four slots per domain come before the spread over hosts

A shared host used to outweigh any number of shared racks. Four racks of 24 disks on 6, 3, 3 and 2 hosts have exactly 14 hosts, so
every partition got one slot on each, and 6 in the first rack: the cluster survived four hosts but no rack.

| Option | Result |
|---|---|
| Racks always outweigh hosts | With two racks, which can never be survived, it would put 7 slots on the few hosts of a small rack |
| Penalize a fifth slot at every level | Forces 4 slots of each partition onto a rack of one machine, even where three racks make that useless |
| **Penalize it only at the widest level at which 4 is attainable** | The example survives 1 rack or 2 hosts. Clusters without such a level are placed as before |

Attainable includes capacity: no domain must need more than 1.5 times its share by weight, or the first machine of a fourth rack
would receive two slots of every partition and fill. Corrective moves ignore the 3% limit on a destination's load that other
moves for the spread have. Taking the first eligible destination, as those did, would then overfill one server, so all take the least loaded.

## A lost disk goes to several hosts

With 60 hosts of 10 disks in 12 racks, `node replace` put all slots of a disk on its own host. That host is its group's only one in its rack, so any other raised
the overlap. One process then rebuilt 6,000 small fragments a second, and one link would carry 9.3 TB.

| Option | Result |
|---|---|
| Any host now, and planned moves restore the spread | Not built: with 14 racks the cluster would survive 3 of them instead of 4 for hours |
| Keep the overlap, and leave the group | Only the 5 hosts of the rack qualify, and every slot moves a second time. Kept as the last resort |
| **Keep the partition's tolerances, and give a host at most a sixth** | A third pair of slots in one rack still survives 2 racks, so 7 or 8 hosts share the disk. Six are the group's emptiest |

The rule starts from the old choice and only accepts a node with the same or better tolerances at every level. Hosts that receive the 13 to 26 slots of a disk, from
`go test ./internal/placement -run LostDisk -v`:

| Racks | 4 | 10 | 12 | 13 | 14 | 20 |
|---|---|---|---|---|---|---|
| Hosts | 9 to 12 | 9 to 11 | 7 or 8 | 5 or 6 | 4 or 5 | 11 to 13 |

**The guess that this gives one hour at 10 Gbit/s was wrong.** The sources then set the time: decoding 9.3 TB moves 93 TB, and a partition's other 13 slots are on
13 of only 14 hosts. That is 7.2 TB for a host, or 1.8 hours instead of 2.4. One hour needs 24 source hosts.

| Option for more sources | Why not |
|---|---|
| Groups of 30 hosts: 49 minutes | A proxy that serves one group gets twice the connections, which costs GET latency all the time. The probability of loss is negligible either way |
| Each disk in two overlapping groups of 15 hosts | Keeps the proxies' connections, but doubles the peers and needs a new map format and balancer. Not built |
| A code with cheaper repair, such as Hitchhiker | A new fragment format. Not built |

## Detailed rules

### The hosts of a rebuild

The slots of a lost disk are rebuilt on at least six hosts if the spread allows it, so that no single link limits the rebuild.
