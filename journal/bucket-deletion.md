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
synchronized clocks. A write that finds the bucket gone fails. A [collector](#objects-of-deleted-buckets) removes its object.

A deletion that is canceled at its last step has already aborted the bucket's multipart uploads.

## Proxies that are cut off

A proxy that did not confirm within 5 s counted as stopped. If it was only cut off from the control plane, it went on
acknowledging writes to the deleted bucket.

| Option | Result |
|---|---|
| Refuse the deletion while a registered proxy has not confirmed | Not built. A crashed proxy blocks every deletion, and a stopped one must stay registered, because it can restart from its cache |
| Storage servers refuse the keys of deleted buckets | Not built. Keys would need the bucket's incarnation, and the deletion a confirmation from a quorum of every partition |
| A proxy without the control plane refuses writes | Breaks the promise that writes continue |
| **A lease on the catalog, and without it a fence object** | Chosen |

A proxy renews a 4 s lease once a second, with one read of etcd, so a lease cannot outlast the deleter's 5 s. With the lease a
write costs two more clock readings. Without it, the write reads the fence before and after its commit; concurrent writes share
those reads. The deleter stores the fence before its last listing, so one of the two sees the other. While the control plane is
down, the writes of a bucket therefore also need 5 voters of the fence's partition.

The fence's key holds the bucket's creation time and the number of the deletion. It never has to be removed, which would race
with the next deletion: a proxy that knows of a canceled deletion looks for the next number. Each deletion leaves one empty object.

## Revocations and policies

The same proxy went on accepting a revoked key, and serving a bucket that had been made private. A check per read would put a
second quorum on the main path during every outage of the control plane. These changes are instead copied to the storage servers,
and a proxy without a lease polls the copies once a second (`catalog/mirror`). Access thus ends about 5 s after the change at the
latest, plus one read for each key and bucket. A proxy that reaches neither etcd nor the storage servers serves no object anyway.

The poll also reads the fences, and drops such a bucket from the proxy's copy: its old policy would otherwise open a new bucket of
the same name. A restored backup can bring back a deleted bucket whose fence exists; that bucket then gets 503 whenever the control
plane is down, until it is deleted again.

The audit's `ControlPlaneDown` ran twice with these changes. Beside a second cluster on 4 cores of an overloaded machine, where the
median request took 3 s, one large PUT of 4,591 requests passed its deadline; the log does not say whether in its own rounds or in a
read of the fence. Alone on those cores, the scenario had no violation.

At cluster version 2 the [catalog's log](catalog-log.md) replaces these copies and their poll, and a restore brings back no deleted
bucket. The fence stays: a [bucket ID](authorization.md#bucket-ids) hides a late write from the next bucket, but does not stop its acknowledgement.

## Objects of deleted buckets

A write that commits after the last listing fails, but its object stayed for ever.

| Option | Result |
|---|---|
| The writer removes its object once the catalog and the fence both show the deletion | Built first. It missed a write that ended with 503, a proxy that crashed after the commit, and every bucket without an ID. Removed |
| Delete every prefix that the catalog lacks | Not built. A control plane that was restored from an old backup lacks live buckets |
| The fence as evidence | Not built. A canceled deletion leaves one too, and its key does not name the bucket's ID |
| A record on the storage servers after the deletion | Not built. A crash separates the two, and the record outlives a forced restore that revives the bucket |
| **A record in etcd, in the transaction of the deletion** | Chosen |

A backup omits the records, so none can contradict a restored catalog. Each proxy lists the common prefixes of the whole key space about hourly. For one that
is not a bucket's, it lists the objects, then reads the record, and then deletes each on the condition that it still has the listed version. In that order, nothing that is written to a
revived bucket can be hit. The usage counters would show the same prefixes without a listing, but only the control leader sums them, and it has no client of the store.

A [second record](bugs/restore-forgets-deleted-buckets.md) now outlasts a restore. Each deletion leaves one etcd key of about 60 bytes.
