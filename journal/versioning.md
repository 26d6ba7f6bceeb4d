# Versioning

## The problem

A key for one prefix deleted 1,024 tiles in under a second, and nothing could bring them back. The next backup run then copied a bad render over the good one. The constraint was the main job: the GET of a current tile must stay as it is,
and an unversioned bucket must pay nothing.

## Where the versions are

| Option | Why not |
|---|---|
| A pointer at the key, and every version elsewhere, as in Swift and Ceph RGW | Each GET takes two reads, and races leave the pointer stale. |
| All versions in the record of the key, as in MinIO | The record of a hot tile grows without bound, and travels with every vote and catch-up. |
| The current version at the key, and a copy of each older one at a hidden key | Chosen. An overwrite pays for a copy, and nothing else changes. |

The rules came from a model over linearizable keys, which had passed a million schedules. [The design](../docs/design/versioning.md) has them.

## Decisions while building it

**The hidden flag is a prefix of the attributes, not a field of the marker.** A field would have changed three codecs (wire, log record and key state) and every comparison of markers. The version ID and the stamp of replication had to go into the
attributes anyway. Storage servers test one byte, for usage and for the end of a common prefix.

**A large body is staged and linked.** The first plan was to keep its fragments after a failed condition and read them back, as an upload does that has lost servers. That moves the whole body again for each lost race, and the last piece has
not always landed when the condition fails. Staging under the object's own key failed on paper: the staged fragments count as an unfinished write, which dates the version 9 s early. They therefore land under a key in the namespace of the parts.
It costs a large PUT one more round. Eight clients that overwrite one object of 8 MiB through two proxies got no refusal.

**The copies have budgets of their own.** A write holds the memory of its body while it copies the version that it replaces. With one budget, 80 concurrent overwrites of 640 KiB would each wait for memory that the others hold.
The download of a copy has a second budget for the same reason: while it used the stream budget, the test failed in 2 of 16 runs.

**Expiry runs in the proxies.** The storage servers have the keys and tags on their disks, and expire unversioned buckets. But a delete marker needs a copy of the head, which needs the encoder, and `NewerNoncurrentVersions` needs a quorum listing.
The price is that one proxy scans a bucket. Its rate on billions of keys has not been measured.

**The first phase of enabling is the suspended mode.** The model had a third mode, with writes that are conditional on an unversioned head. A null version with a time of its own gives the same guarantee, and `Suspended` needs it anyway.
It also keeps the ID zero from being written again after its deletion record.

**A copy of a version to its own key reuses the promotion.** An ordinary CopyObject would have limited `ecstore restore` to 5 GiB, moved the bytes, and changed the ETag of a multipart object.

**An unconditional write within a history interval was rejected.** It would save two of four rounds. But it could replace a delete marker or the first version of the next interval, and a failed one blocks the key's conditional writes while a server is down.

## What the tests found

- **An old deletion record could expire during a copy of its version.** The model never removed records. In the first 2,000 fresh seeds, a deletion crashed after its record, and the version stayed at the head for two hours. Expiry then settled the key and
  removed the record, while a PUT that had read the head was about to create its entry. The deleted version came back. A record is now renewed before its version leaves the head, which costs an update only after such a crash.
- **Three mutants had been caught only through that bug.** After the fix, 30,000 seeds missed them. The renewal of a promotion's source needed a further check, that an expired version never reappears. The other two got scripts that try each step.
- **Full disks refused the deletion of a version,** because its record is a write. The land, the reservation and the commit of a record each needed the space class of a delete.
- **A listing could never pass many delete markers.** A page without entries failed at its deadline, and each retry started over. It now ends empty and truncated. Version 1 of ListObjects cannot say where to continue inside a common prefix, which remains a known issue.
- **The first fault test took 280 s instead of 84.** It waited for all keys to be settled while its clients contended for three of them.

## Cost

`scripts/with-cluster 'bin/ecstore dev' scripts/run-versioning-benchmark` on one 32-core AMD EPYC: atlas, 20,000 keys, 1,024 clients, three runs.

| Case | Thousand operations a second | CPU-µs per operation |
|---|---|---|
| Unversioned, versioning commits reverted | 100, 117, 115 | 195, 169, 171 |
| Unversioned | 112, 114, 107 | 175, 174, 181 |
| History interval | 65, 75, 72 | 321, 281, 291 |
| Every version | 43, 48, 44 | 512, 477, 504 |

The first two rows also differ by eight unrelated commits. With every version kept, 6 to 13 requests a run were unanswered, and hot keys refused some.
A key that was written 20 times a second with an interval refused none, at a p99 of 8 to 9 ms.

Two targets are missed:

- **The history interval reaches 58 to 67% of the unversioned rate,** against 70%. The proxy's profile is flat. A write takes four rounds instead of two, and a tag update takes five more requests and a full commit.
- **A restore does 3,000 to 3,200 keys a second** at its default concurrency of 256, against 10,000. The next section has the causes.

## Why the targets are missed

A tester (a model) counted the servers' requests on a dev cluster with 10,000 tiles. The machine was busy, so nothing here is a timing, and the rates after these changes have not been measured.

**A restored key takes about 200 messages and two conditional writes in sequence.** That cost 3.2 ms of CPU in the cluster and 0.8 ms in the command, so 32 cores cannot exceed about 8,000 keys a second. The target needs a cheaper
conditional write, or a larger cluster. Three things kept it further below that limit:

| Cause | Evidence | Change |
|---|---|---|
| Each key waits for six synced rounds and eight reads. | The mean duration of a CopyObject times the rate was 242 requests, of the 256 allowed. | The default concurrency is 1,024. |
| The source of each copy was a null version, whose search is a listing. A proxy runs only 4 to 16 listings at once. | 48,000 list requests for 10,000 keys. 75 copies got 503, and none after the changes. | A listing of up to 16 entries in one partition has its own limit of 128. That also applies to each deletion of a current version. |
| Reading an entry stored a whole copy for it, and counted as a miss of the policy for tiles. | 9,325 copies for 10,000 keys, and none now. | Reads of entries neither expect nor restore a copy. |

**With a history interval, the atlas mix takes 20.5 requests and 12.8 log records per operation, against 15.8 and 9.6.** Those ratios are 77% and 75%. A PUT adds 28 ballot messages and a tag update 5 reads, which the rules need.
Every change also probes its client, which was 5.7% of the proxy's profile. No other part stood out. An update of the current version's tags could use the proof without a probe, but that would save only part of those 5.7%, and was not built.

Exact IDs of null versions in the listing of `restore` were built and dropped. Their test could not fail, because a change of the setting takes longer than the second to which `Last-Modified` is rounded.
