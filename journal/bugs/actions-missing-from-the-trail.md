# Operator actions were missing from the audit trail

**Found by** a tester (a model). The third item was a known issue.

**How it showed.**

- With five servers down, `key revoke` deleted its key and failed. No member logged it. After any other change of the catalog, each repetition failed with "access key does not exist".
- With `--log-level warn`, the members logged no action at all.
- An interrupted `repair accept-loss` had skipped entries of the catalog's log, and its repetition did not say so.

**Cause.** Each command recorded its action after its last step, through the ordinary logger. Nothing remembered a revocation once the log had it, or a skipped entry once the next log term had begun.

**Options.** Recording every command before it runs would also log each mistyped or refused one as an action. Adding the action to the transaction of every command would need a parameter in each operation.

**Fix.** A revocation, which takes effect seconds before its command ends, writes its action in its own transaction, with a record of the ID that lets a repetition succeed. Any other command that fails after it has
sent a write records the subject `failed`. A first version did so for revocations too, and an existing test showed that this logged a secret which had been given in place of the ID. `key export` prints nothing unless its action is recorded. The members use the logger of the audit trail. `accept-loss` stores the skipped entries in etcd before it skips them, and deletes
that record after a successful run has printed it.

**What remains.** Another command that is killed between its change and its record leaves no line.

**Tests.** `TestFailedCommandsAreInTheAuditTrailAtEveryLogLevel`, `TestRevocationTakesEffectWhileTheLogRefusesWrites`, `TestSkippedEntriesAreKeptUntilTheyAreReported`.
