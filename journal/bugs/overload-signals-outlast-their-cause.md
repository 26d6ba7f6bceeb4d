# Two signals of congestion slowed changes without a congestion

## An old reply latency

**Found by** a measurement of large objects. After a burst of reads, a lone PUT of 2 MB took 14 to 26 ms instead of 9.

**Cause.** A proxy lets requests wait for half of the reply latency, to share writes. Only reads updated that latency, so its value from the burst applied until further reads came.

**Fix.** The latency expires 100 ms after the next reply would have been due, and an expired one falls to the next sample at once.

**Cost.** A load of only writes is batched by the [utilization](../batching-by-load.md) alone.

**Test.** `TestBatchingLatencyDoesNotOutlastABurstOfReads`.

## A backlog of microseconds

**Found by** a profile of `tiles`, in which uploads started a goroutine for each write.

**Cause.** One upload that found 64 KiB unsent on a connection moved all uploads above 8 KiB to the unbatched lane for 5 s, which costs a proxy [a tenth more](../proxy-hot-path.md#after-the-reservation-round).
On loopback, a large sweep leaves that much unsent for a moment. In 15 samples above 32 KiB, the kernel's delivery rate was 4 to 12 GB/s. Sweeps are largest in an overload.

**Fix.** The bytes that the path delivers in 250 µs do not count.

**Cost.** One more system call when bytes are unsent. On 1 Gbit/s, the threshold rises from 64 to 95 KiB.

**Test.** `TestBacklogExcludesWhatThePathDeliversAtOnce`.
