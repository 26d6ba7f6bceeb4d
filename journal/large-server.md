# A server with 47 million fragments

## Problem

Only the store had been measured at this size, with no peers, no repair and no S3 request.

## Loading

Writing through S3 or `Store.Submit` was not tried: each key costs three log records and a negative index lookup.
`store.BulkLoad` writes only the fragment records, and the index in key order. The objects are a function of their index, so 14
machines load independently, in 3 to 10 minutes each. The load precedes the first start, so that the servers start as voters and store
cursors. Otherwise each would scan 13 whole feeds.

The index is as after a full compaction. One that grew by random writes has more levels, and probably more reads per key.

## Catch-up

One server is killed for 60 s, in which 40,000 random objects are overwritten, and returns with an empty page cache. Two cores.
The figures are those of that server, from its start until it votes; one value per run.

| Version | Keys | Seconds | Entries | Received, MB | CPU-seconds | Disk reads | Seconds to redundancy |
|---|---|---|---|---|---|---|---|
| 1ed330a | 1 million | 13.7 | 409,000 | 169 | 9.8 | 17,900 | 43 |
| 1ed330a | 47 million | 25.5, 33.9 | 423,000, 418,000 | Not measured, 280 | 25, 28 | 59,400, 52,900 | 48, 56 |
| 2d4f1fb | 1 million | 11.4, 11.5, 10.7 | 206,000 | 73, 93, 68 | 8.3, 10.1, 8.7 | 17,100, 6,100, 16,000 | 48, 33, 42 |
| 2d4f1fb | 47 million | 15.6, 18.8, 15.4 | 210,000, 210,000, 190,000 | 67, 70, 66 | 13, 18, 14 | 52,000, 52,100, 52,800 | 55, 67, 55 |

The entries never depended on the stored keys. Three things did:

- Each changed key costs the returning server 1.3 reads of its index. With 1 million keys, the changed ones share the index's
  30,000 blocks. This is bounded per changed key, and remains.
- Partitions that had caught up began their rebuilds, which took the processors from those that had not. The longer catch-up was, the
  more of that it suffered. Repair now waits while all catch-up steps are running, for the first 20 s (2d4f1fb). That moves work and
  removes none: redundancy came no earlier, and perhaps later.
- The sources were compacting their index after the overwrites, with 40% of their CPU. That is a cost of writes to a large index.

Each missed key was also listed twice by each source, in its backlog and its feed. A reply now has it once (b3cd223), which works
while a partition's backlog fits one page. Omitting from the feed all that earlier pages listed was rejected: a key that changes during
the scan can get a sequence below the point that the backlog scan has reached, without having been listed. The two changes were not
measured apart. Every start also listed 512 records of each partition, which only missed tombstones need (a670b9f).

A restart of all 14 idle servers ended with votes after 5.5 to 5.7 s at both sizes.

## Start and reads

After `kill -9` under light load the server answers in 0.2 to 0.5 s. The slow case is a long log tail of cold keys, since replay
looks up each: 4.7, 5.1 and 7.4 s after 45,000 overwrites with a load heavy enough to postpone the checkpoint.

From an empty page cache, the first 25,000 fragments cost 2.3 disk reads each, because the blocks that index the index are read too.
The next 90,000 cost 1.9. With real fragments, which would not share pages, that would probably be 2.0.

## Open

A rebuild of a tiny fragment costs the server about 0.8 ms of CPU and 8 KB of replies, nearly all for its surveys and its ten separate
requests. That, and not catch-up, decides the time to redundancy.
