# Tile reads on a saturated link failed every change

**Found by** a tester (a model).

**How it showed.** Beside 64 readers of uncached tiles of 500 KiB at 100 Mbit/s, all 12 PUTs and tag updates got 503.

**Cause.** Their replies shared a connection with the fetched fragments, so each of their round trips took about 3 s.

**Fix.** For 5 s after a fetch has taken over 250 ms, operations without fetches use a second connection, which servers see as another interactive one. The same load then had 304 changes and no failure.
Choosing the connection once per operation still failed those that began with the readers. Cost: one more connection per storage process, without the shared batches, also while a disk is slow.

**Open.** The reads themselves fail once together they need more than 5 s. They need a window that follows the delivered rate, as pieces have. That was not attempted.
The expected failure is `issue_tile_reads_fail_on_a_slow_link.py`.

**Test.** `TestChangeDoesNotWaitBehindTheRepliesOfTileReads`.
