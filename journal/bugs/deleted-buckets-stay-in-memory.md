# The parsed rules of a deleted bucket stayed in memory

**Found:** by a tester (a model). After 1,200 deletions through another proxy, a proxy had 839 MiB.

**Cause:** Only the proxy that executed DeleteBucket dropped them.

**Fix:** The rules refer weakly to the catalog's record, and are dropped when that is collected.

**Test:** `TestParsedRulesEndWithTheirBucketRecord`.
