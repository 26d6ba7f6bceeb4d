# A date from a deleted bucket validated an object of its successor

**Found by** a tester (a model), on real processes.

**How it showed.** Within one second a client read an object, the object and its bucket were deleted, and both were created again. `If-Modified-Since` with the old date got 304.

**Cause.** A date is ambiguous only by the history of its store key, and the new bucket has another key prefix.

**Fix.** CreateBucket waits a second if the control plane has recorded the deletion of a bucket with that name.

| Attempt | Why it was dropped |
|---|---|
| DeleteBucket waits for the servers' next second | It worked, but slowed every deletion, and a concurrent PUT then canceled all 120 deletions of an audit scenario |
| The second of a bucket's creation is ambiguous (not built) | The first objects of every new bucket would never get 304 by date |

**Cost.** One etcd read in each CreateBucket, and 1 s for a name that is used again. The two buckets' keys have different servers, so the rule is only as exact as their clocks.
A CreateBucket that begins before the deletion has ended does not wait.

**Test.** `TestBucketIsCreatedASecondAfterItsPredecessorWasDeleted`.
