# Intermittent tests of `internal/storage/repair`

**Found by** CI, and traced by a tester (a model). In each case the product was right and the test's premise was not established.

| Test | Cause | Fix |
|---|---|---|
| `TestTenthFragmentOnAFormerHolderSurvives`, `TestWipedFormerHolderDelaysOnlyItsOwnRemoval` | A retired handoff stayed readable as a tenth index | Refuse late lands, and wait until each holder serves one fragment |
| `TestInterruptedCommitOfCorruptVersionIsNotFinished`, `TestCorruptChunksInDifferentStripesAreRepaired` | `flipBit` damaged only the first occurrence in a file; compaction could copy a fragment meanwhile | Damage every occurrence; no idle compaction in the first test |
| `TestHoldersThatTimedOutKeepTheLastFragments` | Handoffs could leave no key that needs the former holders | Write until one does, and require their exact minimum |
| `TestLostIndexesLoseNoObject` | Pieces of an abandoned upload stay for 15 minutes | Scale `UploadTimeout` like the other periods of the test cluster |

No limit or workload was relaxed.
