# A failback left the sites different, or the direction wrong

**Found by** a tester (a model).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The old primary lacked 124 of 6,000 objects. | Its rules were disabled only after its feed had been read, and it went on expiring. | The failback disables them first, and waits 9 s. If it may not change them, it refuses. | `TestReplication/failback-expiry` |
| After the failback of a prefix, no replicator into that bucket ran again. | The promotion of the whole bucket stayed. | The prefix keeps a promotion cursor that marks it as demoted. | `TestReplication/promotion` |
| The replica ignored tag updates, and counted them as done. | It had tags with a later timestamp from its time as the primary, and the merge answered 200. | The merge reports later tags, and the replicator compares the key. | `TestTagsReplaceLaterOnesOfAClientOfTheReplica` |
| A replicator with exchanged locations replaced the primary's objects without `--overwrite`. | A page that had only skipped delete markers counted as an empty bucket. | The check follows the continuation token. | `TestEmptyTruncatedPageDoesNotMakeABucketEmpty` |
| `promote` enabled a rule of 1 day where the source had 365. | The replica had refused the new rules, and kept the old ones. | The replicator then removes the replica's rules. | `TestReplication/outdated-rules` |

**Rejected.** Ending a bucket's promotion with its last promoted prefix would lose the position for a prefix that has not been promoted yet. Rewriting objects with later tags during the failback would miss
a failback without `--overwrite`, which writes nothing.

**Cost.** A failback of a bucket with an expiry rule takes 9 s more, and without `--overwrite` reads the feed twice. A delayed merge of tags costs a comparison of its key.
