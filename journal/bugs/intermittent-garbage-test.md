# `TestBusyStoreKeepsGarbageUpToItsLiveBytesIfTheDiskHasSpace` failed intermittently

**Found by** CI, with the race detector.

**Cause.** The test waited until the activity meter showed 90% of the overwritten bytes. That value decays with a period of one minute, so it never got there if the writes took over about 13 s.

**Fix.** It waits for the same amount in the meter's total, which does not decay. Its assertions are unchanged. No cost.

**Test.** With a pause of 30 ms before each write, the old test fails and the new one passes. The new one fails if the allowance for overwrites is removed.
The old wait also failed if the meter counted only 70% of the bytes, and the new one does not. `TestActivityMeterCountsRetiredBytesInFullAndDecaysThem` now covers that.
