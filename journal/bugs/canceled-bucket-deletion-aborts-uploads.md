# A canceled DeleteBucket had aborted the bucket's uploads

**Found by** reading the code.

**How it showed.** A PUT that canceled a DeleteBucket at its last step left the bucket in place, with `BucketNotEmpty`, but its open uploads and their acknowledged parts were gone.

**Cause.** The records were deleted before the catalog entry, so that a later bucket with the same key prefix, which only cluster version 1 has, could not inherit them.

**Fix.** DeleteBucket lists the uploads first, and deletes exactly those after it has succeeded. If its proxy dies in between, they expire like any abandoned upload.

**Cost.** The list is held in memory. At cluster version 1 such a crash lets a later bucket of the name list the old uploads until they expire.

**Test.** `TestUploadsEndOnlyWithASuccessfulDeleteBucket`.
