# Listings were refused beside viewers

**Found by** a tester (a model). Without any fault, 3 to 64% of the requests of 128 closed-loop listing clients got `SlowDown` while viewers read tiles.

**Cause.** A listing waited for its rate limit after reading its page, while it held 2 MB of memory. About 21 fit. The others queued for memory, where
the rate that a flow's queue guarantees did not count them, and were shed.

**Fix.** A listing waits before it reserves memory, at the mean cost of its flow. `Proxy.List` only charges the page.

**Cost.** The proxy's own listings, such as those that collect abandoned uploads, are charged but no longer wait for the limit.

**Test.** `TestListingsWaitForTheirRateLimitWithoutMemory`.
