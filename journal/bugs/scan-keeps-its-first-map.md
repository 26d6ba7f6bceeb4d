# `list-unreadable` read objects with the map of its start

**Found by** a tester (a model) who read the code. It was not shown on real processes.

**Symptom.** An object whose fragments moved, during the scan, to servers that were added after its start counted as unreadable. `repair accept-loss` uses the same check.

**Cause.** A read learns newer assignments from the servers, but addresses only from the map, which an operator command loaded once.

**Fix.** `checkReadable` refreshes the map before each read. That costs one etcd read per doubtful object, and the command fails without the control plane.

**Test.** `TestKeyThatMovesDuringTheScanIsNotUnreadable`.
