# A self-copy in a versioned bucket changes the ETag, and can name the wrong source

**Found by** a tester, which is a model, without a fault.

**Symptoms.** `ecstore copy` records the ETag of a large source object by a self-copy. In a versioned bucket that gave the object an MD5 as its ETag, so the run stored it 12 times and failed. Separately, a self-copy that
was repeated after an overwrite reported the source of its first attempt in `x-amz-copy-source-version-id`.

**Cause.** Only a copy of a named version that changed nothing kept the attributes of its source. Every other one took the path of a copy between two keys, which adds that header before it writes.

**Fix.** Every copy to the same key now takes the first path, and adds the header after its success. A new checksum goes into the headers, as it does without versioning. Sending the record with the upload would have fixed only `ecstore copy`.

**Cost.** A self-copy reads the metadata of its source once more. One of a large object links its fragments instead of moving the bytes.

**Tests.** `TestVersionedSelfCopyKeepsTheETagOfAMultipartObject` and `TestVersionedSelfCopyNamesTheSourceOfItsLastAttempt`.
