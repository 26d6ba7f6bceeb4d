# Five wrong clocks dated the changes of expiry and repair

**Found by** a tester (a model), on real processes, who tested the [fix for five fast clocks](fast-clocks-raise-the-write-floor.md).

**How it showed.** Five clocks were a year ahead while a lifecycle rule expired 200 objects, and the other servers replied 2 ms later. The clocks were corrected, and the keys written again.
112 of the new objects answered 200 to `If-Modified-Since` with their own date, and did not expire. The ballots of repair had the same effect.
In the simulator, five slow clocks backdated those ballots. Expiry also compares that time with the reservation of a tag update.

**Cause.** The first five clocks gave the time unless the proxy's clock contradicted them. Expiry and repair have no proxy.

**Fix.** Without a proxy's clock, the time takes 10 readings. If 5 of them are over a minute ahead of the other 5, the query waits for an 11th, and the median of 11 lies between right clocks.
If no other server replies before the reply timeout, it takes the fifth lowest, so expiry and repair proceed with 4 servers down.
The server's own clock is no check, since it can be one of the five. Always taking the fifth lowest would accept five slow clocks.

**Cost.** An expiry or a repair of a ballot takes one more round of 14 reads if its first read ends before 10 replies.

**What remains.** With five slow clocks among only 10 servers that reply, the ballot gets the slow time, though it still exceeds the key's timestamps.
Those readings cannot be distinguished from five fast clocks. `TestKnownIssueFiveSlowClocksOfTenBackdateABackgroundChange` shows it.

**Tests.** `internal/tools/sim/backgroundclock_test.go`. The simulator's expiries no longer have a proxy's clock, which had hidden the bug.
