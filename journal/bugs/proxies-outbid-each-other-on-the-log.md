# Proxies outbid each other on the catalog's log

**Found by** a tester (a model), as a regression of the conditional writes of entries.

**How it showed.** With 8 proxies and 5 servers lagging by 800 ms, 6 of 6 bucket changes got 503 although they took effect. During an upgrade 54 of 958 did.

**Cause.** Every proxy flushed the outbox within a second of a change, in case its author had failed, so they all proposed versions of one key.

**Fix.** The other proxies wait a random 10 to 20 s, and a write whose outcome is unknown is tried three times. Cost: the change of a crashed proxy reaches the log that much later.
Changes through several proxies at once still competed, until [each entry got one writer](catalog-change-precedes-its-entry.md).

**Tests.** `TestProxyFlushesAChangeOnlyAfterItsAuthorHadTime`, `TestUndecidedWriteOfAnEntryIsRepeated`.
