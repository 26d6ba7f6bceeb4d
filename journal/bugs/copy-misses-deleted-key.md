# A backup keeps an old copy of a key that is deleted during its run

**Found by** reading the code. It is a limit, which the [backup guide](../../docs/operator/backup.md#what-a-backup-contains) states.

**How it shows.** The backup has version 1 of a key, and the source has version 2 when a run without `--delete` starts. The key is deleted before the run reads it. The run exits with 0, and the backup has version 1.

**Why no fix exists.** Version 2 can no longer be read, and the run may not delete. It cannot fail either: the source answers exactly as if the key had been deleted
long before the start, when keeping version 1 is the purpose of the run. Failing only the keys that the listing still had would report a part of the cases, and a repeated run would change nothing.

**Failed attempt.** A prototype failed a key that had disappeared after the run had seen it. With the deletion directly before the first listing, the run still exited with 0 and kept the old tags.
That request is the run's first to the source, so no earlier one can tell the two histories apart. It would take a source that keeps versions.

**Test.** `TestGuides/deleted` pins the stated limit.
