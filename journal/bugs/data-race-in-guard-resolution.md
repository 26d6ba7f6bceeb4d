# A tag update read its holders while late replies changed them

**Found by** the race detector, in `TestAcknowledgedTagUpdateSavesTheObject`, just after updates began to skip the ballot of a resolved guard.

**Cause.** `Update.Err` runs without the operation's lock, and intersected two slot sets, one of which later replies still change.

**Fix.** The intersection is stored with each reply until the update ends. It has no cost.

**Test.** That one, under `-race`.
