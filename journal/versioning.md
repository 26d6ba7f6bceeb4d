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

[The user's page](../docs/user/versioning.md#cost) has the present figures. A first comparison, with three runs of the same workload, checked that an unversioned bucket pays nothing:

| Case | Thousand operations a second | CPU-µs per operation |
|---|---|---|
| Unversioned, versioning commits reverted | 100, 117, 115 | 195, 169, 171 |
| Unversioned | 112, 114, 107 | 175, 174, 181 |

The two rows also differ by eight unrelated commits.

## Why a history interval misses its target

The target is 70% of the unversioned rate, and three runs of `scripts/run-versioning-benchmark` kept 60, 66 and 65%. The machine's processors are the limit in both cases, so the script also runs each operation alone:

| Operation | CPU-µs, unversioned | CPU-µs, with an interval | Added to an operation of the mix, by the medians |
|---|---|---|---|
| GET | 66, 69, 71 | 84, 69, 73 | 3 |
| PUT | 575, 478, 484 | 1,299, 1,187, 1,285 | 86 |
| Tag update | 410, 332, 345 | 633, 571, 595 | 45 |
| The mix | 192, 172, 179 | 337, 283, 293 | 114 |

The mix would have to lose 37 µs. **The largest cost is that a PUT is a conditional write,** with 61 requests instead of 28 and two more synced records on each server. The chain of conditional writes is what keeps the versions, so that cost is not avoidable.
The profiles of a proxy and a server under only changes are flat, and none of these savings was built:

| Saving | Estimate | Why not |
|---|---|---|
| No probe for a tag update of the current version | The probes of all changes are 6% of a proxy's profile, so about 5 µs of the mix | It needs a new proof for a version that returns to the head. |
| Pooled operations, as in an unversioned bucket | All allocation is 9.5% of that profile, so under 10 µs | The states outlive their operations here. |
| A commit with only the tags | Not measured | The headers of a conditional version have a timestamp, which that form of the commit and of its log record cannot carry. |
| No read of the entry after a tag update | 5 requests | It needs a mark on the head that every copy of it sets, which is a new rule for the race with a DELETE. |

Even a tag update at the unversioned price would only just reach the target.

## Why a restore misses its target

The target is 10,000 keys a second. The same script restores 20,000 keys with `--concurrency 1024`. The CPU time is that of the whole machine.

| Source of the copies | Thousand keys a second | CPU-ms per key | Of which the command |
|---|---|---|---|
| Null versions | 4.2, 5.0, 4.9 | 5.0, 4.5, 4.6 | 0.7 |
| Versions with IDs | 5.3, 5.4, 5.4 | 3.7, 3.8, 3.7 | 0.6 |
| None (`--dry-run`) | 9.8, 10.7, 11.0 | 0.2 | 0.07 |

**A restored key takes about 200 messages and two conditional writes in sequence,** so even 32 busy cores could not exceed 8,700 keys a second. A larger cluster would next meet the listing, whose pages are sequential, at about 10,000.
Commands for several prefixes can run at once.

These runs preceded the [pending entries](bugs/dropped-version-keeps-old-tags.md), with which every write that keeps a head also renews its entry.

The rate was 3,000 to 3,200 for null versions before these three changes, which were not timed separately:

| Cause | Evidence | Change |
|---|---|---|
| Each key waits for six synced rounds and eight reads. | The mean duration of a CopyObject times the rate was 242 requests, of the 256 allowed. | The default concurrency is 1,024. |
| The source of each copy was a null version, whose search is a listing. A proxy runs only 4 to 16 listings at once. | 48,000 list requests for 10,000 keys. 75 copies got 503, and none after the changes. | A listing of up to 16 entries in one partition has its own limit of 128. That also applies to each deletion of a current version. |
| Reading an entry stored a whole copy for it, and counted as a miss of the policy for tiles. | 9,325 copies for 10,000 keys, and none now. | Reads of entries neither expect nor restore a copy. |

Exact IDs of null versions in the listing of `restore` were built and dropped. Their test could not fail, because a change of the setting takes longer than the second to which `Last-Modified` is rounded.

## Long histories

`restore` listed every version of every key, at 20,000 versions a second. A tile with an interval of an hour has 720 versions after 30 days, which would have left 28 keys a second on a cluster of any size.

| Option | Result |
|---|---|
| The client skips the rest of a key at the end of a page | Not built. It still reads a page for each long history. |
| The proxy makes one lookup for each changed key | Not built. A lookup costs about as much as the 0.8 ms by which a null version exceeds one with an ID, which is ten entries of a range. |
| **The proxy reads one page of the range, and looks up only the keys beyond it** | Chosen, as the parameter `x-ecstore-version-at`. The dry run of 500 keys with 17,000 versions fell from 0.84, 0.89 and 0.86 s to 0.11, 0.12 and 0.12 s. |

## Counting a promoted version

A version that had become current again counted as an object and as a noncurrent version, also toward a quota, because its entry stays. Removing the entry would let a concurrent write lose the version.
The head therefore has a flag, the servers count such heads separately, and the control plane subtracts them. The entry that a failed write leaves behind still counts until the key's next write makes it a version.

## Detailed rules

### A large body when a write starts over

A body above 2.5 MiB is no longer in memory when step 4 starts over.
It therefore lands once under a key that never gets a marker, and each attempt links those fragments.

### Failed tag updates at two keys

A [failed update](../docs/design/writes.md#failed-changes) must not outrank a later one at the other key, whatever the clocks say. After its reservation, a merge therefore checks the client of its own update, or that the head
whose tags it copies is still current. An update of a [promoted](../docs/formats/versioning.md) head also exceeds the tags and reservations of that entry.
