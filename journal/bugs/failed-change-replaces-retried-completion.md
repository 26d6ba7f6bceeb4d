# A failed change replaced the object of a retried Complete

**Found by** reading the code, and shown in the simulator.

**How it showed.** A Complete was interrupted after its claim. A DELETE then failed with markers on 4 servers, which stopped. The retry succeeded, and once those servers returned, repair spread the tombstone.

**Cause.** Every attempt commits the version of the claim, so that it cannot undo a change that followed an earlier one. That version sorts below the failed change, and only conditional versions were fences.
The same held for a retry that found the object already published, conditional or not, and for one that found the upload's record deleted.

**Fix.** Every such retry [makes the current version a fence](../multipart-records.md#repeated-completions) before it succeeds, through the proposer of conditional changes. It needs cluster version 3, and no new encoding.

| Alternative, by reasoning | Why not |
|---|---|
| A new position above the reservation | If the first attempt and then the DELETE have both been read, the object returns, and the upload is published twice |
| A conditional successor with the same bytes | It drops the metadata updates of the published version |
| A fence in the retry's own commit | It misses the retries that write nothing |

The time of a fence shares a timestamp with the date of a self-copy, so a concurrent date update would have removed it. Servers now keep the higher time.

**Cost.** A retry takes one more read, or three if it runs no completion. After a failed change it waits up to 2 s, and takes three synced rounds. A first attempt is unchanged.
The fence has the [limits](../../docs/design/conditional-writes.md#failed-changes) of any other. A failed change that is committed before the retry's reply still prevails, as an acknowledged one does.

**Tests.** `TestFailedChangeReplacesNoRetriedCompletion` and the others in `internal/tools/sim/upload_retry_test.go`, with three mutants. Seeded runs check the promise too.
