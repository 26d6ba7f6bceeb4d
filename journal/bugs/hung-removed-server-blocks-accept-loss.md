# A removed server with a hung disk blocks `accept-loss`

**Found by** a tester (a model), with four lost disks and a fifth on a frozen file system.

**How it showed.** In 2 of 2 runs, `repair accept-loss` and `object list-unreadable` failed with the server's address and "context deadline exceeded". PUTs got 503.

**Cause**, by reading. The server's reply to a scan waits for its disk, and `scanKeys` tolerates only a failing server that replies with an error.

**Fix.** From cluster version 4, the commands send a failing server an inspection: a scan that stores no epoch and waits for no pending write. It also bypasses the scheduler, whose 16 tasks the blocked scans of peers occupy.
Treating a timeout as "lists nothing" was rejected, because the fragments of that server would then count as lost. The fix costs one flag on the wire. It was not tried on a frozen file system.

**Tests.** `TestServerWhoseWritesBlockAnswersAnInspection`, `TestHungRemovedServerIsOnlyInspected`.
