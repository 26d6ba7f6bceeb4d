# Concurrent uploads failed on a saturated link

**Found:** by a tester (a model). 48 of 48 uploads of 16 MiB failed at 1 Gbit/s, and 10 of 10 of 8 MiB at 100 Mbit/s. Beside 64 downloads at 100 Mbit/s, every PUT of 200 KiB failed. A rack with slow links took a proxy to 967 MiB; now 255 MiB.

**Cause:** Each upload kept four pieces in flight whatever the link carried. They overflowed the send queue, which counted as a server's failure, or delayed commits beyond the deadline. Acknowledgements waited behind the replies of downloads, and the send queues had no common bound.

**Fix:** Pieces wait for [windows](../docs/overload.md#uploads-on-a-slow-link) that follow the acknowledgements, downloads have their own connection, and slow servers share one budget. No format changes. It costs one more connection per storage process, a slow start after a pause, and at most 32 MiB in flight per proxy. With all replies 0.9 s late, 40 PUTs of 2 MiB took 9.2 s.

Three attempts failed. A shared limit that refused the pieces of healthy servers still lost half of the uploads at 1 Gbit/s. Counting a server's backlog by its window missed the bytes that the window had given up. A shared window of 64 MiB lost 27 of 40 uploads when the link fell suddenly to 100 Mbit/s.

**Test:** `TestUploadsThatTogetherOutlastTheDeadlineSucceed`, `TestUploadDoesNotWaitBehindTheRepliesOfDownloads`, `TestStalledPeersShareOneQueueBudget`, and internal/coordinator/piece_queue_test.go in virtual time.
