# Full disks

## Problem

47b30e3 refused fragments below eight free segments, but let compaction write without a limit. A compacted segment stayed
for the grace period of 6 s and until a checkpoint, so compaction at full speed filled the disk before it freed anything.
The checkpoint then failed for good, and every failed group left an empty segment file.

## Design

| Change | Reason |
|---|---|
| Compaction starts only what fits, and requests a checkpoint when space is short | It is the only writer that can fill the reserve quickly |
| A read whose segment was freed looks the fragment up again | A moved record then needs no grace period |
| With little space, compaction also copies records in their grace period | Under uniform overwrites every segment has some. Shortening the grace period was simpler, but refuses reads that overlap an overwrite. |
| Victims are chosen by live plus retired bytes | Otherwise the newest garbage attracts compaction, which copies it again and again |
| Segments have at most 1/256 of the file system | Eight segments of 32 MiB were 18% of a 1,400 MiB disk |
| Full means no room for 5% of garbage | A fixed reserve lets live data grow until each overwrite copies whole segments |

The changes were measured only together. A ballast file for disks that another program fills was not built.

## Measurements

`ecstore dev` with 14 servers, each on a tmpfs of 340 MiB, and `ecstore bench --workload cold --mix put=9,get=1 --write-skew 0`.
47b30e3 had 8 MiB segments, in proportion to 32 MiB on 1,400 MiB. One run each, on a busy 32-core machine. No GET failed in any.

| Objects | Live data | Overwrites | Failed PUTs, 47b30e3 | Failed PUTs, f02844b |
|---|---|---|---|---|
| 11,200 of 200 kB | 63% | 300/s for 60 s | 16,077 of 18,091; disks at 100%, 10,361 segment files on one | 0 |
| 1,263 of 2 MB | 71% | 40/s for 40 s | 1,463 of 1,591 | 0 |
| 15,080 of 200 kB | 85% | 75/s for 90 s | | 0 of 6,780 |
| 1,510 of 2 MB | 85% | 10/s for 60 s | | 0 of 592 |
| 15,080 of 200 kB | 85% | 300/s for 60 s | | 12,152 of 18,091 (c767dbb) |

In the last row the grace period alone holds 10% of the disk, so the load cannot fit. About 100 PUTs a second succeeded,
and no write met ENOSPC. Filling the disks ended with a 507 at 91% of live data.

## Wrong guesses

- "Full" first included any moment with less free space than the reserve for deletes. Compaction may use half of that, so a
  PUT could get "no space" at 80%.
- Segments without live records were never victims. Those emptied just before space ran short then held it for their whole grace period.

## Detailed rules

### The shares of the reserve

Each change is charged for its record and for its part of the next checkpoint. The **margin** is the part of the reserve that changes may use, which leaves out the two segments and a quarter of the 1%. Deletes can use
more of it than anything else, so that a full disk can always be emptied:

| Change | Share of the margin |
|---|---|
| Records of the catalog's log whose fragments exceed 1 KiB | A quarter |
| Metadata updates, markers, and other changes that can enlarge the store | Half |
| Catch-up, tombstones that repair spreads, the other records of the catalog's log, the changes that end a multipart upload, and the deletion of a current version | Three quarters |
| Deletes of stored keys, confirms, collection and named records | All, and a further quarter of a segment if nothing can be freed |

A group that does not fit waits up to 1 s for a checkpoint and for compaction. What still does not fit gets "overloaded", or "no space" if nothing can be freed.
