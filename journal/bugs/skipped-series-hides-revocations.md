# A skipped series hid later revocations from a stale proxy

**Found by** a tester (a model), on real processes.

**Symptoms.** With 10 servers and one proxy down, two forced restores ran, the second from a proxy's cache file. A key was revoked after the recovery. The stopped proxy then started without the control plane, and accepted that key.

**Cause.** The second resume began series 2, although series 1 was never stored. A reader of series 0, including a replay, looks only for series 1.

**First fix.** The flush of a series' first checkpoint also stores it at the start of each skipped series, before any later change. A replay that ends at that checkpoint completes an interrupted flush.
Advancing the snapshot instead would not cover cluster version 2. A log that already has such a gap and later entries is not repaired.

**Its cost.** That flush, or replay, takes one more read from the second forced resume on, and one write per skipped series. A skipped series whose first entry is unreadable at that moment stays unfilled.

**Failed attempt.** Failing the flush in that case made `key create` and `key revoke` fail, as a second tester found.

**Fix.** Under [the rules against a second history](../catalog-log.md#one-history), a series begins with a write of the snapshot, which every reader looks at, whatever its own series.
The upgrade's snapshot repairs a log that already has a gap. A series that an earlier release has left in the outbox gets a snapshot when it is flushed.

**Cost.** A series cannot begin while the snapshot's partition refuses writes.

**Tests.** `TestRevocationAfterSeveralAcceptedLossesReachesEveryCopy`, `TestCheckpointOfAnOlderForcedResumeReachesCopiesOfEveryTerm`.
