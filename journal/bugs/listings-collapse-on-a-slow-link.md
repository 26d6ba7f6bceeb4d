# Concurrent listings collapsed on a slow link

**Found by** a tester (a model).

**How it showed.** 16 clients listed 1,000 keys with 1 KiB of metadata each through a proxy at 100 Mbit/s. In 30 s, 4 listings succeeded and 96 got `ServiceUnavailable`. One client alone completed 23.

**Cause.** 16 listings ran at any bandwidth, so all missed their deadline together. A listing's wait for its turn also counted against that deadline.

**Fix.** The limit starts at 4, and rises to 16 while listings wait. If at least 1 MiB of replies arrives during one, the limit is at most that at which it would have taken 1.7 s. The deadline starts after the wait, which ends in `SlowDown`.
A first rule let the limit rise only below 625 ms, and a second tester showed that a lag of 800 ms then refused 80 of 109 listings. With that rule, the load above had 26 successes, 74 `SlowDown` and no `ServiceUnavailable`; with 1 byte of metadata at 20 Mbit/s, 48, 52 and none.

**Cost.** A listing can take 10 s instead of 5. Under a lag, the first burst on a new proxy can get `SlowDown` while the limit rises. The limit follows finished listings, so those that are running when a link suddenly slows can still fail.

**Test.** `TestConcurrentListingsShareSlowLinks`, `TestRunningLimitRisesUnderAConstantLag`.
