# Tile reads on a saturated link failed every change

**Found by** a tester (a model).

**How it showed.** Beside 64 readers of uncached tiles of 500 KiB at 100 Mbit/s, all 12 PUTs and tag updates got 503.

**Cause.** Their replies shared a connection with the fetched fragments, so each of their round trips took about 3 s.

**Fix.** For 5 s after a fetch has taken over 250 ms, operations without fetches use a second connection, which servers see as another interactive one. The same load then had 304 changes and no failure.
Choosing the connection once per operation still failed those that began with the readers. Cost: one more connection per storage process, without the shared batches, also while a disk is slow.

**Test.** `TestChangeDoesNotWaitBehindTheRepliesOfTileReads`.

## Servers that share a connection

**Found by** a review of the change that chooses the second connection for each server, and confirmed on real processes.

**How it showed.** With 90 servers on 15 storage hosts and no cache, 24 readers of four tiles of 600 kB saturated a proxy's link of 10 Mbit/s. Each row is one run of 20 s with six writers, on a busy machine.

| The second connection is chosen for | Changes | Refused |
|---|---|---|
| The whole cluster (ba600c4) | 75 | 0 |
| Each server | 30 | 17 |
| Each connection | 69 | 0 |

**Cause.** A server that had none of those tiles was never late, but its replies shared the connection of its host with the fragments of the other servers.

**Fix.** A late fragment also marks its connection. A slow host still moves only the changes for that host.

**Test.** `TestLateFragmentMovesChangesForAllServersOfItsConnection`.

## The reads themselves

**How it showed.** Of 64 concurrent reads of 500 KiB at 20 Mbit/s, most got `ServiceUnavailable`.

**Cause.** Only memory bounded the fetches in flight, and the link also carries the replies to reads that have timed out.

**Fix.** Such a timeout is a `SlowDown`, and starts a [limit](../../docs/design/admission.md#tile-reads-on-a-slow-link) that follows the durations of reads.
A first version started it at any fragment that took 3 s. That would have throttled servers with a constant lag, whose reads all succeed.

**Cost.** The first burst is shed instead of waiting, because nothing has measured the link before it. With 64 closed-loop clients, no read succeeded in the second 10 s, while the queued replies drained, and 19 to 29 in each later 10 s.

**The drain** was an outage after a burst: after 60 reads of 600 KiB at 20 Mbit/s, a single read still failed 10 s after the last answer. A server cannot drop replies that are already in its socket,
and a window before the first timeout would cost every read. The proxy now closes a connection on which fragments have kept arriving after their deadline for a second, which discards both socket buffers.
The live calls on that connection fail too, but they were queued behind those replies.

**Tests.** `TestTileReadsOnASaturatedLinkSucceedOrAreShed`, `TestFetchLimitFollowsTheLink`, `TestRefusalsEndSoonAfterABurst`.
