# Operator commands exited with 0 after they had ignored a part of their work

**Found by** a tester (a model).

**How it showed.** `node ok-to-stop --rack a --rack b --rack c` approved only the last rack, and stopping all three failed 19 of 20 GETs. `safe-to-destroy` and `maintenance` did the same.
`node add --nodes-file` ignored `--rack` and `--weight`, and `ecstore object` accepted an unknown subcommand. `repair accept-loss` succeeded although it had skipped 15 of 22 partitions.

**Cause.** A repeated flag replaces its value by default, although `node list` accumulates the same flags. `accept-loss` reported its skipped partitions only in its message.

**Fix.** These arguments are refused, and `accept-loss` fails after it has printed what it has skipped. Accepting several racks would need a new member in the query to the leader, and the servers can be named instead.

**Tests.** `TestArgumentsThatWouldBeIgnoredAreRefused`, `TestAcceptLossFailsAfterItHasSkippedPartitions`.
