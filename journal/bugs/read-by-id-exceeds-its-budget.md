# A read by version ID took more than 28 backend requests

**Found by** a tester, which is a model. With three lagging servers and a hot head, 12 of 12,211 reads of a noncurrent version took up to 32 requests.

**Cause.** The read finished the write or tag update of whichever version it found at the head, and only then read the entry.

**Options.** Reading the entry first returns older tags for a version that is current again. One budget for both keys turns the excess into refusals.

**Fix.** A confirmed entry has all acknowledged tags, so the read need not know which other version is current. It takes the votes of the head and commits nothing. Neither read asks for digests, whose repetition made it 29 once in 19,508 reads.
Five runs of 13,000 to 25,000 reads then stayed within 28. If there is no entry, the read commits the head before it answers 404, because that head may have dropped the version.

**Wrong guess.** At first it repeated the whole search before a 404, and the audit counted 58 and 59 requests for that.

**What remains.** The bound is 14 requests for each key, not one budget. An entry whose own tags are being changed can need more, as can a 404.

**Tests.** `TestReadByIDSpendsOnlyVotesOnAnUncommittedHead` and `TestDroppedVersionStaysAbsent`.
