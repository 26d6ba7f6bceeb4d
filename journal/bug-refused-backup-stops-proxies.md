# A backup that only `control resume` refuses stops the proxies

**Found by** a tester (a model), on real processes. Before [the check of a rehearsal's backup](bug-rehearsal-backup-replaces-the-catalog.md), the same steps lost buckets and keys.

**How it shows.** Such a backup is restored while the storage servers are down, so `control restore` cannot check it. The proxies then answer 503 until another backup is restored.

**Cause.** A proxy takes the backup's sequence as a change that it has missed, and nothing refutes that while the replay is pending.

**Open.** No fix was tried.

**Test.** The expected failure `TestKnownIssueRefusedRehearsalBackupStopsProxies`.
