# An interrupted backup left copies without their tags

**Found by** a tester (a model).

**How it showed.** A run got SIGTERM, and the source's keys were deleted before the next. A restore then returned 18 to 46 of 600 tiles with their new bytes and no tags.

**Cause.** Tags above 3 KiB followed the upload in a second request, which the signal canceled.

**Fix.** An upload to ecstore carries up to 20 KiB of tags and headers. After a 400 or 431 for such a head, the run returns to two requests. The second is now retried, and outlasts a signal by up to a minute.
At first any 400 had that effect, also one object's `InvalidTag`, as a tester found by reading the code. A 400 with a request ID now fails only its object.

**Open.** With two requests, a run that is killed, or that misses the reply to its upload, still leaves a copy without tags. S3 has no other way to send tags with the bytes.
Uploading to a temporary key and copying from there would be atomic, but would leave that key in the backup instead. It was not tried.

**Tests.** `TestGuides/long-tags`, `TestGuides/canceled-tags`, `TestOnlyARefusedHeadDefersTheTagsOfLaterObjects`, and the expected failure `TestKnownIssueFailedCopyLeavesAnObjectWithoutItsTags`.
