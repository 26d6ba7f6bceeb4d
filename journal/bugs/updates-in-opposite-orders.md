# Two reads see a tag update and a header update in opposite orders

This is a [stated limit](../stated-limits.md). A script in commit ba600c4, `test/knownissues/testdata/issue_updates_in_opposite_orders.py`, shows it without a fault.

**Found by** reading the design, and shown by a tester (a model).

**Cause.** Servers merge the registers separately, in the order in which the commits arrive. A read shows that its tags were committed by its end, and that no newer headers were committed at its start.
Two overlapping reads can therefore return new tags with old headers, and old tags with new headers.

## The attempt

A read that repeats until two results differ in at most one register has an atomic snapshot. A prototype did that in the simulator: one key, no fault, 800 HEADs for each row,
and clients that pause for up to 3 ms between updates.

| Clients for each register | Mean requests | HEADs above 28 requests | Maximum |
|---|---|---|---|
| 1 | 14 | 6 | 38 |
| 4 | 26 | 194 | 70 |
| 16 | 114 | 704 | Stopped at 200 |

Those reads would have to exceed the bound of 28 or get 503, and a GET also needs its fragments. Both break a guarantee to remove an anomaly that loses no update, so the prototype was not kept.

## Other rules, by reasoning

With 4 servers down, a read hears from 10, so 28 requests are fewer than three rounds. Updates can arrive so that in every round five servers are ahead in the tags and five in the headers.
Whichever state the read returns, another read can have seen the opposite half one update further, and no server has held a state that orders the two. So the writers would have to agree before their commits.

| Option | Why not |
|---|---|
| Every update takes a ballot | That was the behaviour of [a guarded key](guard-outlives-expiry.md): 5 to 24 times the latency, and up to 9% refused without a fault |
| Only header updates take one | A tag update that is past its reservation still commits without the new headers |
| An update waits for a reserved update of the other register | Concurrent ones see each other, a reservation cannot be withdrawn, and a dead writer would block the key for a deadline |
| An update commits the other's reserved value too | Reservations would need the values, and an update whose client has left would take effect. On fewer than 10 servers, it could replace a later acknowledged one. |

This is no proof that no protocol exists. Lattice agreement among the writers would be one, with new messages and an unbounded number of rounds. It was not built.
