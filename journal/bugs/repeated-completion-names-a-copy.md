# A repeated completion returns the version ID of a later copy

**Found by** a tester, which is a model, on real processes.

**Symptom.** After a self-copy or a restore of a completed object, a repetition of the completion returned the ID of that copy. A client that then tagged or deleted its version changed the other one.

**Cause.** A copy to the same key keeps the digest of the upload, and the repetition took the ID of the current version if that had the digest.

**Fix.** It takes the oldest version with the digest, as it already did [after an overwrite](repeated-completions-after-overwrites.md). Removing the digest from copies would not cover those that are stored.
If the original has been dropped or deleted, the response still names its oldest copy.

**Cost.** With versioning enabled, a repetition after the end of its upload lists the versions of its key since an hour before that upload.

**Test.** `TestRepeatedCompletionNamesItsVersionBelowACopy`.
