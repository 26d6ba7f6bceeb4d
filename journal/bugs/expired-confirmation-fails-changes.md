# An expired confirmation of the catalog failed changes with 400

**Found by** a tester (a model), on real processes.

**Symptom.** A connected client got 400 `RequestTimeout`, "the client closed its side of the connection". That took a pause of the proxy for 4.5 s, or a change of an unrelated bucket
while the proxy had no control plane and replies took 300 ms (15 of 65 PUTs).

**Causes.** The last check of a change cannot block, so it took an unconfirmed catalog for a revoked key. The key was valid again when the error was classified, which left the disconnection as the explanation.
After a change of the catalog, a probe took 6 sequential round trips, so the confirmation expired at a lag of 250 ms.

**Fix.** The check is as strict as before. While a confirmation is pending, an operation does not start, and `coordinator.Run` postpones its replies and timers until the check has passed.
A change that fails the check with a valid key gets 503. A probe reads an entry concurrently with the search for the next, so it takes 2 round trips after a change.

**Cost.** The wait counts toward the change's deadline of 5 s. A change still gets 503 if the probes fail, if they take that long to catch up with a burst of catalog changes,
or if the confirmation expires between its first commit and the renewal of a fenced version. Each reply that can advance a change reads the clock once more; that was not measured.

**Tests.** `TestChangeWaitsForTheConfirmationOfItsAccessKey`, `TestProbeAppliesAChangeInTwoRoundTrips`. The tester's scripts had no refusal with the pause, or with lags of 300 and 900 ms.

**Conditional PUTs.** Beside consecutive CreateBucket calls at a lag of 900 ms, 1 of 9 still got 503, because its round trips leave less of the deadline than the wait needed.
With the [lookahead](unfinished-entry-stops-probes.md) of cluster version 3, one new entry does not delay the confirmation. `TestSlowReadOfAnEntryPostponesNoChange` shows that, and the script had no refusal in 40 s.
A change still waits if two entries arrive before the proxy has read the first.
