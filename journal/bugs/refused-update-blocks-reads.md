# With 5 servers down, a refused tag update made a tile unreadable

**Found by** a tester (a model). HEAD, 304 and a cached GET worked with 5 servers stopped. After one PutObjectTagging had got 503, they all got 503 until the servers returned.

**Cause.** An update or a DELETE needs only 5 votes before its commit. It sent that to the 9 running servers, although the proxy knew the others to be down. The new state could not be committed, and the old one had no votes.

**Fix.** If the route marks more than 4 slots, which it does only for servers that are down, the change waits for 10 replies before its commit. An outdated mark so costs an update one round, and refuses nothing.
Other changes cost nothing more.

**What remains.** A change that arrives before its proxy has noticed the fifth failure still blocks the key's reads during the outage. Excluding that would take a round to 10 servers before every update, and a server can fail after it.

**Test:** `TestChangeInKnownOutageLeavesObjectReadable`.
