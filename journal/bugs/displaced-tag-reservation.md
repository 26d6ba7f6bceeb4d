# A tag update of a replaced version sorts below a failed one

**Found by** the simulator, with seed 930000588746. Seeds 940000166831 and 940000276785 failed for the same cause, the second with header updates.

**Symptom.** A client abandoned a tag update after its reservation. Another update began 1.8 s later, and its read of the same version took 4.5 s. Meanwhile the key was
overwritten, and the new version was re-tagged. The second update then chose a timestamp from the servers' clocks, which was 58 s below the abandoned one.

Without versioning no read shows that, because the version has been replaced. With versioning, the tags of both updates are merged into the version's entry by timestamp, and the abandoned ones stay.
That effect follows from the merge, and was not reproduced through S3.

**Cause.** `Reservation.Merge` keeps the update reservation of the highest version only. Three places relied on that merge for an older version:

1. An update merged all its replies, so a late reply displaced what an earlier one had shown. That was the seed.
2. A server that has missed the commit of the new version, but not the reservation of its update, still votes for the old version. It may have been the only voter with the failed update.
3. A condition on tags merged its promises in the same way. An expiry then reported success for tags that a read had already seen replaced. A script found this one, and no seed has.

**Options.**

| Option | Verdict |
|---|---|
| The update keeps the highest timestamp of all reservations, whatever their version | It fixes only the first case. |
| Servers keep the highest timestamps across versions, as for writes | No confirm covers such a reservation, so it would stay and delay expiry. Servers of the last release would still displace it during an upgrade. |
| The update reads again whenever a reply shows a reservation for a newer version | It is complete, but any late reply on a hot key causes another read, and nothing bounds their number. |
| The update is refused | That is an avoidable 503. |
| The update keeps the reservations of each version apart, and reads again only if it lacks a quorum without the displaced votes | Chosen. |

**Fix.** `update_reservations.go` has the rule. It is complete for these reasons:

- Updates reserve only for committed versions, so a displacing reservation proves that another read finds a newer version. After `accept-loss` it may not, and the update then continues after one repetition.
- A server that has released a reservation has a marker that covers it. That marker either has the timestamp, or is no vote for the old version.
- An update that names a version ID checks the ID on each read, and turns to the entry when the head has changed.
- A proposed timestamp was never affected, because any reservation for a newer version opposes it.

A condition on tags now takes the reservations of its own version from each promise. It needs no second read: at most four of its ten promises lack the committed newer version, and six have the reservation.

**Cost.** A repetition needs a version that is committed and then updated during one read, and a voter that gets the second of those changes before the first. A request makes at most eight. No message or format changed.

| Load | Repetitions |
|---|---|
| 6,000 ordinary seeds | 0 in 225,060 requests |
| 96,589 seeds with one hot key, abandoned updates, lost messages and clock steps | 69 in 5.6 million requests |
| `contended` with 20 keys, 128 clients and 4 proxies for 10 s, once with three servers lagging by 20 ms | 0 in 13,900 tag updates, and no refusal |

**Tests.** `internal/tools/sim/displaced_reservation_test.go` has a script and a mutant for each of the three cases, and one for the lost version.
