# The catalog's log

## Problem

Two faults at 47b30e3 had one cause: nothing outside etcd said what had changed since a given copy of the catalog.

- A restore brought back revoked keys and deleted policies, dropped newer buckets, and proxies replaced their newer copy with it.
  Bucket IDs make that worse: a bucket whose entry is lost cannot be reached by creating its name again.
- A proxy without a lease read one record per key and two per bucket in each poll. With 5,000 buckets and 2,500 keys that is
  12,500 reads and took 11 s.

## Options

Only the last was built.

| Option | Result |
|---|---|
| One record that changes with every change, then a listing of all records | The cost follows the catalog's size, and a listing needs every partition |
| A tree of such records | About 260 reads per change at that size, and the first poll after the loss of the lease has nothing to compare with |
| Proxies upload their copies after a restore, as they do with the map | Needs a tombstone for every deletion, for ever, and depends on which proxies survive |
| The author of a change writes a numbered entry after its commit | A crash between the two leaves a gap that nobody can fill |
| **A numbered log, filled through an outbox in etcd** | Chosen. A poll is 1 read, plus 1 per change (`TestPollCostFollowsTheChanges`). A restore is a backup plus a replay |

The number is etcd's version count of one key, so concurrent changes do not conflict on a counter. Every process that flushes an
entry writes the same change under the same key. The first entry is a checkpoint, because the upgrade procedure takes its backup
before there is a log.

Keys are in the log with their secrets, encrypted under the cluster secret; otherwise a restore would lose newer keys. After a
change of that secret, only a newer backup has the older keys.

## Costs

The first two ended with cluster version 3, which [stores the entry first](bugs/catalog-change-precedes-its-entry.md).

- Entries are stored in order. While the partition of the next entry refuses writes, every change of the catalog takes effect but
  is answered with an error.
- A change that was never acknowledged, and never flushed, is lost with the control plane, even if a proxy has seen it. Its
  number is used again, so that proxy misses the new entry until it reaches the restored control plane.
- Cluster version 1 has no log, because old proxies would not write it. It keeps the records and their cost. A restore there applies
  the revocations and configurations, and makes a fenced bucket private, but finds no newer bucket or key.

## Trimming

At first no entry was ever removed: one small object per change, and as many reads for a proxy without a copy. A reader takes a missing
entry for the end of the log, so deleting one silently hides the revocations after it. Only the last option was built.

| Option | Result |
|---|---|
| Delete by age, or below the oldest proxy's copy | Nobody knows the age of the backup that will be restored |
| A ring of 256 keys | A paused flusher overwrites a newer entry, and a reader that is behind still needs a checkpoint |
| A checkpoint at every 256th number, kept for ever | Grows faster than the log once the catalog has more than 256 entries |
| **One snapshot under a fixed key, replaced by a conditional PUT** | Chosen. A poll without a lease takes 3 reads instead of 2. |

Each flush deletes what has left the last 256, oldest first, and rewrites the snapshot only if that lacks one of those: once per 256 changes. A failure
fails no change, so that an unavailable partition cannot delay a revocation; the next flush walks back to the first missing entry.
A series that `resume --force` abandons keeps its last 256 entries.

## Unknown names

A request for an unknown bucket or key read etcd, so that a new one worked everywhere at once, and waited 5 s while etcd was paused.
The creator now waits for the proxies instead, as a deleter already did, and a proxy with a lease answers from its copy. The price
is one wait of 5 s after a proxy has crashed. Without a lease the answer is an immediate 503.

## A member with an old directory

etcd hashes the peer addresses and a token into its IDs, and every control plane had the default token. A member that missed a
restore was accepted, and won the election with its longer log.

| Option | Result |
|---|---|
| A flag for the token | The documented procedure would stay unsafe |
| A token from the cluster secret or ID | The same before and after a restore |
| The restore removes the members that have not started | Not built: the old member can start before the restore, or have an ID that the new cluster never listed |
| One founder, and the others join | etcd refuses a join until the cluster has had a leader, which needs the second member |
| Each member adopts the smallest random token that it has seen | Two members that start together can each see a majority for another token |
| **Each empty member votes once, and a majority decides** | Chosen |

A member that comes later joins the running cluster without the token. Five members could split their votes for good,
so the election [got further rounds](bugs/catalog-burst-and-split-bootstrap.md).
