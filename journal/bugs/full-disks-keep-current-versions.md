# A full store could refuse every deletion in a versioned bucket without noncurrent versions

**Found by** a tester (a model). With full disks, a DELETE gets 507 because it writes a delete marker. At the key limit, or once tag updates had used their half of the margin, the deletion of a current version by its ID got 507 too. A bucket whose keys had one version each could free no space.

**Cause.** The servers treated a deletion record as a delete only over an existing entry. A current version has none, so its record counted as growth, and as a new key. So did the renewal of a record, whose commit has no marker.

**Fix.** The record of a new key has the space class of the changes that end an upload, and the key allowance of a tombstone. It does not get the class of a delete, because the deletion of a missing version writes a record too, and
could use up that reserve. A renewal counts as a delete. The cost is that the deletion of a current version with a predecessor writes its record there too, and then fails with 503 until that predecessor is deleted or can be copied.

**Tests:** `TestFullDisksAcceptTheDeletionOfACurrentVersion`, `TestDeletionRecordsHaveAnAllowanceBeyondTheKeyLimit`.
