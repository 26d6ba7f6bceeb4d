# An interrupted backup left copies without their tags

**Found by** a tester (a model).

**How it showed.** A run got SIGTERM, and the source's keys were deleted before the next. A restore then returned 18 to 46 of 600 tiles with their new bytes and no tags.

**Cause.** Tags above 3 KiB followed the upload in a second request, which the signal canceled.

**First fix, since removed.** An upload to ecstore carried up to 20 KiB of tags and headers in its head, and fell back to two requests after a 400 or 431. The second request was retried,
and outlasted a signal by up to a minute. A run that was killed, or that missed the reply to its upload, still left a copy without tags.

**Fix.** No run publishes bytes and tags in two requests. For tags and headers above 3 KiB:

| Destination | Method |
|---|---|
| ecstore at cluster version 4 | The tags precede the bytes in the body, and `X-Ecstore-Tagging-Length` has their length |
| Any other, up to 5 GiB | The run uploads and tags a temporary key, and publishes it with a conditional CopyObject |
| Any other, above 5 GiB | The tags go into the head of CreateMultipartUpload, and the key fails if the store refuses that |

Keeping the two requests above 5 GiB was rejected, because it would have kept the loss and its retry code for a case that a failed key reports well enough.

**Cost.** In another store, such an object takes four requests instead of two, and the store copies its bytes once more. A killed run leaves the temporary key for a day.

**Tests.** `TestGuides/long-tags`, `TestGuides/minio/long-tags`, `TestTagsPrecedeTheBytesInTheBody`.
