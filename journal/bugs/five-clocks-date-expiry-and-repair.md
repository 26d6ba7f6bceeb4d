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

**The limit that stays.** With five slow clocks among only 10 servers that reply, the ballot gets the slow time. Those readings cannot be distinguished from five fast clocks.
Taking the later time would raise the write floor for good if the five are fast, and waiting for an 11th server would stop repair with four servers down. Both do more harm than the slow time does.

Every use of that time was checked against the promises:

| Use | Effect of a slow time |
|---|---|
| The round of a ballot | None. A round exceeds every round and timestamp that the key's servers report, and Paxos needs no more. |
| The tombstone of an expiry | None. It sorts directly after the expired version, and its header timestamp is at least the latest time of the key. The next PUT takes its own time from its proxy's check. |
| The proposal that repair finishes | None. It is committed as it was accepted, with its own dates. |
| Whether the reservation of a tag update is recent | A running update looks old. Expiry then needs the promises of all 14 servers, and the same reservations a deadline later by its monotonic clock. |
| Waits for other writers | They can end earlier or later, which changes no outcome that a client has been told. |
| Whether an object has expired | This uses another reading, the time that 8 clocks have reached. It is slow too, so expiry is late, and never early. |

The only visible effect is a late expiry, which the guarantees state.

**Tests.** `internal/tools/sim/backgroundclock_test.go`, whose three `TestFiveSlowClocksOfTen` tests pin the limit. The simulator's expiries no longer have a proxy's clock, which had hidden the bug.
