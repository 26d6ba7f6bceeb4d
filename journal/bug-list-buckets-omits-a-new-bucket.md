# ListBuckets omitted a new bucket on a proxy without the control plane

**Found by** a tester (a model), on real processes: 10 of 10 listings directly after CreateBucket lacked the bucket.

**Cause.** CreateBucket waits only for the proxies with a lease. The others listed a copy that was up to 2 s old.

**Fix.** Without a lease, ListBuckets waits for a probe that began after the request.

**Cost.** Up to two probes of latency, and 503 if they fail.

**Test.** `TestListBucketsWithoutALeaseHasANewBucket`.

**Open at cluster version 1.** Its frozen format has no record of a creation on the storage servers, so the proxy cannot learn of one. The only correct answer would be 503 during every outage of the control plane,
in which reads must continue. `TestKnownIssueListBucketsAtVersion1OmitsANewBucket` shows it.
