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
A series that ends with an accepted loss keeps its last 256 entries.

## One history

Five known issues lost changes or revived keys after a restore. Each had been narrowed by a special case: a second copy in the proxy's
memory, checkpoints for skipped series, a check of the backup, and a second application of a series' checkpoint.
They had one cause. `control resume --force` began a series in etcd alone, so two control planes could give one number different contents.
[The map](one-history.md) had the same defect, and that entry compares the designs.

Three rules replaced the special cases. [The design page](../docs/design/catalog.md) explains them.

| Rule | What it costs |
|---|---|
| Only `repair accept-loss` skips entries, and it stores the result in the log first | Proxies answer 503 while both the replay and the end of the log are unavailable |
| A lease does not replace the log | 2 metadata reads a second for each proxy, which are 10 backend requests. An idle proxy used 13 ms of CPU a second instead of 1.4, in one run of 30 s on a busy machine |
| Version 4 rebuilds each copy of an older format from the log | The upgrade waits for a snapshot. A proxy that is cut off from the control plane at that moment answers 503 until it has read the log |

### What the first design missed

- **A failed comparison cannot always be ignored.** The seeded test started a member on an old directory and a proxy on an old cache while the log was unavailable,
  and the proxy [accepted a revoked key](bugs/lease-outlasts-a-revocation.md). A lease then began only after a probe.
- **That probe must not be the proxy's alone.** A proxy [could no longer start](bugs/starting-proxy-needs-the-log.md) while a partition of the log was down. The members now compare too.
- **A later entry need not mean that the proxy is behind.** Every change is in the log before it is in etcd. Dropping the lease at once would stop all proxies for one
  reserved entry that is unreadable. The proxy asks etcd about the next entry, and acts alone only on a second one that its watch has not delivered within 0.5 s.
- **Accepting a loss can shorten the log.** An entry that only the lost disks knew of reads as missing afterwards, and any proxy would finish the replay there, and reuse its number.
  The command therefore holds the replay first. It does so with the key of the upload period, which the previous release honors too.
- **The search of 64 numbers cannot cross a lost snapshot.** The command lists the log instead. On real processes that listing failed for good at an entry
  whose marker could not be committed, so an unresolved key counts as an entry.
- **Holding the replay does not stop a proxy.** One with an old cache [took a lost snapshot for the end of the log](bugs/lost-snapshot-ends-the-log.md).
- **A checkpoint drops the secrets of later keys.** A replay from the start lost them after a change of the cluster secret, so it takes them from the file at its end.
- **A member's directory is an old copy too.** The upload of a map of version 4 over an older one starts a replay of the whole log.

### Small entries in the marker

Every holder has an object's attributes, so an entry that is also stored there needs a quorum of markers instead of 10 fragments.
The test lost 6 of 14 disks, the control plane and all proxy caches, after six new buckets. Each variant ran three times on real processes, with the same result each time.

| Variant | Buckets kept | Lifecycle rules | Service returns |
|---|---|---|---|
| Fragments only | 3 of 6 | Removed | After `accept-loss` |
| **Also in the marker** | 6 of 6 | Kept | Before `accept-loss` |

The markers use the reserve of a full server. A full store of 32 MiB accepted this many entries without any trimming, in two runs:

| Bytes in the marker | 0 | 100, as for a revocation | 512 | 1,024 |
|---|---|---|---|---|
| Entries | 3,275 and 3,966 | 2,653 and 2,859 | 1,445 and 1,501 | 811 and 890 |

The limit is 512 bytes, which covers a revocation, a new key and a bucket without a large policy, and leaves several times the 256 entries that the log retains.
The copy does not help if the marker itself is on too few servers to be committed.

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

## Detailed rules

### Entries after losses and on full servers

**An entry of up to 512 bytes is also stored in its marker,** which all 14 holders have. A revocation thus remains readable
after the loss of more than four disks, as long as the partition can still establish which version is current.

**Full servers keep space for entries,** so that access can always be withdrawn. While the snapshot does not fit, a bucket accepts only
the removal of its policy or public ACL. An entry whose fragments exceed 1 KiB may use only a part of that space.

### The start of a lease

**A lease begins only after the proxy or the granting member has read the end of the log.** A member keeps that result in memory, so one
that restarts on an old directory cannot claim it. A proxy can thus start while the partitions of the log are unavailable, unless all
members have restarted during that outage too.

The comparison with the end of the log costs each process two metadata reads a second, which are 10 backend requests. Until the next change, all of them go to
the same two partitions.

### Gaps in the log

A missing entry could be mistaken for the end
of the log, so a reader also looks at the 64 numbers after it. A lost snapshot leaves a longer gap. A reader recognizes that case because
its own last entry and the oldest expected one are both missing, and then waits for `repair accept-loss`. A freshness check follows the same rules.

### How `accept-loss` skips entries

If a replay is pending, the command takes these steps:

1. It keeps other processes from finishing the replay. Once the lost disks are given up, an entry that only they knew of reads as missing.
2. It lists the log, and applies every readable entry. It refuses while an unreadable entry's partition waits for a server, or if a
   read times out, because that entry may still be recovered.
3. It removes all lifecycle rules, because a skipped change may have withdrawn one, and an outdated rule deletes objects.
4. It stores the result as the snapshot, by a conditional write, and prints the skipped numbers.

That snapshot begins a new **log term**, which means that its number is just above the next multiple of 2^32. It thus exceeds the number
of every copy, including those of stopped proxies that have read the lost entries.

### Copies of an older format

**A copy of an [older format](../docs/formats/versions.md) is rebuilt from the log.** It may be from a rehearsal that had the real cluster ID,
so its number proves nothing. A proxy discards such a cache, and a restore takes only the secrets from such a backup. The upgrade
stores a snapshot first, which makes the log sufficient.
