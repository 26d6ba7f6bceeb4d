# A version that a history interval had dropped stayed with old tags

**Found by** the audit's rule `version`, in the first two runs of `HistoryInterval`. The second had 19 such reads among 86,995 requests.

**Symptom.** A version was re-tagged with success and then overwritten. It stayed in ListObjectVersions, and a read by its ID returned the earlier tags. Deleting its successor would have made those current.

**Cause.** Writer A read the head and began to copy it to its entry. A tag update then found no entry, and writer B of the same interval dropped the head. A's copy finished, and its second read of the head, which
should have found the new tags, found B's version. `TestRandomSchedules` reached this state, but exempted dropped versions from its check of the tags.

Testers, which are models, found three more ways in which an entry was trusted because it existed:

| Symptom | Cause |
|---|---|
| After an overwrite, `versionId=null` returned an older object, in 7 of 112 retried completions. | All objects from before versioning have the zero ID, so the entry of one was reused for another. |
| After five lost disks, an overwrite made 27 of 27 readable versions unreadable. | The entry of a promoted version had lost its bytes, and was reused. |
| An interval kept every version above 2.5 MiB. | Their first attempt, and every repeated one, copied the head before it asked whether it may drop it. |

**Options.**

| Option | Verdict |
|---|---|
| A PUT never copies a head that it may drop | Taken, but it leaves the race with a DELETE, a restore, and the end of an interval |
| A removes its entry when it finds the head replaced | The old tags are visible until then, and for good after a crash |
| A hidden placeholder precedes the entry, and a tag update turns it into the entry | Built in 34d3e10a, and removed. A proxy of 2edddcdd takes a placeholder for a deletion record, and so could delete a live version. It also needed a bit in the version ID |
| An entry is pending until its writer has seen the head again | Chosen. It was first rejected because every reader of entries has to know that state, which proved to be one predicate. 2edddcdd takes such an entry for an ordinary one, so it needs no cluster version |
| Only the entry of a head that can be dropped is pending | It saves the renewal where every version is kept, but needs the bit again, because the bucket's setting can change during a copy |

**Fix.** A new entry has the stored time 1 ns, and its renewal confirms it. A writer reuses an entry only if a verifying read gets its bytes, and if its seed, size, checksum and headers are those of the head. Otherwise it rewrites the entry under a guard.
Only a head that the ballot's condition has refused is copied by a write that may drop it. The renewal of deletion records stays, because the copies of 2edddcdd are not pending.

**Wrong guess:** that the renewal is invisible to clients. Its stored time kept the date of a noncurrent version from validating it, so a read by ID now omits that time.

**Cost.** One metadata update for each write that keeps a head, and one read of the bytes for each reuse. A prototype measured 101 ms instead of 82 ms for such a PUT with replies delayed by 5 ms. The final code was not timed.

**Tests.** `archive_test.go` in `internal/protocol/history` has a script and a mutant for each rule, and `TestRandomSchedules` now loses entries. `TestOverwriteRewritesALostEntry`, `TestIntervalDropsStagedVersions`,
`TestPendingEntryOfADroppedVersionIsRemoved` and `TestNoncurrentVersionIsValidatedByItsDate` run on real servers.

A temporary copy of the seeded test gave half of the changes to the code of 2edddcdd. In 15,000 seeds, no version that had to be kept was lost or lost its tags, and no deleted one returned. It left out the dropped and replaced null versions, which that code gets wrong by itself.
