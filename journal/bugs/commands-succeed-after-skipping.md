# Operator commands exited with 0 after they had ignored a part of their work

**Found by** a tester (a model).

**How it showed.** `node ok-to-stop --rack a --rack b --rack c` approved only the last rack, and stopping all three failed 19 of 20 GETs. `safe-to-destroy` and `maintenance` did the same.
`node add --nodes-file` ignored `--rack` and `--weight`, and `ecstore object` accepted an unknown subcommand. `repair accept-loss` succeeded although it had skipped 15 of 22 partitions.

**Cause.** A repeated flag replaces its value by default, although `node list` accumulates the same flags. `accept-loss` reported its skipped partitions only in its message.

**Fix.** These arguments are refused, and `accept-loss` fails after it has printed what it has skipped. Accepting several racks would need a new member in the query to the leader, and the servers can be named instead.
The first fix covered only `--rack` and `--host`. A review of all commands found the same mistake in every flag that names something: `notify --target` and `copy --keys-from` kept their last value, and an empty `--dir`
selected the cluster of `$ECSTORE_CONTROL`. One walk over the command tree now gives every string flag the check. The servers and `dev` keep the last value, because their launchers append overriding flags.
`node replace` also ignored `--rack` and `--weight` without `--with`, and `--dir` ignored `--secret-file`.

**Tests.** `TestArgumentsThatWouldBeIgnoredAreRefused`, `TestNoCommandIgnoresAValueOrASubcommand`, `TestAcceptLossFailsAfterItHasSkippedPartitions`.
