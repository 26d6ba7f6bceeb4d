# A backup that was taken in a rehearsal replaced the real catalog

**Found by** a tester (a model), on real processes: 2 of 2 runs with that backup, 0 of 1 with the original one.

**Symptoms.** After a restore without `--force`, a newer bucket was gone and a revoked key worked. A second restore from a correct backup changed nothing.

**Cause.** A rehearsal without the servers needs `resume --force`, which begins a series of the catalog's log. The real replay found no entry after that number, and stored the file's catalog as the series' first checkpoint, which every later replay follows.

**First fix.** `ExtendToContents` begins no later series, and `--force` does not excuse that error. `control restore` makes the same check before it loads the file, so that no process adopts its map.
If a real forced resume has begun the same series, the replay applies the log's checkpoint in place of the file's catalog.

**Its cost.** A backup between a real forced resume and the write of its checkpoint is refused too. An earlier backup works, as does the file without `log_sequence`. A few more reads in a restore that follows a forced resume.

## What the first fix left open

A rehearsal runs the same commands as a real restore, so only the log tells their files apart.

- If the log is unreadable, `resume --force` accepts the file.
  Two fixes were implemented for a file that begins an unconfirmed series while a proxy has a copy of an earlier one. A real forced resume that a proxy has missed gives the same input, and both failed
  the test of that case. Uploading the proxy's copy keeps the later changes after a rehearsal, but revives a revoked key in that test. Refusing the replay blocks that test's legitimate restore.
- A restore adopts the map of the latest generation. That is a rehearsal's if a server has it, or if the file has it and the check before the load passes: the log is unreadable with that map, or has the series.
  A refusal in step 4 then comes after the servers have adopted the map. Refusing a generation that few servers have would also refuse that of a real forced resume, and lose its epochs. No fix was attempted.

## Fix

It was replaced by [the rules against a second history](../catalog-log.md#one-history). A rehearsal has another cluster ID, and a restore takes the map from the servers.
A file of an earlier release supplies only secrets, so the whole log is replayed and nothing is refused.

**Cost.** A restore of such a file needs the log's snapshot, or a proxy with a current copy.

**Tests.** `TestBackupOfVersion3HidesNoLaterChange` and `TestProxyUploadsItsCopyOverTheBackupOfARehearsal`, with files that the release of version 3 wrote.
