# A log for the fragments of a load

## Problem

A tile of 2 KiB leaves a fragment record of about 540 bytes on a server, and its commit and confirm about 420. The last two are garbage after the next
checkpoint, so compaction copied 85% to 90% of the live bytes of a load, partly in the minutes after it.

## Options

| Design | Outcome |
|---|---|
| **A second file for the fragments, synced before the log, which gets references** | Built in `ccc6fc2`, and limited to new keys in `1eca06b` |
| The same with both syncs in parallel | 26,200 and 27,000 tiles/s, against 26,600 and 28,900 in sequence. A reference would also no longer prove that its target was synced. |
| Two independent logs | Not built: a replay would have to merge them, and to tell a torn write from damage in each |
| Two regions of one file, with one sync, and the short-lived one truncated later | Not built: that region is allocated again in every file, so no sync overwrites recycled blocks |
| A second, unsynced copy at the time of the write | Not built: it writes as many bytes as compaction, and a failed sync at the checkpoint leaves states that point to nothing |

References keep one order of changes, one replay and one checkpoint position. The segments of the fragment log look like those of compaction, so a rebuild needed no change.

## Measurements

`atlas` with 1,024 clients on 16 cores of a shared AMD EPYC virtual machine, in alternating runs. At these sizes the old design compacts only after the load.

| | Before | After |
|---|---|---|
| 400,000 tiles: MB copied, of 3,035 live | 2,751 | 2 |
| Server CPU-seconds at the end of the load, and 12 s later | 110, 131 | 104, 109 |
| Tiles/s, in four pairs with 250,000 to 400,000 | 29,100; 27,900; 30,900; 30,500 | 26,500; 26,600; 28,900; 27,700 |

On 8 cores, where groups are smaller and some have fewer than 32 new keys, 1 million tiles left 4% to copy.

**Wrong guess: the same saves CPU time under overwrites.** At the peak of `atlas`, side by side, a message cost 8,263 ns without it and 8,326 ns with it. A sync takes
about 290 CPU-µs on these machines, as much as copying the 144 fragments of a group. Tiles that are overwritten every few seconds are rarely copied at all, and would pay for the
sync alone. Only a group with many new keys therefore uses the fragment log.

## The index was rewritten too

17% of the CPU time of a load was in Pebble's compactions, although the keys came in order. The file of each checkpoint began with the checkpoint record, and so spanned every
earlier key. Files now end where a table of keys begins. With the key tables on huge pages, measured together, a loaded key costs a server 20.0 µs instead of 21.6 (3 million keys).

## What limits the rate

The target of 40,000 tiles a second is **not shown**. With 1,024 clients 22% of the 16 cores are idle: a PUT waits twice for a group, first on the slowest of 14 servers.

| Change | Tiles/s, two alternating runs |
|---|---|
| None | 26,100; 32,800 |
| Groups shrink with the cube of the load, to 60% of their size | 26,300; 29,100 |
| None | 28,700; 27,500 |
| 3,072 clients, for which the load generator's limit was raised | 35,400; 32,900 |

Such short loads also spend 5% of all CPU time on the first touch of their heaps. One server by itself loads more than 80,000 keys a second.
