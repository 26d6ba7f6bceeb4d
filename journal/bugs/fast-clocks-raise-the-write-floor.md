# Five fast clocks postdated every later write of a partition

**Found by** a tester (a model) who read the code, and shown in the simulator.

**How it showed.** Five clocks were a year ahead during one DELETE, and were then corrected. After the reclaim of its tombstone, a PUT had a timestamp a year ahead. Expiry counts from that, and its date validates nothing until then.

**Cause.** The first five clocks gave the time of a change if they agreed, unless they were behind the proxy's. The partition's write floor then rose to the tombstone, and never falls.

**Fix.** A time that is over a minute ahead of the proxy's also takes 10 clocks. If their median is still that far ahead, the change takes the fifth lowest, unless that is too early.

**Cost.** A proxy whose own clock is over a minute behind waits for 10 replies, which adds a round to its metadata updates and conditional changes.

**Six or more fast clocks** among the first 10 replies still raise the floor. It cannot fall, since creates are ordered by it.
A floor that stops at the present time was considered and not built. Reclamation examines only the oldest page of tombstones, so a page of future ones would stop it for the whole partition.

**Second fix.** From cluster version 4, a write whose timestamp is over a minute ahead of the servers' time records that time as its [stored time](../stored-time.md), from which expiry counts.
Its Last-Modified was already the servers' time. That date still validates nothing, which costs a 200 where a 304 would do, and `If-None-Match` is unaffected.

**Tests.** `TestFiveFastClocksPostdateNoLaterPut` and `TestRaisedWriteWatermarkPostdatesNoAge` in the simulator, and `TestAgeCountsFromTheLastRequestThatStoredTheObject` on real processes.
