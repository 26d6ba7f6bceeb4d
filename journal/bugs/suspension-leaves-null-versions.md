# A suspension under load left several null versions of a key

**Found by** the audit, which suspended and enabled versioning 24 times under load and faults. A hot key ended with four versions whose ID was `null`.

**Cause.** A write from before the suspension kept retrying, and copied each null head that it read. A suspended write replaced that head and found no entry to delete, and the copy finished afterwards.
This explanation fits the times of the record, and a script reproduces it.

**Fix.** The copy of a null head begins with a [placeholder](dropped-version-keeps-old-tags.md), and the suspended write now deletes that as it would the entry. It costs nothing without such a race.
A suspended write that fails between its commit and that deletion can still leave the previous null version, which the manual now says.

**Test.** `TestLateEntryDoesNotKeepAReplacedNullVersion`.
