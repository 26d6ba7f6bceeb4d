# Expiry trusted its scan

Testers (models) found each of these on real processes.

| Symptom | Cause |
|---|---|
| With 8 fast clocks in one partition of 28 servers, new objects and versions were deleted whose own servers had right clocks | Both implementations took the time from one unrelated partition |
| A version that `NewerNoncurrentVersions` had to keep was removed after `mc undo` of a newer one | The count came from the listing, up to 1,000 versions earlier |
| A server or proxy that had been paused deleted an object 8 s after the removal of its rule, once even after versioning was enabled | The age of the rules was checked before the change, which then took a new deadline. The proxies never checked it. |
| Versioned buckets expired objects while a restore of the control plane was paused | Only the servers' read of the rules looked at the pause |
| A delayed PUT revived a deleted key in a versioned replica | Only the servers kept a stamped marker for a day |
| A version of a key whose `null` version was overwritten daily never expired | The age counted from the next newer version that still existed |
| 27 of 1,090 expired keys had no audit line after a pause of five servers | The proxies logged only a success |

The servers and the proxies each had their own checks, and both ran them some time before the change.

## Options

- **Compare the due time with the time in the change's condition.** That is a median of 10 or more clocks, which seven fast ones can move, and the promise is eight. The permit asks `QueryReachedTime` instead.
- **Cancel a change 3 s after the read of its rules.** The expiry of a large current version copies its bytes when a server is down, and would then never finish.
- **Let a deletion by ID renew the older entries,** to close the last window of the count. That would restart their `NoncurrentDays`, and cost up to 100 writes. It was not built.

## Fix

`removal.Permit` is the client of each removal's change, and repeats its checks where a change probes its client: after the promises, and just before the proposal.
`Catalog.GetBucketForExpiry` fails during a restore, also for the collector of uploads. Listings report the age origin of each key, from which both scans count.

A deletion of a newer version between the last count and the commit, which are two round trips apart, goes unnoticed. The result equals that of an expiry just before that deletion, but a read in between still finds the version.

## Cost

Each removal queries the clocks of its 14 servers once. One by a rule with a count also reads the head and lists the history twice.

## Tests

`TestClocksOfOtherPartitionsDeleteNothing` and `TestPausedDeletionChecksTheBucketAgain` in `internal/storage/expiry`, `internal/proxy/versionexpiry/remove_test.go`,
`TestCheckFromBeforeAPauseIsRepeated`, `TestExpiryWithoutAPermitProposesNothing` and `TestRestoredRulesApplyOnlyAfterTheResume`.
