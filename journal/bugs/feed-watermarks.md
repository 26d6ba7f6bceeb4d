# A fast clock left watermarks in the future, and a new consumer had no lag

**Found by** an independent test of the feed, in reading the code. Both were reproduced in virtual time.

**A fast clock.** A watermark was the owner's wall clock, and a cursor keeps the highest one of each shard. After a proxy's clock had been an hour ahead for a moment, the cursors claimed for that hour to have every change of its shards.
No event was lost, but a consumer that waits for the watermark stopped early, and its lag looked too low. A watermark is now limited to the servers' time of its segment or checkpoint, which costs nothing.
The test is `TestWatermarkRecoversFromAClockThatWasAhead`.

That limit was the end of the round, and a watermark stands for its start. While the clock was ahead, a change during the round was thus covered without an event. Each proxy now reads the servers' clocks every 2 s, and
dates a round by the lower of that reading, advanced by its monotonic clock, and its own wall clock. A reading in every round was rejected, because an unavailable partition would then delay the round. The cost is 7 messages a second for each
proxy, while a feed exists. The test is `TestFastClockDoesNotRaiseTheWatermarkAboveTheStartOfItsRound`.

**No lag.** The cursor `oldest` has no watermark, and a stored cursor without one was left out of `ecstore_feed_consumer_lag_seconds`. A webhook that refused its first page therefore never raised `FeedConsumerBehind`.
The lag of such a cursor now counts from the time at which it was stored. The test is `TestCursorWithoutAWatermarkExportsItsLag`.
