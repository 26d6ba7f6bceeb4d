# A throttled copy blocked the join of the same server

**Found by** a tester (a model). After `node drain` and then `node replace` of one server under a repair throttle, the new holder did not join for minutes, and PUTs got 503 with 4 other servers down.

**Cause.** One goroutine runs a partition's steps, and a new epoch interrupted only the waits between them, not the page of up to 512 rebuilds within one.

**Fix.** Rebuilds use the context of their step, which ends when the server has to join, or to report its join in a new epoch. Other epochs leave them running.

**Cost.** The unfinished fragments of that page are fetched again.

**Test:** `TestThrottledCopyDelaysNoJoin`.
