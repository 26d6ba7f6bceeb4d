# Proxies raised each other's base during a flood

**Found by** a full CI run, in which `TestWritersRegainTheirRateWhenServersStartToLagDuringAFlood` had a median of 372 ms instead of 4. The model was not deterministic: goroutines with equal wake times ran concurrently, and sampling was unseeded.
With a scheduler that runs one task at a time, 1 of 40 seeds showed it. With unequal shares of the writes, 3 of 8 cases did.

**Cause.** Only one proxy started a trial, and a trial skipped the periodic pause. The other paused alone, and took the trial's 27 ms for a lag. Its new target was above what the first accepts, so that one paused and did the same. The bases reached 750 ms.

A second fault showed in the same runs. With a lag of 40 ms, a trial failed before any pause had measured the lag, and 2,505 of 15,000 writes were refused.

**Fix.** A proxy with a queue takes every periodic pause, also in a trial. Refusals wait for the first pause of a backlog while the latency exceeds the high target.

| Option | Result in the model |
|---|---|
| Pause in a trial, and restart its interval | Reads at 90% of the capacity on three proxies were refused, because half a second is too short for their backlog to shrink |
| **Pause in a trial, and keep its interval** (chosen) | The worst p90 of a second fell from 495 to 42 ms |
| Pause only in the first 2.5 s of a trial | 559 ms, later |
| Pause more often only once the base is high | 495 ms |
| Believe a latency near the high target only at every fourth pause | 860 ms, and a real lag caused more refusals |
| Raise the base in steps | 41 ms, but a lag of 20 ms caused refusals |
| Restart a pause that becomes periodic | No gain, and writes took 5.7 s at a lag of 900 ms |

**Cost.** A load in a trial loses about 30 ms every 2 s while it has a queue. In the worst of the eight cases, viewers had the high target for 9 s, where they had up to 495 ms for 4 s. The deterministic model takes 1.7 times the processor time, and 3 times with the race detector.

**What remains.** A proxy without a queue still pauses only every 8 s, and one with the usual mix never, so another can take their load for its base.

**Tests.** `TestTrialOfOneProxyDoesNotRaiseTheBaseOfAnother`, and the refusal count in `TestKnownIssueShortLagDelaysWritesUntilAPause`. `-model-seed` selects another execution of the model.
