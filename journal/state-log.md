# Key states: a log and hash tables instead of Pebble

## Problem

The peak held only while every key's state fitted in the cache. With 3 million keys, capacity was 9,100 operations/s. Each uncached key cost
a Pebble lookup, each change three index records, each Pebble compaction rewrote all states, and segment compaction looked up every record.

## Options

| Design | Outcome |
|---|---|
| Tuned Pebble, with or without a hash table in front | Prototypes cost about 280 and 120 CPU-µs per operation. Rejected. |
| The state log as the write-ahead log, beside a fragment log | A lean prototype cost 45 to 60. Not built: each group needs two syncs, a replay has to merge two logs, and blob references and live bytes would need a new recovery. |
| **Checkpoints append to a state log** | Built in `4da7453`. |

The chosen design leaves the commit path, the replay and the checkpoint's commit point as they were, and so the crash and model tests passed at
their first run. A land, its commit and its confirm usually become one state record. The price is that commits and confirms still share
segments with fragments, so a small fragment is copied once, and that every changed key is decoded into the cache.

- **The table holds the fragment's address.** Compaction then needs no state to find a live record, and logs a move of about 60 bytes.
  Its output goes to segments of its own; in the log it would have been mixed with new garbage and copied again.
- **The table holds the sequence,** which makes an entry 32 bytes instead of 24. Using the log position as the sequence saves that, but a copied
  record then needs its original position, and old cursors a second way to read the feed.
- **Pebble holds keys without values:** 10 bytes each, and no write for an overwrite. A listed key costs one read of the state log. List entries in
  Pebble would save that read, for 115 bytes per key and about 10 CPU-µs per operation in the prototype.
- **A tag commit still reads the state.** Writing blindly needs the fragment's length and landing time in the table, and the marker on the wire.
  It would save 470 of the 1,050 reads per second below.
- **Conversion at the first start.** A rollback until the cluster version rises would have kept both engines in the program.

## CPU

`go test ./internal/storage/engine -run - -bench PeakLoad/NAME -benchtime 60000x` drives one store with its messages of 112,000 operations/s. Figures are
CPU-µs of the whole process, times 14 servers, on a 4-core AMD EPYC virtual machine. By the profile, about a tenth is the driver and the scheduler. One run each, except for ranges.

| Load | Before | After |
|---|---|---|
| `tiles`, 20,000 keys | 54 | 47 |
| `atlas`, 3 million keys, ten-way reads | 455 per operation, at two thirds of the rate | 102 |
| `atlas-digests`, 3 million keys | | 91 to 95 |
| `atlas-digests`, 300,000 keys | | 68 |
| Loading one of 3 million keys | 1,520 | 180 to 280 |

The goal was 60. What remains is flat: state reads take 11% and their decoding 5%, writes and syncs 13%, cache misses in the table 11%, and the two compactions 11%.

| Change, by itself | Gain |
|---|---|
| New keys are sorted only when a listing needs them | Loading: 355 to 233 per key, one run on a busy machine |
| The key tables sort last in Pebble | Each checkpoint's file had spanned them, so Pebble rewrote every key though none had changed: 4.5% of the profile with 1 million keys |
| A busy state log keeps up to 150% of garbage instead of 50% | 96 to 104 became 91 to 95, and 40 MB/s written 36 (3 million keys, three alternating runs) |
| Tables share huge pages (`55d3439`) | 95 to 103 became 96 to 104. The guess that TLB misses caused the 11% was wrong, and the allocator was removed. |
| A scan skips runs of 32 entries by their highest sequence | Not timed. A page otherwise reads the whole table, 18 MB at 47 million keys. |

On real processes with 3 million keys, 80,000 operations/s of `atlas` were answered without a refusal, for 121 to 154 CPU-µs in the storage servers (three runs of 20 s, 32 cores).

## 47 million keys

`go test ./internal/storage/engine -run - -bench LargeStore -benchtime 47000000x`, on 2 cores:

| | Before | After |
|---|---|---|
| Peak resident memory | 511 MiB | 1,830 to 1,940 MiB; 2,070 just after a conversion |
| Index and state log, per key | 72 bytes of compressed, similar states | 240 bytes, with the snapshot |
| Restart after a crash, page cache dropped | 2.0 s | 2.3 to 4.7 s; 122 to 133 s without a snapshot, at 70 MB/s |
| Reading 45,000 changes from the feed | 2.5 CPU-s | 0.5 to 1.0 CPU-s |
| Conversion | | 187 s |

With the messages of one server among 600, the disk did 1,050 reads a second. Each sync of a growing segment took four writes, so the goal of
1,200 operations in all is missed unless syncs are rare.

## The commit interval

A threshold on the rate was rejected: a store cannot tell 1,000 changes/s of a large cluster's peak from eight closed-loop clients, which 10 ms would slow several times.
The interval therefore follows the time that a sync takes.

The first version limited each sample to 12 ms, so that one stall would not count. On a disk capped to 1,500 writes/s it changed nothing: the cap lets a burst
pass and then stalls for 60 ms, so the mean stayed low. With samples of up to 50 ms, the p99 of a land fell from 58-63 ms to 30-33 ms (three runs each). The store still used all
the writes that the cap allowed, 360 to 370 syncs a second, and read p99 was 1 to 3 ms throughout.

## Faults found on the way

- A replay discarded a fragment record for one flipped bit, although its other chunks were intact. Five such fragments, damaged in different stripes, lost an object.
  A header checksum proved unnecessary: chunk checksums name the object, so a record kept under a wrong key is only garbage.
- A snapshot at the end of the state log let a store open without its state files.
- A forced rebuild took its markers from the state log that an earlier rebuild had replaced.
