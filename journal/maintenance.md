# Maintenance mode and the log of operator actions

Planned work that outlasted the dead-server timeout started a rebuild. The only remedy, `node dead-timeout 0`, covered the whole
cluster and never expired. No option below was measured; they differ in correctness.

## Where the end time is stored

| Option | Outcome |
|---|---|
| A node state | A draining server could not be in maintenance, and every test for `active` in the planner would change |
| The settings | The controller reads them before its compare-and-swap of the map, so it could declare a server dead just after the command had returned |
| A field of the node in the map | Chosen. It is atomic with the controller's step and part of every backup |

The leader clears the field when it expires, so `Liveness` still reads no wall clock. Health does not read the field, except to
list it, and so cannot look better because of it.

The command's test found that `--expires 0` was accepted in half of all runs: the expiry was rounded to a second, which could be a
future one. The unit test had only used a whole second as the present.

## Full destinations

A move to a server that has become full is cancelled, because otherwise a drain waits for it while other servers have room. The
cost: a server whose weight is too high for its disk can receive a new move once the cancelled copy is deleted. Excluding nearly
full servers from balancing would damp that, but a nearly full cluster could then not balance at all. It was left out.

## The log

Commands write to etcd directly. A header on their gRPC requests would give one line per transaction, on one member, before the
outcome is known. Instead a command writes one key after its change, and every member logs that key's events. The write is not
atomic with the change, because etcd's member changes are no transactions and a key change spans several. A command that is killed
between the two leaves no line.
