# One flipped bit in the manifest of the index freed live segments

**Found by** a tester (a model).

**How it showed.** Seven of 16 busy servers were killed, and one bit was flipped in each one's `index/MANIFEST-*`. None rebuilt its index, and 38 of 167 objects stayed unreadable.

**Cause.** Pebble takes any invalid record for the end of the manifest, so the index opened at an earlier checkpoint. The segments that compaction had written since had no live bytes in it, and were deleted.

**Fix.** The store verifies the manifest before it opens the index, and rebuilds unless the invalid part is the last record and is truncated or has a sector of zeros. Rebuilding after those too was rejected: they follow
an ordinary power loss, and below format 3 a rebuilt server counts as empty. It also rebuilds if `states/CHECKPOINT` is newer than the checkpoint record of the index, which finds a truncated manifest and a restored index directory.

A [truncated manifest](truncated-manifest-frees-segments.md) needed a further rule below format 3.

**Cost.** A start reads the manifest, of about 1 MiB at most, twice.

**Tests:** `TestCorruptManifestIsDistinguishedFromATornOne`, `TestIndexThatIsOlderThanTheStateLogIsRebuilt`.
