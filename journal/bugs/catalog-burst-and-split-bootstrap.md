# A burst of bucket changes got 503, and five members could fail to form a cluster

**Found by** a tester (a model) as an intermittent failure of `TestNoWriteToADeletedBucketIsAcknowledged/CutOff`; the split by reading the code.

**Causes.** A change waited at most 10 s for its turn to write the catalog's log, even while the log advanced. Five members that voted 2, 2 and 1 for their token had no rule for that.

**Fixes.** The wait ends only after 10 s without a stored entry. At first the lowest token won once all members had voted, which left four of five members stuck at 2 to 2.
They cannot just take the lowest: the fifth may have seen a majority for the other. The election now has the rounds of Ben-Or's protocol, with the lowest proposal in place of the coin. `/status` of a starting process is now `{}`, not `null`.

**Cost.** One more poll of 50 ms. Empty members elect a token only with members of their own release.

**Tests.** `TestFlushWaitsForAsLongAsEntriesAreStored`, `TestSplitVoteElectsAToken`.

`TestSpaceAlarmIsReportedAndEndsByItself` failed once, probably because the first defragmentation ended the alarm before the query. It now fills the database until the alarm is reported.
