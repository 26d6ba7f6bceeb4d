# A restricted key could move the cursor of another consumer

**Found by** a tester (a model), from the code, and then shown on real processes.

**How it showed.** A key with `--bucket tiles` or `--no-delete` could store the cursor `now` under the name that `ecstore notify` or `ecstore replicate` uses, or delete it. After its next start, that consumer skipped events without an error.

**Cause.** A cursor was authorized only by its prefix.

**Options.** Denying cursors to restricted keys would break their own consumers. Giving each key its own names would lose a consumer's position whenever its key is replaced, and hide it from the operator's commands.

**Fix.** A cursor records the ID of the key that has stored it last. A restricted key can change it only if it is that key, or if that key is no longer valid, so a rotation needs no further step.
A cursor of an earlier release has no owner until its consumer stores it again. Cost: one more read for each change of a cursor by a restricted key.

**What remains.** A restricted key can still take a name before its consumer first runs, or all 100 cursors of a feed. `ecstore feed status` shows them.

**Test.** `TestFeeds/owners`.
