# The proxies' shares of a flood diverged

**Found by** a tester (a model), who traced an intermittent failure of `TestFloodOfWritesAtMostDoublesTheLatencyOfViewers`.

**How it showed.** Two proxies got equal halves of a flood of twice the capacity. Their limits began at 166 and 140, and drifted to 175 and 131. The first then served so much of its demand that it began a trial.
For 2 s, the viewers' latency tripled and the second proxy's writers got 4% of their share.

**Cause.** Each proxy multiplies its limit by the same factor, because all see the same latency. That keeps any ratio between the limits, and a target that rises with the floods' rate even widens it.

**Fix.** The target is up to 7.5% higher for floods that get little of their demand, and up to 7.5% lower for those that get all of it. A difference between the limits now decays within a few seconds.

**Cost.** A closed loop, which always gets its demand, has a target that is 7.5% lower.

**Test.** `TestProxiesConvergeToEqualSharesOfAFlood`.
