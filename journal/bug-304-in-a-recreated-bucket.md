# A date from a deleted bucket validated an object of its successor

**Found by** a tester (a model), on real processes.

**How it showed.** Within one second a client read an object, the object and its bucket were deleted, and both were created again. `If-Modified-Since` with the old date got 304.

**Cause.** A date is ambiguous only by the history of its store key, and the new bucket has another key prefix.

**Fix.** After its last listing, DeleteBucket waits until the servers' clocks reach the next second. Treating the second of a bucket's creation as ambiguous was rejected: the first objects of every new bucket would never get 304 by date.

**Cost.** DeleteBucket takes up to 1 s longer. The two buckets' keys have different servers, so the rule is only as exact as their clocks.

**Test.** `TestDateOfADeletedBucketValidatesNothing`.
