# A proxy ignored the revocations in a refused backup

**Found by** a tester (a model), on real processes. It was a regression of [an earlier fix](refused-backup-stops-proxies.md).

**Symptom.** With ten servers and one proxy down: `resume --force`, a `key revoke` that takes effect but exits with 1, a backup and its restore. When the servers and the proxy returned, the revoked key could write through that proxy.

**Cause.** The proxy relied on its probes for any backup at the start of a series. The log has neither that series nor the backup's unlogged revocations, so it confirmed the old copy.

**First fix.** The backup's sequence counts as a known change if it has any such revocation. A first version required the key in the proxy's copy, and missed a key that the proxy then read from the log.

**Its cost.** Each proxy answers 503 to all keys until a restore completes, also if the revocation was part of a rehearsal: the two backups cannot be distinguished.

**Fix.** That special case was deleted with [the rules against a second history](../catalog-log.md#one-history). A rehearsal has another cluster ID, and the number and the unlogged revocations in a file of an earlier release are ignored.

**Test.** `TestProxyUploadsItsCopyOverTheBackupOfARehearsal`.
