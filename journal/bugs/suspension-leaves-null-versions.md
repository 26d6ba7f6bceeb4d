# A suspension under load left several null versions of a key

**Found by** the audit, which suspended and enabled versioning 24 times under load and faults. A hot key ended with four versions whose ID was `null`.

**Cause.** A write from before the suspension kept retrying, and copied each null head that it read. A suspended write replaced that head and found no entry to delete, and the copy finished afterwards.
This explanation fits the times of the record, and a script reproduces it.

Testers, which are models, then found three more faults of the name `null`:

| Symptom | Cause |
|---|---|
| After a crash and a successful retry, 8 of 8 keys listed two null versions. | Only the writer that replaced another kind of head deleted the null entries. |
| 95 of 8,131 reads of `versionId=null` got 404 during overwrites. | A search read the head and then the entries, while the name moved the other way. |
| A listing that continued after a deleted null version omitted the older versions of its key. | The marker became the zero ID, which sorts last. |

**Fix.** A null head hides every null entry, so the name no longer depends on a cleanup. Whoever archives or deletes that head first deletes those entries. A failed cleanup still fails the write, because a proxy of 2edddcdd would otherwise revive the entry.
A search starts over if its listing has a new record of a null version. A listing continues at that record, and refuses the marker with 400 if there is none.

**Rejected.** Repeating the search whenever the head has changed would refuse the 404 of a hot key that has no null version. Listing the entries in every suspended write would read the whole history of a key each time.

**Cost.** The first overwrite of a null version after a suspension lists the entries of its key. The entry that a crashed write leaves takes space until then. Duplicates that 2edddcdd has stored disappear only while the head is null.

**Tests.** `TestReplacedNullVersionStaysAbsentWithoutItsCleanup`, `TestReadFindsTheNullVersionDuringItsReplacement`, `TestSearchForADeletedNullVersionEndsUnderOverwrites` and `TestListingContinuesAfterADeletedNullVersion`.
