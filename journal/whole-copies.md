# Whole copies and digest votes

## Problem

An uncached tile took 10 requests and 19 disk reads, and a missing one 10 requests. With 2 billion keys no cache holds the tail,
so a server's share of the peak was 3,400 disk reads a second. A read needs only five votes. The other five requests, and nearly
all the disk reads, exist because the bytes are spread over ten servers and each of them first reads the key's state.

## Where the copy lives

| Option | For | Against | Built |
|---|---|---|---|
| A 15th fragment index | Dropping it is one mutation | A second location per key in the server's table, a 15th land, and an exception in every rule that counts, moves or drops fragments | No |
| A cache of whole objects on the servers or the proxies' SSDs | No format change | Depends on skew and warm-up; a second store | No |
| The home fragment's record holds all 10 data fragments | The store needs one flag. Every report lists one fragment, so recovery is unchanged. The reply is 10 ordinary fragments, which the proxy already verifies. It costs 0.9 times the size, not 1. | Only slots 0 to 9 can hold it. Discarding it writes the home fragment again. Damage anywhere in the record marks the home fragment as damaged. | Yes |

Restoring and discarding a copy are then both a repeated land, which the protocol had to tolerate already: lands have no deadline.
One mechanism, restoring at the next read, covers upgrades, moves, rebuilds and disks that have space again. Its price is that the first
read of such an object gains nothing. A read that relies on a missing copy takes 14 requests, so the proxy goes back to asking 10 slots while
more than half of its recent reads found none, as on a cluster of large objects.

## Digests

A server's table has a 64-bit digest per key. The hash key travels in the reply, so no secret is distributed and a server may change it at a restart.
The read keeps a digest aside as a reply that has not arrived yet, and delivers the full reply when another slot describes a matching state.
That is a network delay, so the rules for current and committed states did not change. A digest needs a confirmed state, not a complete one,
or an outage would turn digests off for every changed key.

## Measurements

GETs only, uniform over 200,000 keys of `atlas`, proxy cache off, 1,024 clients, everything on one 8-core machine; one 10 s run of each
variant on each of three machines. The page cache served the reads. The switches were one-line changes and were not committed.

| Variant | Requests | GETs/s, thousand | CPU-µs per GET | Of those in the servers | Bytes sent per body byte |
|---|---|---|---|---|---|
| Neither | 10.1 | 22.6, 23.6, 25.2 | 288, 264, 255 | 186, 171, 163 | 2.05 |
| Digests alone | 10.1 | 22.0, 23.6, 23.8 | 293, 275, 267 | 191, 177, 172 | 2.04 |
| Copies alone | 5.2 | 27.9, 31.8, 35.3 | 220, 194, 173 | 140, 119, 103 | 1.55 |
| Both | 5.2 | 33.2, 36.0, 33.8 | 182, 169, 181 | 109, 98, 108 | 1.26 |

Digests alone cannot help a GET whose ten requests all fetch, so the first two rows show the noise. Beside copies their CPU gain
shows on two machines of three. They are kept for the disk reads: 85,000 uncached GETs on a busy machine took 5.3 requests and 1.33 reads of
a state each, where every request would otherwise read one.

With 3 of 14 servers 200 ms late for 6 of 10 s, the GET p99 rose from 5.9 and 5.8 ms to 8.4 and 7.4 (`atlas` with 50,000 keys, cache off,
50,000 operations/s, 32 cores).

**Cost.** A small object takes 2.3 times its size on disk, on the network and in the log, instead of 1.4. On `tiles`, where each key is
overwritten every 2 s and most reads are cached, the writes take back what the reads gain, or a little more:

| `tiles`, 1,024 clients, CPU-µs | With copies | Without |
|---|---|---|
| 32 cores | 212, 218, 216 | 211, 222, 209 |
| 8 cores, three machines, sorted | 290, 355, 370 | 272, 321, 352 |

## What the simulator found

- The guess was that a read which first asks one slot for bytes is as safe within 28 requests as a conditional GET. Beside former holders it is
  not: 2 of 240,000 seeds were refused. Reads of such partitions now rely on neither copies nor digests. Another seed showed that votes must
  fetch again once replies show several versions.
- "A fragment counts as intact only if its server lists it" seemed to keep the copy out of the write-back rule. But the copy slot can also list a
  corrupt handoff fragment, whose index the copy then verified. That took 2 seeds in a million.
- Fetching listed fragments early saves a miss its third round, but took requests that probes need. Three existing scripts failed until it was
  limited to reads that have seen one version and may use copies.
- Permitted refusals for a fault during a read rose from 111 to 130-143 in 80,000 seeds, and those for an unrebuildable version fell from 6,192 to
  4,495-4,658. Both were counted before the first item's changes.

## Beside former holders

Giving up copies beside every former holder was the wrong remedy for those two seeds. In a fleet some server is nearly always being replaced, and on disks at 21% of their
rate, 72 to 92% of the uncached GETs were then refused, because each read ten disks.

The budget has four spare requests, and both a repeated digest and a former holder can need one. A read beside *F* former holders therefore allows 4 − *F* digests, and still
fetches no listed fragment early. Relying on the copy costs no request beyond the 10 follow-ups, so it stays up to two former holders, the limit that conditional GETs already had.

With one of 15 servers replaced and its rebuild throttled, all 4,500 GETs of that load now succeed, and 4,203 come from a whole copy. The other 7% are the keys whose copy was on the
replaced server. They read ten disks whether that server is replaced or only down, and one more voter per former holder reads its state.

## The copy as a last source

The copy was meant to count for nothing. But after five lost disks an object was then readable, listed as lost, and never repaired, and the
runbook tells the operator to delete listed objects. Repair now tries the copy slot when too few fragments are listed.

## Not built

- **Tag commits that a server applies without reading.** They would carry the marker to 14 servers again to save each one read of a state that is not
  cached. That matters for disks with few operations a second, and needs support in the store.
- **Confirms inside other requests.** They already share packets with them. A server's work is in applying one, which stays.
- **A background pass that creates copies.** It would read every small object of the cluster once, including those that nobody asks for.

## Detailed rules

### Limits of whole copies

Below cluster version 4, and while its links are slow, a proxy sends copies only up to 128 KiB.

### Digests beside former holders

At most four requests of a read allow a digest, and each former holder of the partition takes one of them. With more than two former holders, reads rely on neither digests nor whole copies, because they need all spare requests.
