# PutObject reported an expiry date that was a day off

**Found by** a tester (a model), with the servers' clocks before midnight and the proxy's after it.

**Cause.** `x-amz-expiration` was computed from the time at which the proxy received the request, and not from the stored date. A body that spanned midnight had the opposite error.

**Fix.** It uses the stored headers. A PUT that shared a round gets those of the PUT that ran. There is no cost.

**Test.** `TestPutReportsTheExpiryOfItsStoredDate`.
