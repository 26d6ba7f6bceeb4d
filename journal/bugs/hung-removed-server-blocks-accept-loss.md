# A removed server with a hung disk blocks `accept-loss`

**Found by** a tester (a model), with four lost disks and a fifth on a frozen file system.

**How it showed.** In 2 of 2 runs, `repair accept-loss` and `object list-unreadable` failed with the server's address and "context deadline exceeded". PUTs got 503.

**Cause**, by reading. The server's reply to a scan waits for its disk, and `scanKeys` tolerates only a failing server that replies with an error.

**Open.** No fix was attempted. Stopping the server makes its objects count as lost, so copy its directory to a working disk, as for any failing server.

**Test.** `TestKnownIssueHungRemovedServerFailsTheScan`.
