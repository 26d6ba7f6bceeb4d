# A failover succeeded before the replica was current

**Found by** two testers (models).

**How it showed.** After the source's clocks had been 10 minutes ahead for 10 s, `--until-current` exited with 0, and the replica lacked 898 of 1,000 objects. Separately, `lag_seconds` restarted at 0 with the process during an outage.

**Cause.** "Current" compared the feed's watermark, which only rose, with the present time. Before its first session, the replicator reported its uptime as the lag.

**Fix.** The cursor `current` waits until each partition's watermark differs from that in the next checkpoint of its shard, which shows a round that began after the request. A failover and a failback read up to its segment numbers.
A watermark falls if it leads its successor by over 10 s, and an unknown lag is infinite.

| Option | Result |
|---|---|
| Only let watermarks fall | Rejected. A stored cursor and old segments still have future times, and a shard that is stuck hides behind the others. |
| Wait for the highest watermark | Rejected. The failover would last as long as the clocks had been wrong. |
| Wait for two checkpoints | Rejected. A checkpoint is also stored while a partition's rounds fail. |

**Cost.** Up to two intervals of checkpoints, or 6 s, instead of one. It needs cluster version 5, because the pages of an older proxy have no position.

**Tests.** `TestFailoverAndFailbackAfterACorrectedClockError`, `TestCurrentCursorFollowsEveryEarlierChangeWhateverTheClocks`, `TestWatermarkOfACursorFallsAfterTheClocksWereSetBack`, `TestLagIsInfiniteUntilTheProgressIsKnown`.
