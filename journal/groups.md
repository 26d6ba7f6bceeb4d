# Groups of whole hosts that split with growth

## Problem

Groups never split, so a cluster that grew from 14 to 600 servers was one group with about 500 peers per server. They also took
disks round-robin, so every group touched every host, and a proxy that serves one group would still need a connection to each.

## Options

| Option | Result |
|---|---|
| Only open a group when the added servers span 14 hosts | Moves the minimum, but never happens when an operator adds a few hosts at a time. Kept for additions of 136 or more |
| Store each partition's group in the map | A format change, and more state for a restore to get wrong. Not built |
| **Relabel hosts, and derive each partition's home** | Chosen. One mechanism serves splits, merges, new groups, balance between groups, and a slot that a replacement had to put outside its group |

A partition's home is the group with most of its slots, up to 2% above that group's share by weight. The others go to the groups below their
share. Each move to the home raises the partition's rank there, so no decision has to be remembered.

## Measurements

`go test ./internal/placement -run GrowthKeeps -v`, with 1,024 partitions and 6 racks, up to 600 servers:

| Growth | Most peers after a step | Slots moved, against the minimum | Fullest server, against its share |
|---|---|---|---|
| From 14, at once | 127 | 1.02 | 1.05 |
| From 24, by 72 | 233 | 1.21 | 1.05 |
| From 60, by 6 hosts of 10 disks | 228 | 1.24 | 1.13 |

## Wrong guesses

- That splitting is too expensive, because it moves half of a group's data. It happens once per doubling, which moves 69% anyway, and the
  two overlap: a fifth more in all.
- That a new host can join the fullest group, as a new server did. A group has only two or three hosts of a rack, so one more or less
  matters: the fullest server reached 1.33 of its share. A host now joins the group with the least of its rack.

## Cost

With 15 hosts in a group, each host holds a slot of nearly every partition, and the spread over racks leaves little freedom. That is the
13% above. A lost host is also rebuilt by 140 servers, where groups that touch every host used all 590.
