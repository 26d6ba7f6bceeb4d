# Planned moves lowered the tolerance of rack and host losses

**Found by** testers (models), in six ways, each with health `ok`:

| Change | Result |
|---|---|
| A drain while only one of four new hosts had been started | All 14 slots on that host |
| A drain while the destination rack was down | 5 slots in one rack |
| 136 servers added in 4 new racks to a cluster of 14 | 1 tolerated rack loss instead of 4 |
| A second host in one of 7 racks | A third slot in that rack, so `ok-to-stop --rack` never passed |
| The replacement of one disk, with 10 hosts in 7 racks | The balance moves afterwards put a third slot into a rack |
| A dead host in a group of exactly 14 | 2 slots on one host for good, beside 27 working hosts |

**Cause.** The planner ranked the candidates that were up, within one group, by a single number in which a shared host outweighs any shared
racks. It took the best whatever that cost, and only group moves checked the limit of 4 slots.

**Fix** (`internal/placement/spread.go`). `getSharingLimits` says how many slots a new holder may share a zone, rack and host with at no cost in
tolerance. Balance, spread and group moves stay within it. A drain and a replacement rank candidates by it first, and leave the group for a better one. A drain
waits while a server that is down or full would be better. `planSpreadMoves` restores the spread across groups, and `status` reports `spread` meanwhile.
Added servers form a group of their own only if it has enough domains.

A server that was never started becomes `dead` after the timeout, so dead servers count too, but only for the limit of 4: one dead disk must not block every drain.
Merging each group whose spread is below the cluster's was rejected, because the first server of a new rack would merge all groups.

**Cost.** A drain can wait for an operator. A rack that is much larger than the others stays emptier. A partition may span two groups, which raises the peer count.

**Tests:** `internal/placement/spread_test.go`, with a property test over servers that are down, full or not started.
