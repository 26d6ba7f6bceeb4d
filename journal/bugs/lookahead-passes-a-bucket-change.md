# The lookahead passed a completed change of a bucket

**Found by** reading the code of [the lookahead](unfinished-entry-stops-probes.md), which introduced it.

**Symptom.** A proxy without the control plane served old tags, CORS or lifecycle rules, or a deleted bucket, for as long as it could not read the last entry of the catalog's log.

**Cause.** The lookahead ignores the last entry, and only withdrawals of access stored a second one.

**Fix.** `UpdateBucket` and `DeleteBucket` store the second entry themselves, so no caller can omit it. A creation needs none, because a proxy without a lease answers 503 for an unknown name.
`WaitForAllProxies` no longer stores one, so the removal of a policy still takes two entries from the reserve of full servers.

**Cost.** One more entry per change of tags, CORS or lifecycle rules, and two more per DeleteBucket. If the second entry's partition has no write quorum, the change takes effect and gets 503.
Such a change does not wait for the proxies, so one without a lease has the old state for up to 2 s, as before the lookahead.

**Test.** `TestLookaheadPassesNoCompletedBucketChange`.
