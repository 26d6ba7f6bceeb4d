# A read error in an unlisted index table prevented every start

**Found by** a tester (a model), on real processes, as a regression of [the check for a truncated manifest](truncated-manifest-frees-segments.md).

**How it showed.** A server was killed after the write of a table and before the manifest listed it. Reads of that table then failed with `EIO`, as those of a torn sector do, and each start exited.

**Cause.** The check reads every unlisted table, and took each failed system call for a failure of the disk, after which nothing is changed.

**Fix.** `EIO` in such a table makes the server rebuild its index. Ignoring the table would be unsafe below format 3, because it may hold the checkpoint that the manifest has lost.

**Cost.** A rebuild, also after a transient error. A disk that fails writes too must be copied first, as for any rebuild.

**Test.** `TestReadErrorInAnUnlistedTableRebuildsTheIndex`.
