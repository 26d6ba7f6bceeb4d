# A new consumer of a busy feed got 410 at once

**Found by** an independent test of the feed, in reading the trimmer, and reproduced in virtual time.

**Cause.** The cursor `oldest` named the first segment of each shard. Once a busy feed is older than its retention, each of the 16 shards expires its first segments every 10 s. A consumer therefore had under a second before
the first trim, in which it had to pass 10 s of events. That is the default start of `ecstore notify`, and the one to which `--skip-gaps` returns.

**Fix.** Segments are deleted a minute after the retention, and `oldest` begins at the retention. Opening it costs a binary search of each shard, of about 20 reads for seven days.

**Test:** `TestOldestCursorOfABusyFeedOutlastsTheNextTrim`.
