# A backup that only `control resume` refuses stops the proxies

**Found by** a tester (a model), on real processes. Before [the check of a rehearsal's backup](rehearsal-backup-replaces-the-catalog.md), the same steps lost buckets and keys.

**How it shows.** Such a backup is restored while the storage servers are down, so `control restore` cannot check it. The proxies then answer 503 until another backup is restored.

**Cause.** A proxy takes the backup's sequence as a change that it has missed, and nothing refutes that while the replay is pending.

**First fix.** A proxy that has a copy does not take the start of a later series in a backup as a known change. It has no lease during the replay, so its probes find that series if the log has it.

**Its cost.** After a real forced resume whose checkpoint never reached the log, such a proxy keeps serving what the log confirms, as it did before the restore.

On real processes a GET got 503 without the fix and 200 with it, in one run each.

This fix had [a regression](proxy-ignores-revocation-in-a-refused-backup.md), whose fix restores the 503 for a backup with a revocation that the proxy lacks.

**Fix.** That special case was deleted with [the rules against a second history](../catalog-log.md#one-history). A rehearsal has another cluster ID, and the number and the unlogged revocations in a file of an earlier release are ignored.

**Test.** `TestProxyUploadsItsCopyOverTheBackupOfARehearsal`.
