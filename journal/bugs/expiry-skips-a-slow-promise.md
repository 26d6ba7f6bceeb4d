# An expiry did not wait for a promise that it needed

**Found by** seeds 970999619 and 4300074345 of the simulator.

**How it showed.** A change with a condition on tags met the old reservation of a failed update, and got 503 although all 14 servers answered promptly.

**Cause.** Such a change needs 14 promises, but its prepare ended without a slot that had missed one hedge. The `refusal` check permits that beside a slow slot, so it noticed only by an error of its own.
It took the accept for the end of the prepare. If a server is catching up, the proposer reads its base again between the two, and the last promise arrived during that read.

**Fix.** A prepare that shows such a reservation waits for slow slots until the reply timeout, as a settlement does. While a server hangs, the expiry of such a key therefore fails after 2 s instead of at once.
In the check, the prepare now ends with the first request of the next step.

**Tests.** `TestExpiryWaitsForASlowSlotBesideAnOldReservedUpdate` and `TestExpiryYieldsToASlotThatPromisesAfterThePrepare`.
