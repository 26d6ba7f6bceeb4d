# The replicator deleted the last copies of lost objects

**Found by** two testers (models).

**How it showed.** The source lost a partition, and after `accept-loss` the replicator deleted 5 to 14 of 96 objects, which neither site had afterwards. It took queued overwrites, or a process that had once been started with `--compare --delete`.

**Cause.** A lost key answers 404 without a tombstone. Any event permitted its deletion, and `--delete` applied to every comparison of the process, including the one after the loss.

**Fix.** Without a tombstone, only the event of a deletion whose sequencer exceeds the stored stamp deletes a key. `--delete` ends with lost events, and `--until-current` fails while a comparison has kept extra keys.
Clearing the permission at the 410 alone was rejected, because a retry can precede that response. Storing the permission with the cursor would not have helped, because a restarted service passes the flag again.

**Cost.** None.

**Tests.** `TestReplication/no-record` and `later-comparison`.
