# A file system that another program has filled refuses deletes

**Found by** reading the docs against the promise that a full server can always delete.

**How it shows.** A store without a free byte serves reads, and refuses a delete.

**Cause.** A delete appends a tombstone. The store keeps room for that only against its own writes.

**Open.** No fix was tried. A preallocated file would not suffice, because the other program can take the space that its removal frees. The store writes again as soon as there is space.

**Test.** The expected failure `TestKnownIssueFullFileSystemRefusesDeletes`.
