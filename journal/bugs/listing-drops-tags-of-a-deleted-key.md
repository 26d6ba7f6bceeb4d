# A listing showed an object without its tags

**Found by** a tester's history checker (a model).

**How it showed.** With `metadata=true` and concurrent deletes, 828 of 3,869 entries had no `UserTags`, a state that their keys never had.

**Cause.** The tags come from a second read. If that found the key deleted, the entry of the scan stayed, and that has no tags.

**Fix.** The entry is omitted, and still advances the marker. No cost.

**Test.** `TestListingWithMetadataOmitsAKeyThatIsDeletedMeanwhile`.
