# Damaged fragments and damaged indexes

## Problem

47b30e3 dropped a fragment as soon as one read of it failed, and let repair rebuild it. That is right only if the
fragment is really gone and 10 others are whole. Each of these destroyed objects without a lost disk:

- An EIO that passed, on 5 servers. A renamed directory did the same, because a missing file counted as corruption.
- One flipped bit in each of 5 fragments, in different stripes. Downloads chose chunks per stripe and still worked; the scrub dropped all five.
- A flipped bit in the index of 5 servers. The rebuild ignored pieces that compaction had moved, and compaction discarded composition records.
- A missing segment file, which was logged and never rebuilt.

## A mark instead of a drop

| Option | Why or why not |
|---|---|
| Drop only on a checksum mismatch, and retry other errors | Fixes the EIO and leaves the flipped bits |
| A table of damaged fragments in memory | A lost segment has 30,000 fragments and a failing disk millions, and the backlog would need a second source |
| A mask of damaged stripes | Unbounded for large objects, and useless: every chunk is verified when it is fetched |
| **One flag in the key state** | Chosen. The key enters the existing backlog. |

- **No unmark.** A rebuild uses the server's own copy as a source, so after a transient error it is a local copy, and the
  new landing replaces the mark. That rewrites an intact fragment, but saves a second path.
- **No log record.** A mark must work on a disk that fails writes, and before the upgrade to format 2. It is a bit of the
  landing uptime, which 47b30e3 ignores after a restart. A crash can lose the marks since the last checkpoint.
- **Reads still list a marked fragment.** Otherwise a transient error on 5 servers would refuse reads until repair. Commits and
  scans do not count it, because their replies decide completeness.

Two wrong guesses, both found by the simulator:

- The first mark (b99c2ad) cleared the landing time, to make the fragment look old enough for verification. It then also
  looked old enough to be collected as abandoned, while its PUT was still in flight.
- Scans first listed every damaged fragment. A failed PUT with corrupt fragments then had enough listed ones to block its
  collection, and too few intact ones for a write-back.

## Damage that a download meets

A message from the proxy would need a new wire format, and would let a proxy with bad memory mark fragments. Instead the
server verifies the chunks of each window against its own marker. That is a second CRC32C over streamed bytes; its effect
on throughput was not measured. Tiles do not pay it.

## The index

Compaction leaves the pieces of a blob in any order, so the rebuild collects them and assembles the blobs at its end, at
32 bytes of memory per piece. It cannot tell retired blobs from live ones, lands both, and leaves the garbage to repair.

Composition records are live from format 2 on, and a scrub logs the older ones again. Matching orphaned parts to a marker by
their chunk checksums would need no format change, but would race with their collection.

A decoding failure behind a valid checksum is a bug or a newer format, and would hit every server at once. It therefore
stops the server. Pebble rewrites its manifest when it opens, so the index is opened read-only until the log tail is decoded.

## One fetcher

Rebuilds gave up a source at its first bad chunk. They now use the fetcher of downloads. A corrupt chunk no longer makes
its server a last resort: that would turn the rest of a local copy into a decode at ten times the traffic. Rebuilds
request one chunk per window instead of four, and hedge only after the reply timeout.

Rebuilt pieces had 256 KiB, and a blob has at most 2²¹, which the short last stripes of a 5 TiB multipart object exceed.
They now have 2 MiB. No object of that size was rebuilt; the test checks the piece length against the limit.

## Detailed rules

### Indexes that count as corrupt

An index without a wrong checksum counts as corrupt in these cases, because it could otherwise free segments that are in use:

- Its manifest has an invalid record other than a torn last one.
- It is older than `states/CHECKPOINT`.
- A table that the manifest omits fails reads with `EIO`. Or such a table has a later checkpoint, and a segment or group of the earlier checkpoint is missing.

### The order of a scrub

The scrub reads the segments in order, so that a hard disk need not seek for each fragment. It searches the keys only if the valid live records of some segment add up to less than that segment's live bytes.
