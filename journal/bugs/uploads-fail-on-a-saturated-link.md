# Concurrent uploads failed on a saturated link

**Found:** by a tester (a model). 48 of 48 uploads of 16 MiB failed at 1 Gbit/s, and 10 of 10 of 8 MiB at 100 Mbit/s. Beside 64 downloads at 100 Mbit/s, every PUT of 200 KiB failed. A rack with slow links took a proxy to 967 MiB; now 255 MiB.

**Cause:** Each upload kept four pieces in flight whatever the link carried. They overflowed the send queue, which counted as a server's failure, or delayed commits beyond the deadline. Acknowledgements waited behind the replies of downloads, and the send queues had no common bound.

**Fix:** Pieces wait for [windows](../../docs/design/admission.md#uploads-on-a-slow-link) that follow the acknowledgements, downloads have their own connection, and slow servers share one budget. No format changes. It costs one more connection per storage process, a slow start after a pause, and at most 32 MiB in flight per proxy. With all replies 0.9 s late, 40 PUTs of 2 MiB took 9.2 s.

Three attempts failed. A shared limit that refused the pieces of healthy servers still lost half of the uploads at 1 Gbit/s. Counting a server's backlog by its window missed the bytes that the window had given up. A shared window of 64 MiB lost 27 of 40 uploads when the link fell suddenly to 100 Mbit/s.

**Test:** `TestUploadsThatTogetherOutlastTheDeadlineSucceed`, `TestUploadDoesNotWaitBehindTheRepliesOfDownloads`, `TestStalledPeersShareOneQueueBudget`, and internal/coordinator/piece_queue_test.go in virtual time.

## At 10 Mbit/s

**Found:** by a tester (a model). 2 of 4 concurrent PUTs of 8 MiB got 503, and so did most PUTs of 8 KiB from 256 clients.

**Causes:** A piece takes 2.9 s there, so its Write suspects every server and hands off four fragments at the tenth acknowledgement. No shared window counted them. The next piece queued behind them at
four servers, handed off up to ten fragments, and missed its deadline. Uploads of up to 8 KiB bypassed the windows, and did not report a backlog either.

**Fix:** On a slow link a piece keeps the shared window while its calls are being acknowledged, and until its commit: without that, 2 to 3 of 40 PUTs of 1.5 MB failed at 20 Mbit/s in two runs of three. Freeing it at the tenth acknowledgement, as the tester suggested, would not help: a trace showed the first
fourteen within 1 ms. That window starts at 1 MiB instead of 3.5, which admitted two pieces of 2 MiB. Uploads of every size report a backlog, and then wait for the windows, which also count keys and metadata.
A piece stops waiting once its client has left.

**Cost:** Up to two more round trips of slow start, one more system call per small upload, and up to half of a piece's latency if that exceeds 0.5 s and a server is silent.
With all replies over 0.5 s late, an upload of one piece holds the window for two round trips instead of one.

**Remains:** A piece and its handoffs must fit in 5 s. At 7 Mbit/s, 2 of the 4 PUTs still fail.

**Tests:** `TestNextPieceWaitsForTheHandoffsOnASlowLink`, `TestSmallUploadsWaitOnASaturatedLink`, `TestPieceStopsWaitingOnceItsClientHasLeft`.

## A sudden loss of bandwidth

**Found:** by a tester (a model). When four servers' links fell to 20 Mbit/s under 60 uploaders, 34 of 520 PUTs got 503. When the proxies' links fell to 50 Mbit/s, 45 of 472 did.

**Cause:** The windows had been earned on the quick link, and what was in flight took longer than the deadline.

**Partial fix:** The first piece of a long upload sends no marker, so its deadline is extended while ten servers acknowledge pieces. A last piece that misses it is
[landed again](third-failure-refuses-long-put.md). The first case then had 2 failures in 2,162 PUTs; a run with the second rule alone had none in 936.

**Remains:** Uploads of one piece, and commits, whose deadline recovery relies on. The second case still fails 60 of 561.

**Test:** `TestFirstPieceOutlastsItsDeadlineWhileServersAcknowledge`.

## Last pieces

**Found:** by the expected-failure script, in which 40 of 316 PUTs of 1.5 MB failed when the link fell to 20 Mbit/s.

**Cause:** A fragment counts as landed with its last piece, and recovery bounds the time from there to the commit. That piece carried up to 2.5 MiB, and its commit queued behind the pieces of other uploads.

**Fix:** On a slow link the last piece is [empty](../../docs/design/admission.md#uploads-on-a-slow-link), and commits pass the queue. An upload of one piece learns that only by missing 3 s, and is then sent again under a new version.
The script then had no failure in 115 PUTs. Ending every upload that way was rejected: it adds a round trip and a disk record to each layer.
The repetition alone left 2 and 3 failures: the tenth acknowledgement started 20 handoffs, and commits waited behind them. Timers now suspect no server while acknowledgements are arriving.

**Cost:** A piece that takes over 3 s is sent twice, also when 5 servers have just stopped, which delays that 503. PUTs of the same tile that shared its first attempt get 503.
With all replies over 0.5 s late, handoffs start half of that latency later.

**Remains:** The last of several pieces, if the link slows after it was sent: the proxy no longer has the earlier ones, and too few servers have acknowledged to read them back.
At a constant 7 Mbit/s, 1 of 4 PUTs of 7.8 MB failed; the cause is not known.

**Tests:** `TestUploadOfOnePieceOutlastsASuddenLossOfBandwidth`, `TestRepeatedPieceIsReadableAtEverySize`.

## The last of several pieces

**Cause:** At 7 Mbit/s the empty last piece shared a connection with another upload's piece, which takes 4.2 s there. A last piece with data cannot be repeated, and its timeout was reported like a failure of the servers.

**Fix:** An empty last piece takes the connection of reads to each server that has acknowledged all earlier ones. Three runs of 4 PUTs of 7.8 MB at 7 Mbit/s then succeeded within 51 s.
Without that rule, one of four runs had a refusal, one took 82 s and one did not end in 300 s. Any other last piece that is still queued after 4 s ends with `SlowDown`, before a marker is sent.

**Cost:** A last piece that would have landed in the fifth second is refused. So is one whose servers have just become silent, with `SlowDown` instead of `ServiceUnavailable`.

**Remains:** Below 6 Mbit/s one piece takes over 5 s, in which no server acknowledges anything, so the proxy cannot tell the link from an outage. Shorter pieces would only lower that rate,
and were not tried. The expected failure is `TestKnownIssuePieceOutlastsTheDeadline`.

**Tests:** `TestEmptyLastPiecePassesOtherPieces`, `TestQueuedLastPieceIsShedWithoutEffect`.

## A stall during the commit

`TestUploadOfOnePieceOutlastsASuddenLossOfBandwidth` failed once with "the deadline passed", at a load average of about 480. A piece that lands within 3 s is not repeated, and its reservation and commit
have the rest of the 5 s. They took up to 0.4 s in the slowest traced uploads. Stopping the test's process for 2.6 to 4.1 s around that time gave the same error, also before last pieces were shed. The original failure has no trace, so a stall is only its probable cause.
A commit can be neither extended nor repeated, because recovery relies on its deadline and it may have taken effect.
