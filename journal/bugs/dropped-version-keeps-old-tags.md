# A version that a history interval had dropped stayed with old tags

**Found by** the audit's rule `version`, in the first two runs of `HistoryInterval`. The second had 19 such reads among 86,995 requests.

**Symptom.** A version was re-tagged with success and then overwritten. It stayed in ListObjectVersions, and a read by its ID returned the earlier tags. Deleting its successor would have made those current.

**Cause.** Writer A read the head and began to copy it to its entry. A tag update then found no entry, and writer B of the same interval dropped the head. A's copy finished, and its second read of the head, which
should have found the new tags, found B's version. `TestRandomSchedules` reached this state, but exempted dropped versions from its check of the tags.

**Options.**

| Option | Verdict |
|---|---|
| A PUT never copies a head that it may drop | It leaves the race with a DELETE, a restore, and the end of an interval |
| A removes its entry when it finds the head replaced | The old tags are visible until then, and for good after a crash |
| An entry stays invisible until a second write confirms it | Every reader of entries, the usage and expiry would have to know that state |
| A placeholder precedes the entry, and a tag update deletes it | The writer of a constantly re-tagged key never finishes |
| A placeholder precedes the entry, and a tag update creates the entry | Chosen. To everything outside the package, a placeholder is a deletion record |

**Wrong guess:** that the bucket's setting could say which heads need a placeholder. Seed 471100038014 left an entry with old tags while every version was kept, and then suspended versioning.
The version ID now says whether a head can be dropped, and null versions always get a placeholder. As a result, an interval keeps restored versions and those from before it was set.

**Cost.** One conditional write and two reads for each version that is kept although it could have been dropped: about one per key and interval, and the first overwrite of an object from before versioning.
A write that drops the head, and a bucket that keeps every version, pay nothing. The cost was not timed.

**Tests.** `TestLateEntryOfADroppedVersionHasItsTags`, `TestWriteOutlastsAnUpdateBeforeEachStep`, `TestTagUpdateReplacesAPlaceholder`, and `TestRandomSchedules` without its exemption.
