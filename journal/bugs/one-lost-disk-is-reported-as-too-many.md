# One lost disk was reported as too many to recover

**Found by** a tester (a model), on real processes. It came with the fix for [a full holder beside four lost ones](full-holder-blocks-four-replacements.md).

**Symptom.** With 4 servers at `--max-keys` and one lost and replaced, `status` said that partitions "have lost too many disks to recover". All reads and overwrites succeeded.

**Cause.** One predicate selected the partitions for `repair accept-loss` and for that message. It includes those that need the vote of a full server, because a report does not say whether such a server can store one.

**Fix.** The message and `blocked_partitions` ignore full servers. `status` reports the other partitions as `full-quorum`. `repair accept-loss` selects the same partitions as before.

**Cost.** None for requests. In that state `repair accept-loss` still fails if no replacement runs.

**Test.** `TestOneLostHolderBesideFourFullOnesIsNotReportedAsALoss`.
