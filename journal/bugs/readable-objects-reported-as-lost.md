# Reports and repair disagreed with reads about what is readable

**Found by** a tester (a model):

| Situation | Effect |
|---|---|
| 5 lost disks, small objects | `object list-unreadable` named objects that GET served from their whole copies, and the runbook said to delete them |
| Damage in different stripes of 5 or more fragments | The same; `scrub --wait` failed, and `accept-loss` deleted a part that repair would have restored |
| 5 lost disks, and then planned moves | The whole copy stayed on the former holder, where nobody asked for it, so the object answered 503 for good |
| 4 lost disks, and a replaced fifth that fails writes | GET succeeded, but repair rebuilt nothing, and the objects were lost with that disk |
| A replaced server whose disk fails writes | `list-unreadable` and `accept-loss` exited with 1 |

**Cause.** Reports counted undamaged fragments, while reads also use intact chunks and whole copies. Reads and repair expected the copy on the present holder only. Every scan
first stored the epoch, and failed if the disk could not.

**Fix.** `KeyInventory.MayBeReadable` is the one test for repair and reports, and an attempt decides the rest: the commands run a GET, and health counts an object as unfound after
a failed rebuild. `accept-loss` reads each record again just before it deletes it, when the partition has a quorum. Reads accept a copy from a former holder, and a rebuild
that cannot decode asks each server with the copy slot's index. A server that cannot store the epoch answers key queries as a source without a vote. It still fails probes, so no join counts it.

**Cost.** The commands read the doubtful objects in full. No format changes. A read does not find a copy on a former holder that has since got another slot; repair does.

**Tests:** `TestObjectsWithAWholeCopyAreNotListedAsUnreadable`, `TestListUnreadableWorksBesideAReplacedServerWhoseDiskFails`, `TestOnlyAConclusiveRefusalMakesAKeyUnreadable`, `TestAssessKey`,
`TestReadFindsTheWholeCopyThatAMoveLeftBehind`, `TestWholeCopyOnAFormerHolderRebuildsFiveLostFragments`, `TestTenthFragmentOnADiskThatFailsWritesIsRebuilt`.
