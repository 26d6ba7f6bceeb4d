# Tags that had lost a race with expiry were readable

**Found by** reading the design, and shown in the simulator.

**How it showed.** A read returned tags that no rule selects, and expiry then deleted the object for its earlier tags. The update got 503.

**Cause.** An update learned of the guard only from the replies to its commit.

**Fix.** The reservation and the guard now [see each other](../../docs/design/conditional-writes.md#conditions-on-tags), before any marker is sent. The check after the commit stays, so acknowledged updates depend on no clock.
With a checker that allowed no condition to ignore a failed update in seeds with reservations, none of 16,000 seeds showed the bug.

**Cost.** An update that meets an open guard runs twice. A failed update delays the expiry of its object by a minute.

**Limit.** Expiry ignores an older reservation, since a dead writer's would block it for good. If that writer's marker was on unreachable servers, and repair spreads it between the prepare and the
commit of the expiry, it can still be read. No seed has shown that.

**Tests.** `TestTagsThatLoseToAnExpiryAreNeverReadable` and `TestExpiryYieldsToAReservedUpdateForAMinute`, each with a mutant.
