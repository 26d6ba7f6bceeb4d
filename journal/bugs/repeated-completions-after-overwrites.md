# A repeated completion destroys a later PUT, or gets a wrong status

**Found by** several testers, which are models, on real processes. The first three cases take one crash of a proxy.

| Case | Symptom | Cause |
|---|---|---|
| The crash falls between the claim and the commit, with a history interval or in a suspended bucket. | The retry replaced a later PUT, which no listing showed any more: 22 of 23 keys. | Every versioned completion is conditional, and its condition accepts any base. |
| It falls between the commit and the deletion of the record, in a versioned bucket. | After an overwrite the retry got 404, although its version was listed: 8 of 8. | The condition of versioning counted as the client's. |
| It falls after that deletion, or the response is lost, in any bucket. | After an overwrite the retry got 404. | Only the current object showed that the upload had been completed. |
| An overloaded proxy sheds two reads of a retry, and admits the third. | 404, although the object was current | The error of the second read was dropped. The retry now gets `SlowDown`. |
| The retry lists a wrong part checksum of an algorithm that the object has not kept. | 200 | The check skipped such a checksum. |

## The later PUT

| Option | Verdict |
|---|---|
| Drop the completion whenever its base has been replaced | It loses an acknowledged version where all are kept. After a write with `If-Match` it also hides a lost update. |
| Insert the completion below the head | A review of that design for plain PUTs found it unsound beside deletions by ID, and it needs a further state to exclude an abort. Not built. |
| Refuse the retry | The client uploads again, and so replaces the PUT anyway. |
| Drop it only if the head would have dropped it, and otherwise keep the head as a version | Chosen. |

A head records that its write had no condition and drops its predecessor. It must also be later than the claim, because the proposal of an earlier failed write can be chosen afterwards. That comparison uses the servers' clocks,
so it can misjudge a write that failed within their error before the first attempt.

**Still open.** If the later change keeps its predecessor or has a condition, a retry whose first attempt had no effect becomes the current version. The later version stays, except a null version with a condition in a suspended bucket.
`TestKnownIssueRetriedCompletionFollowsALaterVersion` shows it.

## The status

A retry without a condition now succeeds once the decisions or the record show the publication, and finds its version ID by the upload's digest. If the version is gone, the response has no ID. An invented one, as a PUT gets that is dropped at once,
contradicted the first response in the audit. Keeping the record after a completion would have changed every listing and collector
of uploads. The second half of the ID of the record's tombstone is instead a digest of the successful request, which needs no new format and lasts for at least 40 minutes.

The same digest spares an equal request the check of its part checksums. Any other request gets them computed from the object's bytes. Refusing them was rejected, because an object keeps no checksums of more than 1,024 parts.

**Cost.** A versioned completion reads its record once more. A retry after an overwrite lists the versions of its key since an hour before the upload. A retry with checksums that were not kept reads the object, unless its tombstone has the digest.

**Tests.** `compose_version_test.go` in `internal/proxy`, `multipart_repeat_test.go` in `internal/proxy/s3`, and `upload_overwritten_test.go` in the simulator, which has the mutants. `TestMultipartUpload` expected the 404, and now expects 200.
