# Bucket deletion

## Problem

DeleteBucket listed the bucket and then removed it from the catalog. A PUT that committed in between, or whose body
was still arriving, was acknowledged and then unreachable. Buckets live in the control plane, and a write must not
depend on it.

## Options

| Option | Result |
|---|---|
| Each PUT reads the bucket from etcd after its commit | Not built: it puts the control plane on the data path. |
| A marker object per bucket, which writers read under a lease | Not built. It would also stop a proxy that is cut off from etcd, but every write would depend on one more partition, and every deletion would wait out the lease. |
| Mark the bucket, wait 1 s, list again, delete if still marked | Built (a1e3ab7). DeleteBucket took 1,011 ms, against 13 to 24 ms in MinIO: by far the worst gap of all calls. It also missed a proxy that lagged by more than the second. |
| **The same, but wait until every proxy has confirmed the mark** | Chosen: 18 and 21 ms in two runs. Each proxy writes its catalog revision to etcd when that changes. |

A write looks at its local catalog before and after its commit. If it finds the mark it clears it, and the deletion
fails. Refusing the write instead would let a deleter that crashed block the bucket, or need an expiry and so
synchronized clocks. A write that finds the bucket gone fails, but does not remove its object: the bucket may have been
created again, and the removal could hit another client's acknowledged write.

## What remains

A proxy that does not confirm within 5 s counts as stopped. If it is only cut off from the control plane it goes on
accepting writes to the bucket, as it goes on accepting a revoked key. Refusing the deletion instead would let one
crashed proxy block it. A deletion that is canceled at its last step has already aborted the bucket's multipart uploads.
