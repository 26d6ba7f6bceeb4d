# A conditional Complete succeeded without replacing the version that it named

**Found by** a tester (a model), on real processes. A proxy was killed during a Complete, and another client wrote B. A Complete of that upload with `If-Match: B` then got 200,
but B stayed current, so a second write with that condition succeeded too. The second release had answered `NoSuchUpload`.

**Cause.** Since the [fix for interrupted completions](interrupted-completion-loses-its-upload.md), every request with the same parts counted as a retry of the attempt that had taken effect.

**Fix.** After a later change, only an unconditional request succeeds, and only for an unconditional claim. The others get `NoSuchUpload`. A digest of the condition in the claim would also
let a repeated `If-None-Match: *` succeed after a DELETE, but needs a new format. **Cost:** none.

**Test:** `TestPublishedUploadDoesNotSucceedWithAConditionOnItsSuccessor`. Three tests that expected the success of such a repeated create now expect the second release's answer.
