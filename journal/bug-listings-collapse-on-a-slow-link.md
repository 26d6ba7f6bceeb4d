# Concurrent listings collapsed on a slow link

**Found by** a tester.

**How it showed.** 16 clients listed 1,000 keys with 1 KiB of metadata each through a proxy at 100 Mbit/s. In 30 s, 4 listings succeeded and 96 got `ServiceUnavailable`. One client alone completed 23.

**Cause.** 16 listings ran at any bandwidth, so all missed their deadline together. A listing's wait for its turn also counted against that deadline.

**Fix.** The limit starts at 4, and rises to 16 while listings wait and finish quickly. It falls in proportion when one takes over 1.25 s while at least 1 MiB of replies arrives. The deadline starts after the wait, which ends in `SlowDown`.
The same load then had 26 successes, 74 `SlowDown` and no `ServiceUnavailable`; with 1 byte of metadata at 20 Mbit/s, 48, 52 and none.

**Cost.** A listing can take 10 s instead of 5. The limit follows finished listings, so those that are running when a link suddenly slows can still fail.

**Test.** `TestConcurrentListingsShareSlowLinks`.
