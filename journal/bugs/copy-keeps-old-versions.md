# `copy` exited with status 0 and an old or mixed version

**Found by** two testers (models).

| How it showed | Cause | Fix and cost | Test under `TestGuides` |
|---|---|---|---|
| One version's bytes with the next one's tags | For an untagged version the tags were read by a second request | The empty tag header is sent and used. From other stores the version is checked again: one HEAD for a tagged object | `races/untagged`, `races/separate-tags` |
| A key that the listing missed kept an older version | The pass of `--delete` ignored a key that the source has | That pass updates it: one more HEAD of the destination for each key | `races/missed-by-listing` |
| A third tester: the same without `--delete` | Only that pass listed the destination | Such a run examines the union of both listings: three requests for each key that only the destination has. Its first version failed on a key that is too long for the source, and stopped at an error of the destination's listing | `unlisted`, `other-keys` |
| A delayed run reverted the next run's copy | Its writes were unconditional | Uploads and deletes are conditional, which takes more rounds. The key is compared once more after each write: two HEADs, and a second transfer of a tile that has changed again. Doing that only after tag updates failed for equal bytes | `races/delayed-*` |
| Other bytes of the same size counted as unchanged | A client wrote them with the metadata that it had read, the source's ETag included | A self-copy records the copy's own ETag beside it. Earlier copies of multipart objects are transferred once more | `etags` |
| A restore rewrote intact multipart objects | The recorded ETag was compared in one direction | Both directions | `etags` |
| From Swift, nothing was copied, or old tiles stayed | `X-Newest` selects the container database that was created last, which is the empty one | Listings omit it, and skip a replica that was created after the fullest: 32 HEADs at the start. Refusing every difference failed on real Swift, whose healthy replicas differ by milliseconds | `swift-replicas` |

**What remains.** [Delayed writes](copy-reverts-overlapping-run.md) and [deleted keys](copy-misses-deleted-key.md) have their own entries. A Swift proxy that always asks the same replica hides the difference.

**Not fixed: keys below an object in MinIO.** With an object `14`, MinIO lists no key under `14/`. The tester tried the prefix `14/` and four drives. Only a prefix that already names a deeper
directory shows them, so the migration guide compares the result with an inventory.
