# Slow downloads of one bucket took all streams of a server

**Found:** by a tester (a model). 16,384 slow downloads through five proxies made the large objects of other buckets unreadable.

**Cause:** A server's table of streams had no shares.

**Fix:** A bucket gets at most 7/8 of the table, and repair counts as a bucket of its own. One bucket can therefore have 14,336 streams on a server instead of 16,384.

**Test:** `TestOneBucketLeavesStreamsForOthersAndForRepair`.
