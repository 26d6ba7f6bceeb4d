# `copy` stored the bytes of a corrupt Swift replica

**Found by** a tester (a model). One bit was flipped in one of three replicas of the last segment of 12 static large objects.
Both steps of the migration exited with 0, and 1 to 4 copies were corrupt. So was that of a plain object above 1 GiB.
No later run repaired them, because they recorded the source's ETag.

**Cause.** Swift compares an MD5 only after it has sent the bytes. The command verified a single PUT, through `Content-MD5`, and dynamic large objects, but nothing else.

**Fix.** A multipart upload is completed only if its bytes have the source's MD5. A static large object is verified against its manifest,
and each manifest, also a nested one, against the ETag that refers to it. Swift has no MD5 for a range of a segment, so the command reads
and verifies that whole segment first, and hashes the ranges. A mismatch ends the upload before its last byte, and the key is retried.

Comparing two downloads would need no manifest, but both can come from the same replica.

**Cost.** An MD5 of each object above 1 GiB whose ETag is one. Two more GETs for a static large object, one for each nested manifest, and a download of
each segment with ranges. A key now fails if its nested manifest was replaced, or if a segment is a dynamic large object.

**Tests.** `TestCorruptStaticLargeObjectIsNeverReadCompletely`, `TestMultipartUploadIsCompletedOnlyWithTheSourceMD5`.
Manifests with ranges, inline data, nested manifests, symbolic links and empty segments were also copied from a real Swift.
