# A migration from MinIO omitted keys and exited with 0

**Found by** a tester (a model).

**How it showed.** MinIO had an object `14` and 20 tiles under `14/0/`. `ecstore copy --delete` printed "0 failed", and ecstore had none of the tiles.

**Cause.** MinIO stores an object as a directory, and its listing does not descend into the directory of an object. It still serves the keys below it.
No listing shows that anything is missing.

**Fix.** `--keys-from FILE` copies the keys of an inventory too. From MinIO, `--delete` fails before its first write unless the run has that flag or
`--trust-listing`, and any other run copies the listed keys and then fails. It first ended with a warning and status 0, which a script could not tell from a complete copy. MinIO is recognized by its `Server` header, or by the owner name `minio` in a listing, because a
reverse proxy replaces the header.

A wrong inventory must not look like a complete one, and a right one can name deleted keys. The run therefore fails if it finds none of the keys, or lacks one with
quotes, separators or surrounding white space, and reports the number of the other absent keys.

**Wrong guess.** A line with a leading slash was expected to be absent in the source. MinIO serves `14` for the key `/14`, so the first test copied every tile to a
wrong key and exited with 0. Such a line is now refused.

**Cost.** One listing of one key at the start of a run, and two HEAD requests for each line of the inventory. The file is streamed, so it needs no memory and no order.

**Tests.** `TestGuides/minio/unlisted-keys` with a real MinIO, `TestInventoryHasTheSameKeysInEveryEncoding`, `TestMalformedInventoryIsRefusedWithItsLine`.
