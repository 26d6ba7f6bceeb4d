# Tests assumed one entry in the catalog's log

**Found by** a tester (a model) in `TestWipedAndOldDisksAreRepaired`, and by a run on 2 cores in `TestDashboardAndAlerts`, which never saw 14 times 9 keys.

**Cause.** A proxy starts the log a second after it connects. If the first bucket comes later, it is a second entry. A delay of 1.5 s before CreateBucket shows that.

**Fix.** The tests read the number of entries, and keep their exact equality. `TestRepairWaitsForSpace` waits until both have landed.
