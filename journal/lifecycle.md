# Lifecycle rules

## Problem

Old renders had to be listed and deleted by a client, which races with the renderers: it can delete a tile that was overwritten or re-tagged since the listing. Expiry
must not, must survive one wrong clock, and must be affordable for 2 billion keys.

## Who scans

| Option | Result |
|---|---|
| A proxy lists the bucket | Not built. A listing has no tags, merges the entries of at least 5 servers per key over the network, and needs a leader among stateless proxies |
| An index by expiry time, maintained by writes | Not built. It costs every overwrite and tag update, and a new rule still needs a scan |
| The change feed of each owned partition | Not built. It is in the order of changes, so it could stop at the first young key, but it reads the states of all buckets, whatever the prefix of the rule |
| **Each server walks its key index, and reads the states of the partitions that it owns** | Chosen. The cost follows the keys under the rules' prefixes. A server steps over 13 keys of the index for each state that it reads |

## Who owns a partition

The first design rotated the owner with the hour and sent no message. With 4 servers down, 29% of the keys would have waited for up to four periods, and the period
would have had to be the same everywhere. With one probe per peer, the first voter owns the partition, and each server can choose its own pause. The rotation by
day remains for a server that votes but cannot scan. Ownership needs no agreement, since every deletion is conditional.

The pause follows the cost of the pass, instead of a flag: a fixed day is useless on a small bucket, and a fixed minute is a permanent scan of a large one.

## The deletion

The first prototype read the key and then deleted it unconditionally. `TestExpiryKeepsOverwrittenAndRetaggedObjects` caught it in its first run, with an acknowledged
change whose object was gone. A conditional delete as designed for `If-Match` does not suffice either: it orders versions, and a tag update that is acknowledged after its
last read would be lost with the object. Expiry therefore sets `DependsOnMetadata`.

The condition is the whole state ID, not the rule. An object that changes and still matches waits for the next pass, and the protocol needs to know nothing about rules.

The age cannot come from the data timestamp alone. A conditional write inherits that of its base, so a tile that was just replaced would look as old as the one before it. The
header timestamp carries the time of such a write, and of a self-copy. Where no timestamp does, [the stored time](stored-time.md) replaces them.

## Current rules

| Option | Result |
|---|---|
| Servers replicate the catalog under a lease, as proxies do | Not built. It puts the access keys on 600 disks, and costs 600 reads of etcd a second without any rule |
| A lease of some seconds on the rules | Not built. A client that removes a rule with a past `Date` and then uploads would lose the new object |
| **Read the rules after the states of a batch, and again every 3 s** | Chosen. One linearizable read per batch. The watch only says when to start |

A restore from a backup can revive a removed rule. Reads fail until the log is replayed, and a forced resume removes all rules. A bucket with 1,000 rules is about 300 KB in the
catalog, so the restore's batches of 64 entries could have exceeded etcd's request size. They are now also bounded by bytes.

## The parser

`encoding/xml` skips unknown elements and text, and keeps the last of repeated elements. With typed structs, `<Filter>logs/</Filter>` and `<Filter><prefix>` would both
have selected the whole bucket. The parser reads a generic tree and refuses everything that it does not consume.

## Multipart uploads

The proxies already list all uploads hourly, so the rule only replaces the age there. A rule that is longer than `--upload-expiry` wins, because otherwise it would be accepted
and ignored.

## Measured

`ecstore dev` with 14 servers, objects of 100 bytes, and a rule that matches all of them ("delete") or none ("scan", restarted twice a second so that it never pauses). The load is the tile mix
at 2,600 operations/s, the rate per server of the target. The runs alternate. Both hosts were shared, and their noise is as large as the effect.

| Host | Work | Per second | GET p99 in ms, run by run |
|---|---|---|---|
| 16 cores | None | | 2.4, 2.9, 7.0, 4.5, 7.9, 2.8 |
| | Delete, slowdown 16 | 313 to 475 | 4.3, 13.9, 7.5, 6.6, 6.0, 6.1 |
| 8 cores | None | | 7.9, 9.0, 21.6 |
| | Scan | 43,000 to 50,000 | 9.5, 21.5, 12.9 |
| | Delete, slowdown 16 | 123 to 370 | 17.2, 27.0, 16.6 |
| 8 cores | None | | 13.4, 13.2, 9.2 |
| | **Delete, slowdown 64** | 58 to 69 | 20.6, 7.6, 19.3 |

The first guess for the slowdown with clients was 16. That deletes about as many objects as the load overwrites, raised the servers' CPU by about half, and raised the p99 in 7 of 9 pairs. With 64 the
CPU is unchanged within the noise, and 600 servers would still delete an eighth of 2 billion keys a day. Three pairs on that host cannot show that the p99 is unchanged too.

Without clients, the prototype's unconditional deletion reached 7,400 to 8,500 a second on 16 cores, and the conditional one 2,100 to 2,300 while that host was busier. On 8 cores it reaches 2,800 to 3,000,
for 2.2 ms of CPU each, summed over the servers. Batching the rounds of many keys would lower that; it was not built.

Not measured: a scan of states that are not in memory, and more than 14 servers.

## Faults

With `DependsOnMetadata` off, the race test lost an object in both of two runs. One run with 20,000 expiring and 1,000 other objects killed 4 servers during the deletions, wiped one, stopped the control
plane for 12 s and restarted a fifth server. Deletions stopped without the control plane. The first pass left 1,383 expired objects, and after the second exactly the 1,000 others remained.

## Detailed rules

### Updates and expiry that meet each other

An update that meets an open guard first finishes the ballot, as repair does, and succeeds only if its version is still current. Any finished ballot serves all waiting updates, so they do not outbid one that makes progress.

Expiry in turn gives up if its promises show the reservation of an update that it has not checked. It passes that reservation only when the reservation is a minute old, all 14 servers lack its marker, and an attempt
at least 5 s earlier has seen the same. As with a failed PUT, a disk that is put back during the ballot can still show the tags of the failed update.
