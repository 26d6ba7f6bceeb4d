# A slow download kept a whole dead segment on each server

**Found by** a tester (a model). Four slow downloads of an overwritten object of 2 MiB kept 1,353 MiB of segments.

**Cause.** A stream of a fragment that is one record pins its segment, of up to 32 MiB, for as long as the client reads.

**Fix.** Maintenance copies the open records out of an otherwise empty segment, and points their readers at the copies.

**Cost.** One copy and one sync per such record. No format changes: the copies are garbage after a restart.

**Test:** `TestOpenFragmentsDoNotKeepTheirSegments`.
