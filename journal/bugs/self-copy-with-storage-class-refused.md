# A self-copy that named only a storage class got 400

**Found by** a tester (a model), by comparison with AWS, which accepts it.

**Cause.** A self-copy had to replace the headers or name a checksum algorithm.

**Fix.** `x-amz-storage-class` counts as a change. All accepted classes are stored as `STANDARD`, so the request repeats the headers as one with a checksum algorithm does. There is no cost.

Clients use this request to make an object new, but it kept Last-Modified and the age. From cluster version 4 it advances both through the [stored time](../stored-time.md).

**Tests.** `TestSelfCopyThatNamesOnlyAStorageClass` and `TestAgeCountsFromTheLastRequestThatStoredTheObject`.
