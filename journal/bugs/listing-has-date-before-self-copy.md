# A listing showed the date from before an acknowledged self-copy

**Found by** a tester (a model), on real processes: with 4 servers that had missed the date of a self-copy, 3 to 11 of about 100 keys were listed with the date of their PUT.

**Cause.** A listing required an entry to be current only in its headers. The date and the annex have registers of their own since cluster version 3.

**Fix.** The entry must cover the oldest current value of every register, as for a read. The other caller of `findFloor` uses only the version. **Cost:** none if the servers agree.

**Test:** `TestListRoundMerge`.
