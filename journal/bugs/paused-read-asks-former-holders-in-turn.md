# A paused read asked its former holders one at a time

**Found by** seed 4200007721 of the simulator.

**How it showed.** A GET got 503 at its deadline, although a former holder that it had not asked had the tenth fragment.

**Cause.** A search asks one former holder per hedge, and the hedges are then 500 ms apart. Only the second reply timeout made it ask all of them.
The proxy was paused until 1.2 s before the deadline, which left time for just one reply timeout. Two silent former holders used up the rest.

**Fix.** After the first reply timeout, one late former holder makes the read ask all the others, with the requests that its plan does not need.
That can spend those requests a second earlier than before. A second timeout in the driver was not tried, because that event also ends the wait of a write for its stragglers.

**Test.** `TestSilentFormerHoldersDoNotUseUpTheTimeAfterAPause`.
