# ListBuckets omitted a new bucket on a proxy without the control plane

**Found by** a tester (a model), on real processes: 10 of 10 listings directly after CreateBucket lacked the bucket.

**Cause.** CreateBucket waits only for the proxies with a lease. The others listed a copy that was up to 2 s old.

**Fix.** Without a lease, ListBuckets waits for a probe that began after the request.

**Cost.** Up to two probes of latency, and 503 if they fail.

**Test.** `TestListBucketsWithoutALeaseHasANewBucket`.

**At cluster version 1** the frozen format has no record of a creation on the storage servers, so no probe finds one. Until the log has started, ListBuckets therefore needs a read of etcd,
and gets 503 during an outage of the control plane. Requests for objects continue. `TestListBucketsWithoutALogOmitsNoNewBucket` fails without this rule.
