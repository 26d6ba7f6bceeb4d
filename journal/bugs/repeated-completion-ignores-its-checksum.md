# A repeated Complete succeeded with a wrong checksum

**Found by** a model that read the code, and shown by a test of the S3 layer.

**How it showed.** After a successful CompleteMultipartUpload, the same request with a wrong `x-amz-checksum-crc64nvme`, checksum type, part checksum or `x-amz-mp-object-size` got 200.
A client whose first request had lost its response, and that computed the checksum only for its retry, was told that the object had that checksum.

**Cause.** Any error of a completion was replaced by success if the current object came from the same part numbers and ETags. That digest does not cover what the request expects of the object.

**Fix.** A repeated request compares its size and checksums with the published object, and fails as a first request would. It takes no further read.

**Limit.** The object keeps its parts' checksums only for one algorithm, and only up to 4 KiB. A repeated request's other part checksums are not compared; the parts' ETags are.

**Test.** `TestRepeatedCompletionIsCheckedAgainstThePublishedObject`.
