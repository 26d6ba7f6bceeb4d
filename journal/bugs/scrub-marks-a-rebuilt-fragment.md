# A scrub marked a rebuilt fragment as damaged

**Found by** `TestFiveFragmentsDamagedInDifferentStripesAreRepaired`, which repeats the scrub until every server has counted its damage.

**How it showed.** A server counted one flipped bit twice, 6 s apart, and rebuilt the fragment twice.

**Cause.** The records of a replaced blob stay live during the grace period, and while a download has it open. The scrub in segment order found the corrupt one
again, and marked the fragment that it names by key, version and index. That was by then the intact replacement.

**Fix.** The record of a blob marks a fragment only if that fragment still is this blob. It costs one comparison.

**Test.** `TestScrubDoesNotMarkTheReplacementOfADamagedBlob`.
