# A comma in a key's scope granted other buckets

**Found by** a tester (a model).

**How it showed.** `key create --bucket tiles/europe,asia` granted `tiles/europe/` and the whole bucket `asia`.

**Cause.** The flag's type splits its value at commas.

**Fix.** The flag no longer splits, and `key list` quotes such a scope. The other flags that split take addresses and names, which have no commas. Cost: the undocumented `--bucket a,b` is now an error.

**Test.** `TestCommaDoesNotSeparateScopes`.
