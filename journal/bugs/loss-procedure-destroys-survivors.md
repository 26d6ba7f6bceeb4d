# The procedure for lost disks destroyed versions that had survived

Testers (models) found each of these by following "More than four losses".

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `list-unreadable` named the version IDs of readable tiles, and step 4 deleted all 38 to 44 of them | A version that is current again has two store keys, and only the head has a whole copy. The command judged each key alone. | A version is lost only with both keys. `accept-loss` writes the entry again from the head. | `TestVersionIsLostOnlyWithBothOfItsKeys`, `TestRunbookForLossesKeepsTheSurvivingVersions` |
| It called 12 of 12 intact objects lost while five disks failed their reads | A read error marks a fragment as damaged, and a damaged fragment counted as missing | A damaged fragment may recover until its server is removed | `TestDamagedFragmentsCountAsLostOnlyOnRemovedServers` |
| The health stayed `unavailable` with an empty list | Repair needed 10 fragments of a delete marker, whose 404 the list took for success | Repair builds the fragments of a committed, empty object from its marker | `TestMarkerRebuildsFiveLostFragmentsOfAnEmptyObject`, `TestEmptyObjectWithAMarkerIsNotLost` |
| After skipped entries of the catalog's log, PUTs destroyed 19 of 55 versions | The skipped entries had enabled versioning | `accept-loss` enables it in each bucket that is versioned or has a record of expiry, which PutBucketVersioning now creates | `TestSkippedEntriesLeaveNoBucketWithOutdatedVersioning` |
| By the code only: a lost object of a deleted bucket was listed under the name of its successor | The list has no bucket IDs | The command omits it until the proxies have collected it | `TestObjectOfADeletedBucketIsNotListedUnderItsSuccessor` |

## Options

- **Only omit the lost entry of a readable head.** The health would then stay `unavailable` with an empty list, as it did for delete markers.
- **List delete markers as lost.** Deleting one revives its object.
- **Store whether an errno or a checksum has damaged a fragment.** That needs new elements on disk and on the wire, and a permanent bad sector has an errno too.
- **Refuse an unversioned write over a head with a version ID.** That would put a condition on every PUT of the main workload.
- **Copy the versioning status into the marker of the log's entry.** That would not help a bucket that an earlier release has versioned, whereas its record of expiry exists after the first pass.

## Cost

An object that corruption alone has destroyed is now listed only with `--include-recoverable`, until the servers with its damaged fragments are replaced.
After skipped entries, a suspension or a history interval has to be set again. The first PutBucketVersioning of a bucket writes one more record.
A bucket still becomes unversioned if all 14 disks of that record's partition are lost together with the change of the catalog.
