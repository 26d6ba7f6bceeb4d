# One unreadable key failed every listing that reached it

**Found by** a tester (a model), beside a key that [three lost disks](three-lost-disks-destroy-a-write.md) had blocked.

**How it showed.** With all servers up, a listing of 200 intact objects got 503 on every retry, and the error did not name the key.

**Cause.** The error of one key's read failed the page, also if the key was only the proof that the page is truncated, or one of many in a common prefix.

**Fix.** The page ends before the key. A common prefix is listed if any other key in it is present. The error of the page that begins with the key names it.

**Remains.** That page gets 503, because no answer is right. The older version's entry could hide an acknowledged write. The newer one may be a failed change that
a conditional write has fenced, which no read may show. Omitting the key, or listing it without a size and an ETag, lets a synchronization delete or replace its last good copy.

**Tests.** `TestUnreadableKeyFailsOnlyThePageThatBeginsWithIt`, and the expected failure `TestKnownIssueListingStopsAtAnUnreadableKey`.
