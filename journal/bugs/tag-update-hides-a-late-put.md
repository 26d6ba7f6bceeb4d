# A tag update hid a late PUT from the change feed

**Found by** a review of the feed, and reproduced by a script of the simulator.

**Cause.** A reader without a memory of the key took a version for logged if it was a minute older than the watermark. A failed PUT whose markers are only on stopped servers can take effect much later. If it was then
re-tagged within one round, its only event was a tag event, and a CDN that purges on creations kept the old tile. The simulator did not check the type of an event.

**Options.** Reporting every tag update of an unremembered key as a creation would have made tag events useless. The partition's watermarks bound late writes, but rise only for tombstones. A sequence in each record would have cost every key memory and a new format.

**Fix.** A server that a feed reads keeps, in a hash table, the sequence at which each key's content was last confirmed. The content is logged if that is at or before the checkpoint's cursor, which is the invariant of cursors and needs no clock.
The cost is 512 KiB for each server, and one hash for each confirmed PUT.

**Tests:** `TestTagUpdateDoesNotHideAFailedPutThatTakesEffectLate`, and a check of every tag event in the seeds.
