# A lost composition record kept health degraded

**Found by** a tester (a model). A server lost the segment with the composition record of a multipart object, but not its parts. `missing_bytes` never returned to 0, and `repair status --wait` never ended.

**Cause.** The search for the keys of a missing segment examined a blob's extents and not that record.

**Fix.** It examines both, so the fragment is marked and rebuilt. That transfers the fragment although its bytes are intact, and needs no second way of repair.

**Test:** `TestMissingCompositionRecordMarksItsFragment`.
