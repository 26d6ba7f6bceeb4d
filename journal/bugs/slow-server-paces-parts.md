# One slow server paced every UploadPart

**Found by** a stress test of multipart uploads.

**How it showed.** With the replies of one server delayed by 1 s, every UploadPart took that long, although a PutObject of the same size did not wait. With one server down, a
completion read, encoded and wrote the whole object again.

**Cause.** A completion could link only home fragments, and needed all 14. So each part waited up to 2 s for every slot, and a missing slot meant a copy.

**Fix** (589a179f). The links cover the fragment of an unreachable slot on five other servers, as the handoffs of a PUT do. The parts of one upload share the byte of the version
that selects the hosts of handoffs, so those servers usually have the fragment of every part. After a failed link, the proxy lists each part's fragments on all servers, and encodes
only the parts that lack one where it is needed. A part then waits for no slow server: the medians were 0.08 s for a part and 0.09 s for a PUT.

Equal hosts alone were not enough. One transient delay changes the hosts of one part, and a server that stops during the upload leaves all earlier parts without handoffs.
Completing with 13 links would have given up one of the four tolerated losses.

**Cost.** The listing takes 14 requests for each part. Parts that were uploaded before a server stopped are still read in full, but only five copies of one fragment are written.
Links are unverified, so the intact chunk of an unreachable home slot is given up if all five of its handoffs have been damaged since the upload.

**Tests.** `TestSlowServerDoesNotPaceParts` and `TestCompletionEncodesOnlyThePartsThatLackAFragment`. The simulator links handoffs too, in 285 completions of
the 12,000 seeds from 430,000,000. It does not model the supply of missing fragments, which is a repeated land.
